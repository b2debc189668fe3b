"""Any moment comes back exactly, through the cluster or from the store alone; damage is never served."""

import filecmp
import random
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from lab.harness.load import AWKWARD
from lab.harness.points import SECOND, Point, parse_time, violations
from lab.harness.programs import MiB, run, wait_until

GROUPS = ("orders", "billing", "mail")


def test_200_random_points_under_load_and_store_faults(make_lab):
    lab = make_lab(store_errors=0.05)
    for group in GROUPS:
        lab.create_group(group)
    hosts = [
        lab.protect("orders/data", "billing/data", "mail/spool", size=8 * MiB),
        lab.protect("orders/log", "billing/log", size=4 * MiB),
        lab.protect("orders/index", size=2 * MiB + 511),
    ]
    start = time.time_ns()
    loads = [
        lab.load(*hosts, rate="6MB/s", **AWKWARD),
        lab.load(*hosts, rate="2MB/s", data="duplicates", sizes="64KiB,256KiB", sequential=0.5),
        lab.load(*hosts, rate="1MB/s", data="random", sizes="512,4KiB", align=512, skew=0.9, fua=0.02),
    ]
    rng = random.Random(1)
    points = []
    for index in range(40):
        points.append(lab.bookmark(rng.choice(GROUPS), f"mark-{index}"))
        time.sleep(rng.uniform(0, 0.6))
    points += [Point.at(rng.choice(GROUPS), rng.randrange(start, time.time_ns())) for _ in range(160)]
    rng.shuffle(points)
    early, late, from_store = points[:30], points[30:100], points[100:]

    with ThreadPoolExecutor(8) as pool:
        under_load = list(pool.map(lab.restore, early))
        for load in loads:
            assert load.finish()["unanswered"] == 0
        for point, images in zip(early, under_load):
            assert violations(point, images, lab.records) == []
        list(pool.map(lab.assert_exact, late))

        for group in GROUPS:
            lab.wait(group, "shipped")
        lab.kill(*lab.names("node"), *lab.names("etcd"))
        list(pool.map(lambda point: lab.assert_exact(point, from_store=True), from_store))

        # The same point gives the same bytes, whichever way it is read.
        for images, again in zip(under_load, pool.map(lambda point: lab.restore(point, True), early[:10])):
            names = [image.name for image in images.iterdir()]
            assert filecmp.cmpfiles(images, again, names, shallow=False) == (names, [], [])


def test_a_time_is_never_rounded(lab_on_each_store):
    """Restores at the very instants between writes that follow each other closely."""
    lab = lab_on_each_store
    lab.create_group("edge")
    load = lab.load(lab.protect("edge/v", size=MiB), depth=1, bytes="2MB", sizes="4KiB")
    load.wait()
    writes = load.writes()[::60]
    points = [Point.at("edge", int(at)) for write in writes for at in (write["sent"] - 1, write["ended"] + 1)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lab.assert_exact, points))
        lab.wait("edge", "shipped")
        list(pool.map(lambda point: lab.assert_exact(point, from_store=True), points))


def test_an_idle_group_restores_to_a_recent_time(shared_lab):
    lab = shared_lab
    lab.create_group("idle")
    lab.load(lab.protect("idle/v"), bytes="1MB").wait()
    time.sleep(3)
    now = Point.at("idle", time.time_ns())
    lab.assert_exact(now)
    assert filecmp.cmp(lab.restore("idle@-2s") / "v.img", lab.primary("idle/v"), shallow=False)


def test_a_saved_write_restores_before_it_is_shipped(lab):
    lab.create_group("g")
    host = lab.protect("g/v")
    lab.wait("g", "shipped")
    lab.set_store(bandwidth="100KB/s")
    lab.load(host, bytes="20MB", data="random").wait()
    lab.assert_exact(lab.bookmark("g", "unshipped"))
    lab.varve("wait", "g", "--shipped", "--timeout=1s", expect=3)


def test_group_show_keeps_its_contract(shared_lab):
    lab = shared_lab
    lab.create_group("shown")
    load = lab.load(lab.protect("shown/v"), bytes="1MB")
    load.wait()
    lab.wait("shown", "shipped")
    shown = lab.group("shown")
    assert isinstance(shown["state"], str) and shown["gaps"] == []
    assert shown["leader"] in shown["journal_nodes"]
    assert len(set(shown["journal_nodes"]) & set(lab.names("node"))) == 2
    assert shown["lag_seconds"] >= 0
    (restorable,) = shown["restorable"]
    assert parse_time(restorable["from"]) <= load.writes()["sent"].min()
    assert restorable["to"] is None or parse_time(restorable["to"]) > load.writes()["sent"].max()
    lab.assert_exact(Point.at("shown", parse_time(restorable["from"])))
    assert "shown" in lab.varve("status").stdout and lab.json("status")


def room_taken(folder):
    return sum(path.stat().st_blocks for path in folder.rglob("*")) * 512


def test_lag_grows_through_an_outage_and_journals_are_freed_after_it(make_lab):
    lab = make_lab(journal_size="128MiB")
    lab.create_group("g")
    host = lab.protect("g/v")
    lab.wait("g", "shipped")
    lab.set_store(errors=1)
    lab.load(host, bytes="1MB").wait()
    saved = time.time_ns()
    time.sleep(3)
    asked = time.time_ns()
    assert lab.group("g")["lag_seconds"] >= (asked - saved) / SECOND
    assert "g is not shipped yet" in lab.varve("wait", "g", "--shipped", "--timeout", "1s", expect=3).stderr
    lab.set_store(errors=0)
    lab.load(host, bytes="400MB").wait()  # three journals' worth
    lab.wait("g", "shipped")
    wait_until(lambda: lab.group("g")["lag_seconds"] < 3, "the lag to fall")
    for node in lab.names("node"):
        folder = lab.data_dir(node)
        assert room_taken(folder / "journal") <= 128 * MiB
        assert room_taken(folder) - room_taken(folder / "journal") < (64 + 128) * MiB  # the two caches


def test_duplicates_are_uploaded_once_across_nodes(lab):
    data = random.Random(1).randbytes(16 * MiB)
    uploads = []
    for index, group in enumerate("abcd"):
        lab.create_group(group)
        client = nbd.NBD()
        client.connect_uri(lab.protect(f"{group}/v", size=32 * MiB).uri(f"{group}/v"))
        before = lab.status()["store"]["stored_bytes"]
        client.pwrite(data, index * 1001)
        lab.wait(group, "shipped")
        uploads.append(lab.status()["store"]["stored_bytes"] - before)
    assert len({lab.group(group)["leader"] for group in "abcd"}) > 1
    assert uploads[0] > len(data) and max(uploads[1:]) < len(data) / 10
    assert filecmp.cmp(lab.restore("d@latest", from_store=True) / "v.img", lab.primary("d/v"), shallow=False)


@pytest.mark.parametrize("damage", ["flipped", "truncated", "missing"])
def test_a_damaged_pack_exits_with_6_and_leaves_no_image(lab, bucket_of, damage):
    lab.create_group("g")
    host = lab.protect("g/big", "g/other")
    lab.load(host, volumes="g/big", bytes="16MB", data="random", sizes="1MiB", sequential=1).wait()
    lab.wait("g", "shipped")
    host.kill()
    lab.kill(*lab.names("node"))
    lab.set_store(errors=0, list_delay="0s")
    bucket = bucket_of(lab)
    pack = max(bucket.objects.all(), key=lambda found: found.size)
    body = bytearray(pack.get()["Body"].read())
    body[len(body) // 2] ^= 0x10
    if damage == "missing":
        pack.delete()
    else:
        pack.put(Body=body if damage == "flipped" else body[: len(body) // 2])

    target = lab.fresh_path("damaged")
    assert lab.try_restore("g@latest", target, from_store=True, expect=6).stderr
    assert list(target.glob("*")) == []


def test_a_limit_on_file_size_is_an_error_and_leaves_no_image(shared_lab):
    lab = shared_lab
    lab.create_group("limited")
    lab.protect("limited/v", size=8 * MiB)
    lab.wait("limited", "shipped")
    target = lab.fresh_path("limited")
    restore = ("varve", "restore", "limited@latest", "--from-store", lab.kit, "--to", target)
    assert "File too large" in run("prlimit", f"--fsize={MiB}", *restore, expect=1).stderr
    assert list(target.glob("*")) == []
