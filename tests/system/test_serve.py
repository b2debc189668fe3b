"""Any moment over NBD at once: read-only or writable."""

import filecmp
import json
import os
import random
import select
import shutil
import time
from pathlib import Path

import nbd
import pytest

from lab.harness.load import AWKWARD
from lab.harness.points import violations
from lab.harness.programs import KiB, MiB, run, wait_until


@pytest.fixture
def loop_device(folder):
    """Gives a block device with that content."""
    if os.geteuid() != 0:
        pytest.skip("loop devices need root")
    devices = []

    def make(content):
        (file := folder / f"device{len(devices)}").write_bytes(content)
        devices.append(Path(run("losetup", "--find", "--show", file).stdout.strip()))
        return devices[-1]

    yield make
    for device in devices:
        run("losetup", "--detach", device)


def protect_random(lab, group, size, **policy):
    """Gives a client of the live volume, and its content, which is shipped under the bookmark `full`."""
    lab.create_group(group, **policy)
    client = lab.protect(f"{group}/v", size=size).client(f"{group}/v")
    content = random.Random(size).randbytes(size)
    for offset in range(0, size, MiB):
        client.pwrite(content[offset : offset + MiB], offset)
    lab.bookmark(group, "full")
    return client, content


def scribble(client, content, count, seed):
    """Writes and zeroes at random, in `content` too, and checks reads against that."""
    rng = random.Random(seed)
    for _ in range(count):
        offset = rng.randrange(len(content) - 1)
        length = min(rng.choice((1, 700, 4 * KiB, 90 * KiB)), len(content) - offset)
        if rng.random() < 0.2:
            client.zero(length, offset)
            content[offset : offset + length] = bytes(length)
        else:
            content[offset : offset + length] = rng.randbytes(length)
            client.pwrite(content[offset : offset + length], offset)
        around = max(offset - 5000, 0)
        expected = content[around : offset + length + 5000]
        assert client.pread(len(expected), around) == expected


def test_a_served_moment_is_exact_from_the_journals_and_from_the_store(shared_lab, folder):
    lab = shared_lab
    lab.create_group("past")
    load = lab.load(lab.protect("past/a", "past/b", size=6 * MiB + 100), rate="10MB/s", **AWKWARD)
    time.sleep(1)
    point = lab.bookmark("past", "then")
    from_journals = lab.serve(point)
    load.finish()

    def assert_exact(server):
        for volume in "ab":
            run("nbdcopy", server.uri(f"past/{volume}"), folder / f"{volume}.img")
        assert violations(point, folder, lab.records) == []

    assert_exact(from_journals)
    opened_before_shipping = lab.serve(point)
    lab.wait("past", "shipped")
    assert_exact(opened_before_shipping)
    assert_exact(lab.serve(point, "--from-store", lab.kit))
    assert from_journals.client("past/a").is_read_only()
    assert from_journals.stop() == 0


def test_a_recent_moment_is_served_from_what_its_leader_uploaded(lab):
    _, content = protect_random(lab, "recent", 4 * MiB)
    lab.wait("recent", "shipped")
    lab.set_store(errors=1)
    assert lab.serve("recent@full").client("recent/v").pread(MiB, MiB + 1) == content[MiB + 1 : 2 * MiB + 1]


def test_block_status_shows_holes_under_and_over_the_scratch_layer(shared_lab):
    lab = shared_lab
    lab.create_group("holes")
    live = lab.protect("holes/v", size=1 << 40).client("holes/v")
    live.pwrite(b"x" * MiB, 1 << 39)
    live.trim(4 * KiB, (1 << 39) + 8 * KiB)
    server = lab.serve("holes@latest", "--writable")
    server.client("holes/v").pwrite(b"y" * 512, 4 * KiB)
    extents = json.loads(run("nbdinfo", "--map", "--json", server.uri("holes/v")).stdout)
    assert [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0] == [
        (4 * KiB, 512),
        (1 << 39, 8 * KiB),
        ((1 << 39) + 12 * KiB, MiB - 12 * KiB),
    ]


def test_writes_go_to_a_scratch_layer_and_change_no_history(shared_lab, folder):
    lab = shared_lab
    _, content = protect_random(lab, "scratch", 4 * MiB)
    server = lab.serve("scratch@full", "--writable", "--scratch", folder)
    client, changed = server.client("scratch/v"), bytearray(content)
    scribble(client, changed, 300, seed=1)
    assert client.pread(len(changed), 0) == changed
    assert server.stop() == 0
    assert list(folder.iterdir()) == []
    assert (lab.restore("scratch@latest") / "v.img").read_bytes() == content


@pytest.mark.parametrize("shipped", [False, True])
def test_a_served_moment_outlives_its_retention(lab, folder, shipped):
    client, content = protect_random(lab, "brief", 4 * MiB, keep_all="2s", keep="none")
    if shipped:
        lab.wait("brief", "shipped")
    server = lab.serve("brief@latest", "--writable")
    client.pwrite(random.Random(1).randbytes(4 * MiB), 0)
    lab.wait("brief", "shipped")

    def has_expired():
        client.pwrite(b"time moves on", 0)
        lab.wait("brief", "shipped")
        lab.varve("gc")
        return lab.try_restore("brief@full", lab.fresh_path("expired")).returncode == 5

    wait_until(has_expired, "the moment to expire")
    lab.varve("gc")
    assert server.client("brief/v").pread(len(content), 0) == content


def test_an_interrupted_restore_goes_on_where_it_stopped(lab, folder):
    _, content = protect_random(lab, "resume", 96 * MiB)
    lab.wait("resume", "shipped")
    lab.set_store(bandwidth="6MB/s")
    command = ("restore", "resume@full", "--to", folder / "out", "--cache=64MiB", "--from-store", lab.kit)
    progress = folder / "out/.varve-restore/progress"
    with lab.start_varve(*command) as first:

        def written():
            return sum(path.stat().st_blocks * 512 for path in folder.glob("out/*/v.partial"))

        wait_until(lambda: written() > 0.3 * len(content), "some of the image")
        reached = time.time()
        wait_until(lambda: progress.exists() and progress.stat().st_mtime > reached, "that to be saved")
        assert first.running()
    assert [path.name for path in (folder / "out").iterdir()] == [".varve-restore"]

    lab.set_store(bandwidth="400MB/s")
    shutil.copytree(folder / "out", folder / "damaged")
    stored = bytearray(progress.read_bytes())
    stored[-1] ^= 1
    (folder / "damaged/.varve-restore/progress").write_bytes(stored)
    again = lab.varve("restore", "resume@full", "--to", folder / "damaged", "--from-store", lab.kit)
    assert "from the beginning" in again.stderr
    assert (folder / "damaged/v.img").read_bytes() == content

    before = lab.status()["store"]["downloaded_bytes"]
    lab.varve(*command)
    assert lab.status()["store"]["downloaded_bytes"] - before < 0.85 * len(content)
    assert [path.name for path in (folder / "out").iterdir()] == ["v.img"]
    assert (folder / "out/v.img").read_bytes() == content


def test_one_volume_restores_alone_and_onto_a_used_device(shared_lab, folder, loop_device):
    lab = shared_lab
    lab.create_group("device")
    lab.load(lab.protect("device/a", "device/b", size=8 * MiB - 300), bytes="4MB", **AWKWARD).wait()
    lab.varve("restore", "device@latest", "--to", folder / "one", "--volume", "b")
    assert [path.name for path in (folder / "one").iterdir()] == ["b.img"]
    assert filecmp.cmp(folder / "one/b.img", lab.primary("device/b"), shallow=False)
    assert "a, b" in lab.varve("restore", "device@latest", "--to", folder, "--volume", "c", expect=1).stderr

    device, small = loop_device(b"\xff" * 8 * MiB), loop_device(b"\xff" * MiB)
    lab.varve("restore", "device@latest", "--onto", f"a={device}", expect=2)
    lab.varve("restore", "device@latest", "--onto", f"a={small}", "--yes", expect=1)
    assert set(device.read_bytes() + small.read_bytes()) == {0xFF}
    lab.varve("restore", "device@latest", "--onto", f"a={device}", "--yes")
    assert device.read_bytes() == lab.primary("device/a").read_bytes() + b"\xff" * 300


def test_a_primary_that_a_splitter_holds_is_never_overwritten(shared_lab, folder):
    lab = shared_lab
    lab.create_group("held")
    host = lab.protect("held/a", size=8 * MiB)
    lab.bookmark("held", "empty")
    lab.load(host, bytes="4MB").wait()
    primary = lab.primary("held/a")
    content = primary.read_bytes()
    fill = ("protect", "--state", folder, f"--listen=unix:{folder}/s", "--from=held@empty", "--fill")
    for command in (
        ("restore", "held@empty", "--onto", f"a={primary}", "--yes"),
        (*fill, f"held/a={primary}"),
    ):
        assert "is in use" in lab.varve(*command, expect=1, timeout=60).stderr
    assert primary.read_bytes() == content


def test_it_stops_although_a_client_takes_no_replies(shared_lab):
    protect_random(shared_lab, "paused", 16 * MiB)
    server = shared_lab.serve("paused@full")
    client = server.client("paused/v")
    for offset in range(0, 16 * MiB, MiB):
        client.aio_pread(nbd.Buffer(MiB), offset)
    assert select.select([client.aio_get_fd()], [], [], 60)[0]
    assert server.stop() == 0
