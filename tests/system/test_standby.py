"""`varve standby`, and restores that move only what differs."""

import filecmp
import os
import random
import re
import shutil
import time
from pathlib import Path

import pytest

from lab.harness.load import AWKWARD
from lab.harness.points import Point, parse_time, violations
from lab.harness.programs import KiB, MiB, run, wait_until

ROOT = Path(__file__).parents[2]
QUICK = {"store_latency": "2ms-10ms", "store_list_delay": "0s"}


@pytest.fixture
def lab(make_lab):
    return make_lab(**QUICK)


def words(lab, *arguments, to=None):
    return ("standby", "--to", to or lab.dir / "standby", "--from-store", lab.kit, *arguments)


def once(lab, *arguments, to=None, expect=0):
    return lab.json(*words(lab, "g", "--once", *arguments, to=to), expect=expect)["groups"][0]


def images(folder):
    return {path.name: path.read_bytes() for path in folder.glob("*.img")}


def is_current(lab, group="g", to=None):
    return images((to or lab.dir / "standby") / group) == images(lab.dir / "primary" / group)


def downloaded(lab):
    return lab.status()["store"]["downloaded_bytes"]


def write_pages(host, volume, count):
    client = host.client(volume)
    for page in random.Random(count).sample(range(client.get_size() // (8 * KiB)), count):
        client.pwrite(os.urandom(8 * KiB), page * 8 * KiB)
    client.shutdown()


def test_a_restore_onto_a_disk_fetches_only_what_differs_and_goes_on_after_a_kill(make_lab):
    lab = make_lab(nodes=2, **QUICK)  # Of three, a starved one hands its log on: see the known issues.
    lab.create_group("g")
    lab.primary("g/v").write_bytes(random.Random(0).randbytes(96 * MiB) + bytes(MiB))
    disk = shutil.copyfile(lab.primary("g/v"), lab.dir / "old")
    write_pages(lab.protect("g/v"), "g/v", 120)
    lab.wait("g", "shipped")
    with disk.open("r+b") as file:
        for offset in (5 * MiB + 1, 97 * MiB - 2):
            os.pwrite(file.fileno(), b"other", offset)
    restore = ("restore", "g@latest", "--onto", f"v={disk}", "--yes", "--from-store", lab.kit)
    before = downloaded(lab)
    assert lab.json(*restore)["moved_bytes"] < MiB
    assert downloaded(lab) - before < 0.03 * 96 * MiB
    assert filecmp.cmp(disk, lab.primary("g/v"), shallow=False)
    assert lab.json(*restore)["moved_bytes"] == 0
    assert lab.json(*restore, "--full")["moved_bytes"] >= 96 * MiB

    disk.write_bytes(b"")
    lab.set_store(bandwidth="20MB/s")
    with lab.start_varve(*restore, "--cache=64MiB"):
        wait_until(lambda: sum(map(bool, disk.read_bytes()[::4096])) > 16 * 256, "a sixth of it")
    lab.set_store(bandwidth="400MB/s")
    assert lab.json(*restore)["moved_bytes"] < 86 * MiB
    assert disk.read_bytes() == lab.primary("g/v").read_bytes()


def test_kills_never_leave_a_torn_group_beside_collections(lab):
    lab.create_group("g", keep_all="2s", keep="none")
    host = lab.protect("g/a", "g/b", "g/c")
    lab.wait("g", "shipped")
    once(lab)
    folder, torn, chance = lab.dir / "standby/g", 0, random.Random(1)
    for turn in range(6):
        lab.load(host, bytes="24MiB", **AWKWARD).wait()
        lab.wait("g", "shipped")
        written = (folder / "a.img").stat().st_mtime_ns
        with lab.start_varve("gc"), lab.start_varve(*words(lab, "g")):
            if turn % 3:
                wait_until(lambda at=written: (folder / "a.img").stat().st_mtime_ns != at, "a write", pause=0)
            else:
                time.sleep(chance.uniform(0, 0.3))
        left = images(folder)
        is_vouched_for = lab.json(*words(lab, "g", "--status"), expect=None)["groups"][0]["time"]
        lab.set_store(errors=1)
        with lab.start_varve(*words(lab, "g")) as cut_off:
            wait_until(lambda log=cut_off.log: "keeping" in log.read_text(), "its start")
            assert cut_off.stop() == 0
        lab.set_store(errors=0)
        torn += left != images(folder)
        assert left == images(folder) or not is_vouched_for
        held = lab.json("standby", "g", "--to", folder.parent, "--status")["groups"][0]
        assert violations(Point.at("g", parse_time(held["time"])), folder, lab.records) == []
    print(f"{torn} of the kills were between two moments")
    once(lab)
    assert is_current(lab)


def test_a_service_follows_resizes_new_volumes_rollbacks_gaps_and_new_groups(lab, folder):
    lab.create_group("g")
    host = lab.protect("g/v", size=4 * MiB)
    metrics = folder / "standby.prom"
    standby = lab.start_varve(*words(lab, "--all", "--every=200ms", "--metrics", metrics))

    def follows(group="g"):
        lab.wait(group, "shipped")
        wait_until(lambda: is_current(lab, group), "the standby")

    write_pages(host, "g/v", 30)
    early = lab.bookmark("g", "early")
    follows()
    lab.varve("volume", "resize", "g/v", "6MiB")
    write_pages(host, "g/v", 40)
    follows()
    lab.varve("rollback", early, "--yes")
    follows()
    added = lab.protect("g/w", size=MiB)
    write_pages(added, "g/w", 5)
    follows()
    host.stop()
    lab.primary("g/v").write_bytes(os.urandom(4 * MiB))
    host.start()
    lab.wait("g", "protected")
    assert lab.group("g")["gaps"]
    follows()
    added.stop()
    lab.varve("volume", "retire", "g/w", "--yes")
    last = lab.primary("g/w").rename(folder / "w").read_bytes()
    follows()
    assert [path.read_bytes() for path in lab.dir.glob("standby/g/w.*.retired")] == [last]
    lab.create_group("h")
    write_pages(lab.protect("h/v", size=MiB), "h/v", 3)
    follows("h")

    wait_until(lambda: 'varve_standby_whole{group="h"} 1' in metrics.read_text(), "the metrics")
    run("sh", "-c", "promtool check metrics < standby.prom", cwd=folder)
    run("promtool", "test", "rules", ROOT / "packaging/standby/alerts_test.yml")
    used = re.findall(r"varve_\w+", (ROOT / "packaging/standby/alerts.yml").read_text())
    assert set(used) <= set(re.findall(r"varve_\w+", metrics.read_text()))
    assert standby.stop() == 0
    once(lab, "--at", "early")
    assert images(lab.dir / "standby/g") == images(lab.restore(early))


def protect(lab, arguments):
    socket = lab.sockets / lab.fresh_path("socket").name
    state = ("--config", lab.host_config, "--state", lab.fresh_path("host"))
    host = lab.start_varve("protect", *state, "--listen", f"unix:{socket}", *arguments)
    wait_until(lambda: "serving" in host.log.read_text(), "the splitter", 120)
    lab.wait("g", "protected")
    return host, f"nbd+unix:///g/v?socket={socket}"


def test_failing_over_and_back_keeps_the_writes_that_were_never_shipped(lab, make_lab):
    first, old = lab, lab.primary("g/v")
    first.create_group("g")
    old.write_bytes(os.urandom(32 * MiB))
    host = first.protect("g/v")
    first.wait("g", "shipped")
    standby = first.start_varve(*words(first, "g", "--every=200ms"))
    wait_until(lambda: is_current(first), "the standby")
    first.set_store(errors=1)
    write_pages(host, "g/v", 3)
    host.kill()
    first.kill(*first.names("node"), *first.names("etcd"))
    first.set_store(errors=0)
    unshipped = old.read_bytes()

    second, disk = make_lab(kit=first.kit), first.dir / "standby/g/v.img"
    second.varve("adopt", "--yes", "--fence")
    host, uri = protect(second, ["--from", "g@latest", f"g/v={disk}"])
    run("qemu-io", "-f", "raw", "-c", "write -P 7 1M 320k", uri)
    second.wait("g", "shipped")
    wait_until(lambda: "released" in standby.log.read_text(), "the standby to let go")
    assert "in use" in once(first, "--take-back", expect=1)["error"]
    assert "released" in once(first, expect=1)["error"]

    back = once(first, to=old.parents[1])
    assert old.read_bytes() == disk.read_bytes()
    assert back["moved_bytes"] <= (320 + 3 * 256) * KiB  # An unshipped page may cost its whole piece.
    ranges, saved = back["saved"]
    rebuilt = shutil.copyfile(old, first.dir / "rebuilt")
    recipe = re.search(r"^while read.*?^done[^\n]*", (ROOT / "docs/standby.md").read_text(), re.M | re.S)[0]
    run("sh", "-ec", recipe, env=os.environ | {"RANGES": ranges, "SAVED": saved, "COPY": str(rebuilt)})
    assert rebuilt.read_bytes() == unshipped

    assert host.stop() == 0
    second.wait("g", "shipped")
    second.kill(*second.names("node"), *second.names("etcd"))
    third = make_lab(kit=first.kit)
    third.varve("adopt", "--yes", "--fence")
    protect(third, once(first, to=old.parents[1])["protect"]["arguments"])
    assert images(third.restore("g@latest")) == images(disk.parent)
    third.wait("g", "shipped")
    assert once(first, "--take-back")["saved"] == []


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs loop devices")
def test_a_device_follows_until_another_program_writes_it(lab, folder):
    lab.create_group("g")
    host = lab.protect("g/v", size=2 * MiB)
    write_pages(host, "g/v", 20)
    lab.wait("g", "shipped")
    (folder / "backing").write_bytes(junk := os.urandom(4 * MiB))
    device = Path(run("losetup", "-f", "--show", folder / "backing").stdout.strip())
    try:
        assert "no volume x" in once(lab, "--onto", f"g/x={device}", expect=1)["error"]
        assert once(lab, "--onto", f"g/v={device}", "--drop-differences")["saved"] == []
        lab.varve("volume", "resize", "g/v", "3MiB")
        lab.wait("g", "shipped")
        assert "checking" not in lab.varve(*words(lab, "g", "--once")).stderr
        assert (whole := device.read_bytes()) == lab.primary("g/v").read_bytes() + junk[3 * MiB :]
        with device.open("r+b", buffering=0) as other:
            assert "in use" in once(lab, expect=1)["error"]
            other.write(b"mine")
            os.fsync(other)
        write_pages(host, "g/v", 200)
        lab.wait("g", "shipped")
        assert "another program has written" in once(lab, expect=1)["error"]
        lab.varve("volume", "resize", "g/v", "5MiB")
        lab.wait("g", "shipped")
        assert "and the volume has" in once(lab, "--take-back", expect=1)["error"]
        assert device.read_bytes() == b"mine" + whole[4:]
    finally:
        run("losetup", "--detach", device)


def test_once_mends_a_file_that_has_rotted_and_says_when_it_verified(lab):
    lab.create_group("g")
    write_pages(lab.protect("g/v", size=2 * MiB), "g/v", 200)
    lab.wait("g", "shipped")
    first, image = once(lab), lab.dir / "standby/g/v.img"
    left = image.stat()
    with image.open("r+b") as file:
        file.write(b"rotten")
    os.utime(image, ns=(left.st_atime_ns, left.st_mtime_ns))
    assert once(lab, "--verify-within", "1d")["verified"] == first["verified"]
    mended = once(lab)
    assert is_current(lab)
    assert parse_time(mended["verified"]) > parse_time(first["verified"])
    assert Path(mended["saved"][1]).read_bytes().startswith(b"rotten")


def test_trouble_with_one_onto_stops_no_other_group(lab, folder):
    for group in ("g", "h"):
        lab.create_group(group)
    host = lab.protect("g/v", "h/v", size=MiB)
    lab.bookmark("g", "early")
    leaving = lab.protect("g/w", size=MiB)
    (disk := folder / "disk").touch()
    standby = words(lab, "--all", "--once", f"--onto=g/w={disk}")
    for group in ("g", "h"):
        lab.wait(group, "shipped")
    lab.varve(*standby)
    once(lab, "--at=early")
    lab.varve(*standby)
    assert (lab.dir / "standby/g/w.img").samefile(disk)
    leaving.stop()
    lab.varve("volume", "retire", "g/w", "--yes")
    lab.wait("g", "shipped")
    for _ in ("it follows the retirement", "it starts again"):
        lab.varve(*standby)
    write_pages(host, "h/v", 3)
    lab.wait("h", "shipped")
    assert "does not exist" in lab.varve(*standby, f"--onto=g/v={folder}/none", expect=2).stderr
    assert is_current(lab, "h")


def test_mistakes_are_refused_and_change_nothing(lab):
    lab.create_group("g")
    lab.primary("g/v").write_bytes(content := os.urandom(MiB))
    host = lab.protect("g/v")
    lab.wait("g", "shipped")
    for wrong in ((), ("../g",), ("g", "--take-back"), ("g", "--at=latest"), ("g", "--onto", "v=/none")):
        lab.varve(*words(lab, *wrong), expect=2)
    assert "no group none" in lab.varve(*words(lab, "none", "--once"), expect=1).stderr
    assert "no standby has kept" in lab.varve(*words(lab, "g", "--release"), expect=1).stderr
    assert "1h old yet" in once(lab, "--delay=1h", expect=5)["error"]
    assert list((lab.dir / "standby").iterdir()) == []
    for _ in ("while its splitter runs", "and after that"):
        assert "in use" in once(lab, to=lab.dir / "primary", expect=1)["error"]
        host.stop()
    assert lab.primary("g/v").read_bytes() == content
    with lab.start_varve(*words(lab, "g")):
        wait_until(lambda: is_current(lab), "the standby")
        assert "another process" in once(lab, expect=1)["error"]
        released = lab.json("standby", "--all", "--to", lab.dir / "standby", "--release")
    assert released["protect"]["arguments"][1] == f"g@position:{released['groups'][0]['position']}"


def test_a_release_claims_no_point_for_a_volume_that_was_retired_since(lab):
    lab.create_group("g")
    host = lab.protect("g/data", "g/log", size=MiB)
    lab.wait("g", "shipped")
    position = once(lab)["position"]
    host.stop()
    lab.varve("volume", "retire", "g/log", "--yes")

    def claims():
        arguments = lab.json("standby", "g", "--to", lab.dir / "standby", "--release")["protect"]["arguments"]
        return [word for word in arguments if "@position:" in word]

    # The release does not wait long for a cluster.
    wait_until(lambda: claims() == [f"g/data@position:{position}"], "a claim for the other volume alone")


def test_the_splitter_of_an_earlier_failover_releases_nothing(lab):
    lab.create_group("g")
    host = lab.protect("g/v", size=MiB)
    lab.wait("g", "shipped")
    earlier = once(lab)["protect"]["arguments"]
    write_pages(host, "g/v", 3)
    lab.wait("g", "shipped")
    once(lab)
    places = ("--state", lab.fresh_path("host"), "--listen", f"unix:{lab.sockets}/earlier")
    assert "has gone on" in lab.varve("protect", *places, *earlier, config=lab.host_config, expect=2).stderr
    assert once(lab)["state"] == "following"


def test_a_moment_that_was_lost_with_the_bucket_is_saved(lab):
    lab.create_group("g")
    lab.primary("g/v").write_bytes(b"\1" * MiB)
    host = lab.protect("g/v")
    lab.wait("g", "shipped")
    once(lab)
    host.client("g/v").pwrite(b"\2" * MiB, 0)
    lab.wait("g", "shipped")
    for path in (lab.root / "data/store/objects/varve").iterdir():
        path.rename(lab.fresh_path("lost"))
    assert lab.json("adopt", "--yes")["started_over"]
    lab.wait("g", "protected")
    lab.wait("g", "shipped")
    assert Path(once(lab)["saved"][1]).read_bytes() == b"\1" * MiB
    assert is_current(lab)


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs loop devices")
def test_a_device_that_was_attached_anew_is_released_with_a_warning(lab, folder):
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    lab.wait("g", "shipped")
    (folder / "backing").write_bytes(bytes(MiB))
    (link := lab.dir / "standby/g/v.img").parent.mkdir(parents=True)
    for option in ("--once", "--release"):
        device = run("losetup", "-f", "--show", folder / "backing").stdout.strip()
        try:
            link.symlink_to(device)
            assert ("attached anew" in lab.varve(*words(lab, "g", option)).stdout) == (option == "--release")
            link.unlink()
        finally:
            run("losetup", "--detach", device)
