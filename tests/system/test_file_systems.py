"""Primaries on file systems that lack what ext4 usually gives. It needs root."""

import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import nbd
import psutil
import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import Background, KiB, MiB, run, wait_until

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="mounts need root")
SIZE, WINDOW, BLOCK = 8 * MiB, 128 * KiB, 4 * KiB
HAS_BTRFS = shutil.which("mkfs.btrfs") and "btrfs" in Path("/proc/filesystems").read_text()


@pytest.fixture
def cleanup(folder):
    with ExitStack() as stack:
        yield stack


def protect_on(lab, cleanup, group, file):
    lab.create_group(group)
    lab.primary(f"{group}/v").symlink_to(file)
    return cleanup.enter_context(lab.protect(f"{group}/v"))


def test_a_primary_on_fuse_gives_every_acknowledged_write(lab, folder, cleanup):
    image, ready = folder / "fuse/disk", folder / "ready"
    image.parent.mkdir()
    (under := folder / "under").write_bytes(content := bytearray(os.urandom(SIZE)))
    command = ("nbdfuse", "-P", ready, image, "--command", "nbdkit", "-s")
    command += ("--filter=delay", "file", under, "wdelay=100ms")  # So that reads overtake the writes.
    cleanup.enter_context(Background(*command, log=folder / "fuse.log"))
    wait_until(ready.exists, "the disk")
    cleanup.callback(run, "umount", "--lazy", image.parent)
    host = protect_on(lab, cleanup, "fuse", image)
    writer, reader = host.client("fuse/v"), host.client("fuse/v")
    for window in range(0, 4 * WINDOW, WINDOW):
        for at in range(window, window + WINDOW, 2 * BLOCK):
            content[at : at + BLOCK] = os.urandom(BLOCK)
            writer.aio_pwrite(nbd.Buffer.from_bytearray(content[at : at + BLOCK]), at)
        while writer.aio_in_flight():
            writer.poll(0)
            reader.pread(WINDOW, window)
        assert reader.pread(WINDOW, window) == content[window : window + WINDOW]
    assert not lab.group("fuse")["gaps"]
    # Whether a page outlives a direct write depends on timing, so none may be made.
    opened = [each for each in psutil.Process(host.process.pid).open_files() if each.path == str(image)]
    assert opened and not any(each.flags & os.O_DIRECT and each.flags & os.O_RDWR for each in opened)


def mount_new(cleanup, folder, *mkfs):
    image, top = folder / "fs", folder / "top"
    top.mkdir()
    run("truncate", "--size", "200M", image)
    run(*mkfs, image)
    run("mount", "-o", "loop", image, top)
    cleanup.callback(run, "umount", "--lazy", top)
    return top


def refusal(host):
    return run(*host.command, expect=2, timeout=120, **host.options).stderr


def test_neither_a_coarse_time_nor_a_missing_birth_time_proves_anything(lab, folder, cleanup):
    file = mount_new(cleanup, folder, "mkfs.ext4", "-b", "4096", "-I", "128") / "v.img"
    file.write_bytes(os.urandom(SIZE))
    host = protect_on(lab, cleanup, "coarse", file)
    host.client("coarse/v").pwrite(b"last", 0)
    host.stop()
    inode = file.stat().st_ino
    with file.open("r+b") as primary:
        os.pwrite(primary.fileno(), b"patched", 5 * MiB)
    # If the file's time has moved, it is refused instead.
    host.command += ["--supersede", "2200-01-01T00:00:00Z"]
    host.start()
    wait_until(lambda: lab.group("coarse")["gaps"], "the write to be found")
    lab.wait("coarse", "protected")
    host.stop()
    del host.command[-2:]

    file.unlink()
    run("truncate", "--size", SIZE, file)
    assert file.stat().st_ino == inode
    assert "not known as the volume's present one" in refusal(host)


@pytest.mark.skipif(not HAS_BTRFS, reason="needs btrfs")
def test_a_snapshot_of_its_subvolume_is_another_disk(lab, folder, cleanup):
    top = mount_new(cleanup, folder, "mkfs.btrfs")
    run("btrfs", "subvolume", "create", top / "data")
    (top / "data/v.img").write_bytes(bytes(MiB))
    host = protect_on(lab, cleanup, "btrfs", top / "data/v.img")
    run("btrfs", "subvolume", "snapshot", top / "data", top / "snapshot")
    host.client("btrfs/v").pwrite(b"saved", 0)
    (top / "data").rename(top / "old")
    (top / "snapshot").rename(top / "data")
    wait_until(lambda: "removed or replaced" in host.log.read_text(), "the trouble")
    host.stop()
    assert "not known as the volume's present one" in refusal(host)
