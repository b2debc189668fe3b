"""Primaries and targets that are real block devices: in use, thin, or with large sectors. It needs root."""

import os
import resource
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import BIN, MiB, run, wait_until

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="loop devices need root")
SIZE = 16 * MiB


@pytest.fixture
def cleanup(folder):
    with ExitStack() as stack:
        yield stack


def blank(path, size=SIZE):
    path.touch()
    os.truncate(path, size)
    return path


def loop_over(cleanup, path, *options):
    device = run("losetup", "--find", "--show", *options, path).stdout.strip()
    cleanup.callback(run, "losetup", "--detach", device)
    return Path(device)


def protect_on(lab, cleanup, group, device):
    lab.create_group(group)
    lab.primary(f"{group}/v").symlink_to(device)
    host = lab.protect(f"{group}/v")
    cleanup.callback(host.stop)
    lab.wait(group, "protected")
    return host


def test_what_is_in_use_under_any_name_is_refused(shared_lab, folder, cleanup):
    lab = shared_lab
    lab.create_group("used")
    lab.protect("used/v", size=MiB)
    lab.wait("used", "protected")

    def restore(path, expect):
        return lab.varve("restore", "used@latest", "--onto", f"v={path}", "--yes", expect=expect).stderr

    def assert_refused(path, why):
        command = ("protect", "--state", folder / "state", "--listen", f"unix:{folder}/s", f"used/w={path}")
        for said in (restore(path, 1), lab.varve(*command, config=lab.host_config, expect=1).stderr):
            assert "is in use" in said and why in said

    image = blank(folder / "image")
    os.link(image, folder / "link")
    first = loop_over(cleanup, image, "--partscan", "--sizelimit", SIZE // 2)
    second = loop_over(cleanup, image, "--offset", SIZE // 2)
    assert_refused(folder / "link", "the loop device")
    restore(second, 0)  # It shares no byte with the first.

    run("addpart", first, 1, 2048, 4096)
    run("addpart", first, 2, 6144, 4096)
    with open(f"{first}p1", "r+b"):
        assert_refused(first, f"process {os.getpid()}")
        restore(f"{first}p2", 0)
    with image.open("r+b"):
        assert_refused(f"{first}p2", f"process {os.getpid()}")
    over = loop_over(cleanup, second)
    assert_refused(second, str(over))

    hidden = blank(folder / "hidden")
    os.link(hidden, folder / "left")
    loop_over(cleanup, hidden)
    hidden.unlink()
    assert_refused(folder / "left", "or the kernel")

    with blank(folder / "read").open("rb") as file, subprocess.Popen(["sleep", "60"], stdin=file) as reader:
        cleanup.callback(reader.kill)
        file.close()
        assert '"sleep"' in restore(folder / "read", 1)
        protect_on(lab, cleanup, "read", folder / "read")
        reader.kill()
    assert image.stat().st_size == SIZE


@pytest.fixture
def ram(folder, cleanup):
    """A folder whose files have no fallocate for a loop device to use."""
    (folder / "ram").mkdir()
    run("mount", "-t", "ramfs", "none", folder / "ram")
    cleanup.callback(run, "umount", "--lazy", folder / "ram")
    return folder / "ram"


@pytest.mark.parametrize("group", ["zeroed", "zeroed-without-descriptors"])
def test_a_zeroed_range_reaches_a_device_that_cannot_zero(shared_lab, ram, cleanup, group):
    if group != "zeroed" and "asan" in str(BIN):
        pytest.skip("the sanitizer's check of virtual calls needs descriptors of its own")
    expected, hole = bytearray(b"OLD!" * (SIZE // 4)), MiB // 16
    (ram / "disk").write_bytes(expected)
    host = protect_on(shared_lab, cleanup, group, loop_over(cleanup, ram / "disk"))
    host.stop()  # The last close empties the cache, so that large writes get large folios.
    host.start()
    client = host.client(f"{group}/v")
    if group != "zeroed":
        limits = resource.prlimit(host.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        cleanup.callback(resource.prlimit, host.pid, resource.RLIMIT_NOFILE, limits)
    for at, clear, skew in ((3 * MiB, client.zero, 0), (5 * MiB, client.trim, 0), (7 * MiB, client.zero, 9)):
        expected[at : at + MiB] = b"NEW!" * (MiB // 4)
        client.pwrite(expected[at : at + MiB], at)
        expected[at + hole + skew : at + 2 * hole + skew] = bytes(hole)
        clear(hole, at + hole + skew)
        client.flush()
    is_on_the_disk = (ram / "disk").read_bytes() == expected
    assert is_on_the_disk


def test_a_device_that_cannot_zero_is_written_only_where_it_holds_data(shared_lab, folder, ram, cleanup):
    lab = shared_lab
    device, target = (loop_over(cleanup, blank(ram / name)) for name in ("primary", "target"))

    def written(loop):
        return int(Path(f"/sys/block/{loop.name}/stat").read_text().split()[6]) * 512

    before = written(device) + written(target)
    client = protect_on(lab, cleanup, "thin", device).client("thin/v")
    client.pwrite(b"a" * 20_000, MiB - 9)
    client.pwrite(b"b" * 9000, 5 * MiB + 1)
    client.trim(SIZE - MiB, MiB)
    client.flush()
    client.shutdown()
    os.truncate(folder / "ram" / "primary", 2 * SIZE)
    run("losetup", "--set-capacity", device)
    lab.varve("volume", "resize", "thin/v", 2 * SIZE)
    expected = (bytes(MiB - 9) + b"a" * 9).ljust(2 * SIZE, b"\0")
    assert device.read_bytes() == expected

    with (folder / "ram" / "target").open("r+b") as file:
        os.pwrite(file.fileno(), b"old", 2 * SIZE - 3)
    run("losetup", "--set-capacity", target)
    lab.varve("restore", "thin@latest", "--onto", f"v={target}", "--yes")
    assert target.read_bytes() == expected
    assert written(device) + written(target) - before < MiB


@pytest.mark.parametrize("sector, least", [(512, 1), (4096, 4096)])
def test_a_primary_keeps_its_sector_size(shared_lab, folder, cleanup, sector, least):
    device = loop_over(cleanup, blank(folder / "image"), "--sector-size", sector)
    host = protect_on(shared_lab, cleanup, f"sector{sector}", device)
    assert f"block_size_minimum: {least}\n" in run("nbdinfo", host.uri(f"sector{sector}/v")).stdout


def test_a_replacement_keeps_the_size_of_a_device_that_has_grown(shared_lab, folder, cleanup):
    image = blank(folder / "image")
    device = loop_over(cleanup, image)
    host = protect_on(shared_lab, cleanup, "grown", device)
    client = host.client("grown/v")
    client.pwrite(b"before", 0)
    os.truncate(image, 2 * SIZE)
    run("losetup", "--set-capacity", device)
    host.replace()
    assert (client.pread(6, 0), host.client("grown/v").get_size()) == (b"before", SIZE)
    shared_lab.varve("volume", "resize", "grown/v", 2 * SIZE)
    assert host.client("grown/v").get_size() == 2 * SIZE
    assert shared_lab.group("grown")["gaps"] == []


@pytest.mark.parametrize("kind", ["file", "device"])
def test_a_resize_keeps_and_protects_what_the_added_room_holds(shared_lab, folder, cleanup, kind):
    lab, group, image = shared_lab, f"room-{kind}", blank(folder / "image")
    primary = loop_over(cleanup, image) if kind == "device" else image
    host = protect_on(lab, cleanup, group, primary)
    expected = bytes(SIZE + MiB) + os.urandom(MiB)
    with image.open("r+b") as file:
        os.pwrite(file.fileno(), expected[-MiB:], SIZE + MiB)
    if kind == "device":
        run("losetup", "--set-capacity", primary)
    refusal = lab.varve("volume", "resize", f"{group}/v", SIZE + MiB, expect=2).stderr
    assert str(len(expected)) in refusal
    lab.varve("volume", "resize", f"{group}/v", len(expected))
    lab.wait(group, "protected")
    served = host.client(f"{group}/v").pread(len(expected), 0)
    restored = (lab.restore(f"{group}@latest") / "v.img").read_bytes()
    assert [served == expected, restored == expected] == [True, True]


def test_a_resize_sees_what_lies_behind_a_devices_last_page(shared_lab, folder, cleanup):
    lab, image, expected = shared_lab, folder / "image", os.urandom(2 * MiB)
    image.write_bytes(expected[: MiB + 512])
    device = loop_over(cleanup, image)
    host = protect_on(lab, cleanup, "odd", device)
    host.client("odd/v").pwrite(expected[MiB : MiB + 512], MiB)
    with image.open("ab") as file:
        file.write(expected[MiB + 512 :])
    run("losetup", "--set-capacity", device)
    lab.varve("volume", "resize", "odd/v", len(expected))
    lab.wait("odd", "protected")
    served = host.client("odd/v").pread(len(expected), 0)
    restored = (lab.restore("odd@latest") / "v.img").read_bytes()
    assert [served == expected, restored == expected] == [True, True]


def test_a_device_that_has_grown_is_rolled_back_at_its_new_size(shared_lab, folder, cleanup):
    lab, image = shared_lab, blank(folder / "image")
    device = loop_over(cleanup, image)
    host = protect_on(lab, cleanup, "regrown", device)
    good = lab.bookmark("regrown", "good")
    os.truncate(image, 2 * SIZE)
    run("losetup", "--set-capacity", device)
    lab.varve("volume", "resize", "regrown/v", 2 * SIZE)
    client = host.client("regrown/v")
    client.pwrite(b"later" * 1000, SIZE - 100)
    client.shutdown()
    wait_until(lambda: lab.varve("rollback", good, expect=None).returncode == 0, "the rollback")
    assert device.read_bytes().count(0) == 2 * SIZE


def test_an_earlier_device_may_be_restored_onto_and_that_casts_no_doubt(make_lab, ram, cleanup):
    """Its content is that of a stale disk at first, and later that of one with an outside write."""
    lab = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    old, new = (loop_over(cleanup, blank(ram / name)) for name in ("old", "new"))
    lab.create_group("g")

    def protect_anew(device, holds=None):
        lab.primary("g/v").unlink(missing_ok=True)
        lab.primary("g/v").symlink_to(device)
        host = lab.protect("g/v", holds=holds)
        cleanup.callback(host.kill)
        return host

    def write_and_stop(host, content):
        client = host.client("g/v")
        client.pwrite(content, 5 * MiB)
        client.shutdown()
        host.stop()

    host = protect_anew(old)
    host.client("g/v").pwrite(b"good", 6 * MiB)
    good, content = lab.bookmark("g", "good"), old.read_bytes()
    host.stop()
    lab.varve("restore", good, "--onto", f"v={new}", "--yes")
    write_and_stop(protect_anew(new), b"on the new one")

    for _ in range(2):
        lab.varve("restore", good, "--onto", f"v={old}", "--yes")
        host = protect_anew(old, holds=good)
        assert (lab.restore("g@latest") / "v.img").read_bytes() == content
        write_and_stop(host, b"bad")
    assert not lab.group("g")["suspect"]
