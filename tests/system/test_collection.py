"""Retention, collection and checks, on a running cluster."""

import time
from pathlib import Path

import pytest

from lab.harness.points import Point, parse_time
from lab.harness.programs import MiB, wait_until
from tests.fixtures.capture import with_hooks

FAST_STORE = {"store_latency": "2ms-10ms"}
NO_UPLOAD_CACHE = {"set": "node.upload_cache=0"}


def objects(lab, folder, pattern="*"):
    store = lab.data_dir(lab.names("store")[0])
    return sorted((store / "objects" / "varve" / folder).glob(pattern), key=lambda path: -path.stat().st_size)


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def pack_bytes(lab):
    return sum(path.stat().st_size for path in objects(lab, "packs"))


def overwrite(lab, host, group, size, **options):
    lab.load(host, bytes=size, data="random", sizes="4KiB", **options).wait()
    lab.wait(group, "shipped")


def lists(ranges, point):
    return any(
        parse_time(each["from"]) <= point.earliest
        and (not each["to"] or point.latest <= parse_time(each["to"]))
        for each in ranges
    )


def test_expired_history_is_refused_and_its_space_comes_back(make_lab):
    lab = make_lab(**FAST_STORE)
    lab.create_group("g", keep_all="2s", keep="none")
    host = lab.protect("g/v", size=4 * MiB)
    overwrite(lab, host, "g", "12MiB")
    pinned = lab.bookmark("g", "pinned", "--pin")
    overwrite(lab, host, "g", "8MiB")
    loose = lab.bookmark("g", "loose")
    overwrite(lab, host, "g", "20MiB")
    time.sleep(2.5)
    lab.varve("gc")

    assert pack_bytes(lab) <= 1.4 * 8 * MiB
    refusal = lab.try_restore(loose, lab.fresh_path("to"), expect=5)
    assert "Z" in refusal.stderr, "it names the nearest points"
    lab.varve("bookmark", "pin", "g", "loose", expect=5)
    latest = lab.bookmark("g", "now", "--pin")
    lab.wait("g", "shipped")
    for from_store in (False, True):
        lab.assert_exact(pinned, from_store)
        lab.assert_exact(latest, from_store)
    assert lab.json("check", "--read-data")["read_bytes"] >= 7 * MiB
    assert lab.json("check", "--read-data", "--from-store", lab.kit)["ok"]

    lab.varve("bookmark", "unpin", "g", "pinned", "--yes")
    lab.varve("gc")
    assert pack_bytes(lab) <= 1.4 * 4 * MiB
    lab.assert_exact(latest, from_store=True)


def test_gc_frees_what_died_while_a_routine_collection_was_hollowing_the_pack(make_lab):
    """The store lists late and has no copies, so each hollowing takes half a minute."""
    lab = make_lab(**FAST_STORE, store_part_copies="false", set="store.prices=free")
    lab.create_group("g", keep_all="2s", keep="none")
    host = lab.protect("g/v", size=4 * MiB)
    overwrite(lab, host, "g", "12MiB")
    wait_until(lambda: objects(lab, "packs", "*.1+object"), "a routine hollowing", 120)
    overwrite(lab, host, "g", "20MiB")
    time.sleep(2.5)
    lab.varve("gc")
    assert pack_bytes(lab) <= 1.4 * 4 * MiB


def test_a_deleted_group_is_collected_and_nothing_else_is(make_lab, bucket_of):
    lab = make_lab(**FAST_STORE)
    strangers = ["notes.txt", "packs/readme", "packs/0123456789abcdef-00000001"]
    for key in strangers:
        bucket_of(lab).put_object(Key=key, Body=b"not ours")
    for group in ("gone", "kept"):
        lab.create_group(group)
    gone, kept = lab.protect("gone/v"), lab.protect("kept/v")
    loads = [lab.load(gone, bytes="24MiB", data="random"), lab.load(kept, bytes="2MiB", data="random")]
    for load in loads:
        load.wait()
    point = lab.bookmark("kept", "b")
    for group in ("gone", "kept"):
        lab.wait(group, "shipped")
    assert lab.json("gc")["deleted_bytes"] < MiB
    gone.kill()
    lab.varve("group", "delete", "gone", "--yes")

    before = pack_bytes(lab)
    plan = lab.json("gc", "--dry-run")
    assert plan["deleted_groups"] == ["gone"] and plan["deleted_bytes"] + plan["hollowed_bytes"] > 20 * MiB
    assert pack_bytes(lab) == before
    lab.varve("gc")
    assert pack_bytes(lab) < 3 * MiB
    assert lab.json("gc")["deleted_bytes"] == 0
    assert "deleted" in lab.try_restore("gone@latest", lab.fresh_path("to"), True, expect=1).stderr
    lab.assert_exact(point, from_store=True)
    for key in strangers:
        assert bucket_of(lab).Object(key).get()["Body"].read() == b"not ours"


def test_a_damaged_pack_is_named_and_later_points_are_healed(make_lab):
    lab = make_lab(**FAST_STORE)
    lab.create_group("g")
    host = lab.protect("g/v", size=4 * MiB)
    overwrite(lab, host, "g", "8MiB", seed=7)
    spoiled = lab.bookmark("g", "spoiled")
    lab.forget_shipped_writes("g")
    pack = objects(lab, "packs")[0]
    flip_a_bit(pack)

    (damage,) = lab.json("check", "--read-data", expect=6)["damage"]
    assert damage["key"].removeprefix("packs/") in pack.name
    assert [(each["group"], each["volumes"]) for each in damage["spoils"]] == [("g", ["v"])]
    lab.try_restore(spoiled, lab.fresh_path("to"), True, expect=6)

    overwrite(lab, host, "g", "2MiB", seed=7)  # dedup would choose the damaged pack again
    healed = lab.bookmark("g", "healed")
    lab.wait("g", "shipped")
    lab.assert_exact(healed, from_store=True)

    shown = lab.group("g")
    assert lists(shown["spoiled"], spoiled) and not lists(shown["restorable"], spoiled)
    assert lists(shown["restorable"], healed) and not shown["unchecked_damage"]
    lab.varve("check", expect=6)
    assert lab.group("g")["spoiled"] == shown["spoiled"]
    assert "May be spoiled" in lab.varve("group", "show", "g").stdout
    lab.assert_exact(Point.at("g", parse_time(shown["restorable"][-1]["from"])))


@pytest.mark.parametrize("harm", [Path.unlink, flip_a_bit])
@pytest.mark.parametrize("source", ["journals", "uploads"])
def test_what_the_journals_or_the_nodes_still_have_is_stored_again(make_lab, harm, source):
    lab = make_lab(**FAST_STORE, **(NO_UPLOAD_CACHE if source == "journals" else {}))
    for group in "gh":
        lab.create_group(group)
    host = lab.protect("g/v", "h/v", size=4 * MiB)
    points = []
    for _ in range(2):
        lab.load(host, bytes="6MiB").wait()
        points += [lab.bookmark(group, f"b{len(points)}") for group in "gh"]
        for group in "gh":
            lab.wait(group, "shipped")
    host.kill()
    victims = objects(lab, "packs") + (objects(lab, "timelines") if source == "uploads" else [])
    for victim in victims:
        harm(victim)

    damage = lab.json("check", "--read-data", expect=6)["damage"]  # one check finds what the rest hid
    assert [each["stored_again"] for each in damage] == [True] * len(victims)
    lab.varve("gc")
    lab.varve("check", "--read-data")
    for point in points:
        lab.assert_exact(point, from_store=True)


@pytest.mark.parametrize("harm", [Path.unlink, flip_a_bit])
def test_a_pack_is_stored_again_from_journals_that_have_released_it_and_restarted(make_lab, harm):
    lab = make_lab(**FAST_STORE, **NO_UPLOAD_CACHE, journal_size="128MiB")
    lab.create_group("g")
    overwrite(lab, lab.protect("g/v"), "g", "12MiB")  # several segments
    point = lab.bookmark("g", "b")
    for _ in range(2):
        lab.kill(*lab.names("node"))
        lab.lab("up")
        lab.wait("g", "shipped")
    harm(objects(lab, "packs")[0])

    (damage,) = lab.json("check", "--read-data", expect=6)["damage"]
    assert damage["stored_again"] and not lab.group("g")["spoiled"]
    lab.assert_exact(point, from_store=True)


def test_a_lost_timeline_object_is_named_and_healed_and_can_be_put_back(make_lab):
    lab = make_lab(**FAST_STORE, **NO_UPLOAD_CACHE)
    lab.create_group("g")
    host = lab.protect("g/v", size=8 * MiB)
    early = lab.bookmark("g", "early")
    overwrite(lab, host, "g", "4KiB")
    overwrite(lab, host, "g", "4MiB")
    spoiled = lab.bookmark("g", "spoiled")
    lab.wait("g", "shipped")
    victim = objects(lab, "timelines")[0]
    content = victim.read_bytes()
    victim.unlink()
    assert "nothing was collected" in lab.varve("gc", expect=6).stderr
    assert lab.group("g")["unchecked_damage"]
    assert "missing" in lab.varve("check", "--from-store", lab.kit, expect=6).stdout

    (damage,) = lab.json("check", expect=6)["damage"]
    (spoils,) = damage["spoils"]
    assert damage["key"].removeprefix("timelines/") in victim.name and spoils["from"] < spoils["to"]
    overwrite(lab, host, "g", "1MiB")
    healed = lab.bookmark("g", "healed")
    lab.wait("g", "shipped")
    lab.varve("gc")
    for point in (early, healed):
        lab.assert_exact(point, from_store=True)
    lab.try_restore(spoiled, lab.fresh_path("to"), True, expect=6)
    assert [lists(lab.group("g")["restorable"], point) for point in (spoiled, healed)] == [False, True]

    victim.write_bytes(content)
    lab.varve("check", "--read-data")
    assert lists(lab.group("g")["restorable"], spoiled)
    assert lab.json("gc")["problems"] == []
    lab.assert_exact(spoiled, from_store=True)
    lab.varve("check", "nobody", expect=1)


def test_collection_runs_by_itself_and_an_idle_group_moves_on_in_the_store(make_lab):
    lab = make_lab(**FAST_STORE)
    lab.create_group("g", keep_all="1s", keep="none")
    lab.create_group("idle")
    host = lab.protect("g/v", "idle/v", size=2 * MiB)
    overwrite(lab, host, "g", "20MiB", volumes="g/")
    moment = Point.at("idle", time.time_ns())
    wait_until(lambda: pack_bytes(lab) < 3 * MiB, "a collection", 60)
    wait_until(lambda: lab.try_restore(moment, lab.fresh_path("to"), True).returncode == 0, "a commit", 60)
    assert lab.group("idle")["lag_seconds"] == 0


def test_a_new_cluster_adopts_the_bucket_and_protects_again(make_lab):
    old = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    old.create_group("g")
    host = old.protect("g/v", size=32 * MiB)
    old.load(host, bytes="32MiB", data="random", sizes="256KiB", sequential=1).wait()
    before = old.bookmark("g", "before")
    old.wait("g", "shipped")
    host.kill()
    old.kill(*old.names("node"), *old.names("etcd"))

    new = make_lab(kit=old.kit)
    new.varve("gc", expect=1)
    new.varve("adopt", expect=2)
    assert [group["name"] for group in new.json("adopt", "--yes")["groups"]] == ["g"]
    new.records = old.records
    (new.restore(before) / "v.img").rename(new.primary("g/v"))
    stored = pack_bytes(old)
    new.load(new.protect("g/v"), bytes="1MiB").wait()
    after = new.bookmark("g", "after")
    new.wait("g", "shipped")
    assert pack_bytes(old) < 1.25 * stored
    assert len(new.group("g")["gaps"]) == 1
    new.varve("gc")
    for point in (before, after):
        new.assert_exact(point, from_store=True)
    new.varve("check", "--read-data")


@pytest.mark.parametrize("harm", [Path.unlink, flip_a_bit])
def test_a_lost_catalogue_never_gives_an_older_moment_for_the_latest(make_lab, harm):
    lab = make_lab(**FAST_STORE, store_errors=0)
    lab.create_group("g")
    host = lab.protect("g/v", size=2 * MiB)
    overwrite(lab, host, "g", "1MiB")
    early = lab.bookmark("g", "early")
    overwrite(lab, host, "g", "1MiB")
    host.kill()
    lab.kill(*lab.names("node"))
    target = lab.fresh_path("to")
    lab.try_restore("g@unknown", target, True, expect=1)
    *_, version, copy = sorted(objects(lab, "catalogues", "?" * 24 + "/*"))

    harm(version)
    assert (lab.restore("g@latest", True) / "v.img").read_bytes() == lab.primary("g/v").read_bytes()
    harm(copy)
    for point in ("g@latest", "g@unknown", "g@-1ms"):
        assert "damaged or missing" in lab.try_restore(point, target, True, expect=6).stderr
    lab.varve("check", "--from-store", lab.kit, expect=6)

    lab.lab("up")
    lab.varve("give-up", "host", "--yes")
    lab.wait("g", "shipped")
    lab.varve("check", "--from-store", lab.kit)
    lab.assert_exact(early, from_store=True)
    assert (lab.restore("g@latest", True) / "v.img").read_bytes() == lab.primary("g/v").read_bytes()


def test_a_pack_that_the_store_refuses_as_rotten_is_named_and_healed(plain_minio, make_lab, folder):
    lab = make_lab(**plain_minio)
    lab.create_group("g")
    lab.load(lab.protect("g/v", size=8 * MiB), bytes="4MiB").wait()
    lab.wait("g", "shipped")
    part = max(folder.glob("minio/varve/packs/*/*/part.1"), key=lambda file: file.stat().st_size)
    content = bytearray(part.read_bytes())
    content[1000] ^= 1
    part.write_bytes(content)
    assert part.parts[-3] in lab.varve("check", "--read-data", expect=6).stdout
    point = lab.bookmark("g", "healed")
    lab.wait("g", "shipped")
    lab.assert_exact(point, from_store=True)


def test_thinning_keeps_a_frozen_bookmark(lab):
    lab.create_group("g", keep_all="1h", keep="3650d:3650d")
    client = lab.protect("g/v", config=with_hooks(lab, freeze=":", thaw=":")).client("g/v")
    for name, *options in (("plain",), ("frozen", "--freeze"), ("again", "--freeze"), ("last",)):
        client.pwrite(name.encode(), 0)
        lab.bookmark("g", name, *options)
    lab.wait("g", "shipped")
    lab.varve("group", "set", "g", "--keep-all=1s", "--yes")

    def has_expired(name):
        lab.varve("gc")
        return lab.try_restore(f"g@{name}", lab.fresh_path("restore")).returncode == 5

    wait_until(lambda: has_expired("again"), "thinning")
    assert has_expired("plain")
    assert (lab.restore("g@frozen", from_store=True) / "v.img").read_bytes().startswith(b"frozen")
