"""An acknowledged write is durable on the primary, and a start never writes one. It needs root."""

import fcntl
import os
import random
import re
import shutil
import struct
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import MiB, run

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="loop devices need root")
SIZE, PAGE = 8 * MiB, 4096
EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH = 0x8004587D, 2

# Holds a mount in a namespace of its own, which others reach through its /proc/PID/root.
HOLD = 'mount "$@" && echo mounted && exec cat'

# Reads the first 64 KiB through the page cache, again and again.
READ = """
import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
mapped = mmap.mmap(file, 65536, prot=mmap.PROT_READ)
print(flush=True)
while True:
    mapped[:] if sys.argv[2] == "mmap" else os.pread(file, 65536, 0)
"""


@pytest.fixture
def cleanup(folder):
    with ExitStack() as stack:
        yield stack


class PrivateMount:
    def __init__(self, cleanup, folder, *source):
        self.folder, self.source, self.link = folder / "mount", source, folder / "files"
        self.folder.mkdir()
        self.mount()
        cleanup.callback(self.unmount)

    def mount(self):
        command = ("unshare", "--mount", "sh", "-c", HOLD, "sh", *self.source, self.folder)
        self.holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout.readline() == b"mounted\n"
        self.link.unlink(missing_ok=True)
        self.link.symlink_to(f"/proc/{self.holder.pid}/root{self.folder}")

    def unmount(self):
        run("nsenter", "--mount", "--target", self.holder.pid, "umount", self.folder)
        self.holder.communicate()

    def cut_power(self, host):
        """Only what has reached the device is kept."""
        host.pause()
        root = os.open(self.link, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_A_FLUSH))
        os.close(root)
        host.kill()
        self.unmount()
        self.mount()


def sparse(path, size=SIZE):
    path.touch()
    os.truncate(path, size)
    return path


def file_system(cleanup, folder, kind):
    if not shutil.which(f"mkfs.{kind}") or kind not in Path("/proc/filesystems").read_text():
        pytest.skip(f"this machine has no {kind}")
    run(f"mkfs.{kind}", "-q", sparse(folder / kind, (64 if kind == "ext4" else 300) * MiB))
    return PrivateMount(cleanup, folder, "-o", "loop", folder / kind)


def loop_device(cleanup, folder, sector=512):
    device = run(
        "losetup", "--find", "--show", "--sector-size", sector, sparse(folder / "disk")
    ).stdout.strip()
    cleanup.callback(run, "losetup", "--detach", device)
    return Path(device)


def protect_on(lab, cleanup, path):
    group = f"g{random.getrandbits(32)}"
    lab.create_group(group)
    lab.primary(f"{group}/v").symlink_to(path)
    host = lab.protect(f"{group}/v")
    cleanup.callback(host.kill)
    return group, host


def send(client, data, offset):
    return client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)


def drain(client):
    while client.aio_in_flight():
        client.poll(-1)


def latest(lab, group):
    lab.wait(group, "protected")
    return (lab.restore(f"{group}@latest") / "v.img").read_bytes()


@pytest.mark.parametrize("kind", ["file", "tmpfs", "ramfs", "device", "4k-sectors"])
def test_deep_overlapping_changes_of_any_alignment_end_as_they_were_sent(shared_lab, cleanup, folder, kind):
    if kind.endswith("fs"):  # The second has no direct I/O.
        path = sparse(PrivateMount(cleanup, folder, "-t", kind, kind).link / "v.img", SIZE + 77)
    elif kind == "file":
        path = sparse(folder / "v.img", SIZE + 77)
    else:
        path = loop_device(cleanup, folder, PAGE if kind == "4k-sectors" else 512)
    group, host = protect_on(shared_lab, cleanup, path)
    client, reader, rng = host.client(f"{group}/v"), host.client(f"{group}/v"), random.Random(1)
    client.set_strict_mode(0)
    right = bytearray(client.get_size())
    for unit in [PAGE, 512, 1, PAGE, 1] * 4:
        for _ in range(100):
            length = unit * rng.randint(1, 2 * PAGE // unit)
            offset = unit * rng.randint(0, (rng.choice([32 * PAGE, len(right)]) - length) // unit)
            data = bytes(length) if unit == 1 and rng.random() < 0.2 else rng.randbytes(length)
            send(client, data, offset) if any(data) else client.aio_zero(length, offset)
            right[offset : offset + length] = data
        while client.aio_in_flight():  # These must leave no older bytes in a cache.
            reader.pread(32 * PAGE, 0)
            client.poll(0)
        assert reader.pread(len(right), 0) == right
    assert latest(shared_lab, group) == right
    assert shared_lab.group(group)["gaps"] == []


@pytest.mark.parametrize("how", ["pread", "mmap"])
@pytest.mark.parametrize("kind", ["device", "4k-sectors", "ext4", "xfs", "btrfs", "tmpfs"])
def test_a_program_that_reads_the_primary_undoes_no_write(shared_lab, cleanup, folder, kind, how):
    if kind in ("device", "4k-sectors"):
        path = loop_device(cleanup, folder, PAGE if kind == "4k-sectors" else 512)
    elif kind == "tmpfs":
        path = sparse(PrivateMount(cleanup, folder, "-t", kind, kind).link / "v.img")
    else:
        path = sparse(file_system(cleanup, folder, kind).link / "v.img")
    group, host = protect_on(shared_lab, cleanup, path)
    other = cleanup.enter_context(
        subprocess.Popen([sys.executable, "-c", READ, path, how], stdout=subprocess.PIPE)
    )
    cleanup.callback(other.kill)
    assert other.stdout.readline() == b"\n"
    client, reader, span = host.client(f"{group}/v"), host.client(f"{group}/v"), 16 * PAGE
    client.set_strict_mode(0)
    for length, is_zeros in [(100, False), (512, False), (100, True), (512, True)] * 15:
        right = bytearray(random.randbytes(span))
        for at in range(0, span, PAGE):
            send(client, right[at : at + PAGE], at)
        while client.aio_in_flight():
            reader.pread(span, 0)
            client.poll(0)
        assert reader.pread(span, 0) == right
        for at in range(length, span, PAGE):
            client.aio_trim(PAGE, SIZE - PAGE)
            right[at : at + length] = data = bytes(length) if is_zeros else random.randbytes(length)
            client.aio_zero(length, at) if is_zeros else send(client, data, at)
        drain(client)
        assert reader.pread(span, 0) == right
    assert latest(shared_lab, group)[:span] == right
    assert shared_lab.group(group)["gaps"] == []


def test_a_power_cut_takes_no_acknowledged_write_and_opens_no_gap(shared_lab, cleanup, folder):
    disk = file_system(cleanup, folder, "ext4")
    primary = sparse(disk.link / "v.img")
    group, host = protect_on(shared_lab, cleanup, primary)
    for length in (PAGE, 100, 16 * PAGE):
        client = host.client(f"{group}/v")
        writes = {at: random.randbytes(length) for at in range(0, SIZE, 16 * PAGE)}
        waiting = {send(client, data, at): at for at, data in writes.items()}
        acknowledged = []
        while len(acknowledged) < len(writes) // 4:
            client.poll(-1)
            acknowledged += [waiting.pop(one) for one in list(waiting) if client.aio_command_completed(one)]
        disk.cut_power(host)
        left = primary.read_bytes()
        assert [at for at in acknowledged if left[at : at + length] != writes[at]] == []
        host.start()
        assert latest(shared_lab, group) == left == primary.read_bytes()
    assert shared_lab.group(group)["gaps"] == []


def test_a_power_cut_amid_commits_takes_none_and_opens_no_gap(shared_lab, cleanup, folder):
    """The primary then gets each write beside the journals, and may be ahead of them."""
    disk = file_system(cleanup, folder, "ext4")
    primary = sparse(disk.link / "v.img")
    group, host = protect_on(shared_lab, cleanup, primary)
    for places in (range(0, 40 * PAGE, PAGE), random.sample(range(0, SIZE, PAGE), 40)):
        shared_lab.wait(group, "protected")
        client, reader = host.client(f"{group}/v"), host.client(f"{group}/v")
        writes = {at: random.randbytes(PAGE) for at in places}
        *committed, last = writes
        for at in committed:
            send(client, writes[at], at)
            reader.pread(PAGE, at)  # It may have to wait for the log.
            drain(client)
            client.flush()
            assert reader.pread(PAGE, at) == writes[at]
        send(client, writes[last], last)
        disk.cut_power(host)
        left = primary.read_bytes()
        assert [at for at in committed if left[at : at + PAGE] != writes[at]] == []
        host.start()
        assert latest(shared_lab, group) == left == primary.read_bytes()
    assert shared_lab.group(group)["gaps"] == []


@pytest.mark.parametrize("how", ["dd", "restore"])
def test_an_image_that_is_put_on_a_device_after_a_kill_is_kept(shared_lab, cleanup, folder, how):
    lab, device = shared_lab, loop_device(cleanup, folder)
    good = random.randbytes(SIZE)
    device.write_bytes(good)
    group, host = protect_on(lab, cleanup, device)
    lab.bookmark(group, "good")
    client = host.client(f"{group}/v")
    for _ in range(3):
        for at in range(0, SIZE, 3 * PAGE):
            send(client, random.randbytes(PAGE), at)
        drain(client)
    saved = client.pread(SIZE, 0)
    host.kill()
    if how == "dd":
        (folder / "good").write_bytes(good)
        run("dd", f"if={folder}/good", f"of={device}", "bs=1M", "conv=fsync")
    else:
        lab.varve("restore", f"{group}@good", "--onto", f"v={device}", "--yes")
    host.start()
    assert latest(lab, group) == good == device.read_bytes()
    assert len(lab.group(group)["gaps"]) == 1

    way_back = re.search(r"`varve (rollback \S+)`", lab.varve("group", "show", group).stdout)
    assert way_back[0] in host.log.read_text()
    lab.varve(*way_back[1].split())
    assert host.client(f"{group}/v").pread(SIZE, 0) == saved
