"""A client or a primary that has stopped holds up nobody else."""

import fcntl
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import nbd
import pytest

from bench.common import peak_memory
from lab.harness.exports import wait_until_read
from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import VARVE, Background, KiB, MiB, run, wait_until


def assert_serves(host, volume):
    """In another process, so that a hang is a timeout."""
    sizes = ("4k", "1M", "32M")
    orders = [f"{verb} -P 9 0 {size}" for size in sizes for verb in ("write", "read")] + ["flush"]
    run(
        "qemu-io",
        "-f",
        "raw",
        *(word for order in orders for word in ("-c", order)),
        host.uri(volume),
        timeout=120,
    )


def finish(client, cookies):
    for cookie in cookies:
        while not client.aio_command_completed(cookie):
            client.poll(-1)


@pytest.mark.parametrize("readers, depth, length", [(1, 128, 256 * KiB), (3, 2, 32 * MiB), (24, 8, MiB)])
def test_clients_that_stop_reading(shared_lab, readers, depth, length):
    group = f"readers{readers}"
    shared_lab.create_group(group)
    data = random.randbytes(32 * MiB)
    shared_lab.primary(f"{group}/a").write_bytes(data)
    host = shared_lab.protect(f"{group}/a", f"{group}/b", size=32 * MiB)
    clients = [host.client(f"{group}/a") for _ in range(readers)]
    offsets = [index * length % len(data) for index in range(depth)]
    reads = {}
    for client in clients:
        buffers = [nbd.Buffer(length) for _ in offsets]
        reads[client] = buffers, [client.aio_pread(buffer, at) for buffer, at in zip(buffers, offsets)]
    assert_serves(host, f"{group}/b")
    for client, (buffers, cookies) in reads.items():
        finish(client, cookies)
        assert all(buffer.to_bytearray() == data[at : at + length] for buffer, at in zip(buffers, offsets))


@pytest.mark.skipif("asan" in str(VARVE) or "tsan" in str(VARVE), reason="sanitizers keep freed memory")
def test_memory_stays_bounded_while_many_volumes_wait_for_the_cluster(lab):
    lab.create_group("g")
    host = lab.protect(*(f"g/v{index}" for index in range(32)), size=8 * MiB)
    clients, data = [host.client(volume) for volume in host.volumes], random.randbytes(MiB)
    lab.pause(*lab.names("node"))
    cookies = [[client.aio_pwrite(data, index * MiB) for index in range(8)] for client in clients]
    for _ in range(300):
        time.sleep(0.01)
        for client in clients:
            client.poll(0)
    lab.resume(*lab.names("node"))
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(finish, clients, cookies))
    assert peak_memory(host.pid) < 128_000_000


@pytest.mark.skipif(not CAN_MOUNT, reason="freezing a file system needs root")
def test_more_stalled_primaries_than_there_are_threads(shared_lab, folder):
    lab, disk = shared_lab, folder / "disk"
    lab.create_group("stalled")
    lab.create_group("healthy")
    volumes = [f"stalled/v{index}" for index in range(80)]
    with ExitStack() as stack:
        run("mkfs.ext4", "-q", folder / "disk.img", "32M")
        disk.mkdir()
        run("mount", "-o", "loop", folder / "disk.img", disk)
        stack.callback(run, "umount", disk)
        (lab.dir / "primary").mkdir(exist_ok=True)
        os.symlink(disk, lab.dir / "primary/stalled")
        lab.primary("healthy/v").write_bytes(bytes(32 * MiB))
        host = stack.enter_context(lab.protect(*volumes, "healthy/v", size=64 * KiB))
        clients = [host.client(volume) for volume in volumes]
        run("fsfreeze", "--freeze", disk)
        try:
            cookies = [client.aio_pwrite(b"x" * 4096, 0) for client in clients]
            assert_serves(host, "healthy/v")
            assert not any(client.poll(0) for client in clients)
        finally:
            run("fsfreeze", "--unfreeze", disk)
        for client, cookie in zip(clients, cookies):
            finish(client, [cookie])
            assert client.pread(4096, 0) == b"x" * 4096


@pytest.mark.parametrize("length", [MiB, 32 * MiB])
def test_a_stalled_group_leaves_memory_for_a_gap_group(lab, length):
    lab.create_group("slow")
    lab.create_group("gap", on_overload="gap", max_stall="1s")
    stalled = [f"slow/v{index}" for index in range(16 if length == MiB else 3)]
    host = lab.protect(*stalled, "gap/v", size=32 * MiB)
    clients, data = [host.client(volume) for volume in stalled], random.randbytes(length)
    lab.kill(*lab.names("node"))
    for client in clients:
        for _ in range(8 if length == MiB else 1):
            client.aio_pwrite(data, 0)
        while client.poll(100):
            pass
    assert_serves(host, "gap/v")


def test_a_stalled_reader_of_the_log_stops_no_write(lab):
    lab.create_group("g", on_overload="gap", max_stall="1s")
    host = lab.protect("g/v", size=32 * MiB)
    host.stop()
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    host.options["stderr"] = writer
    host.start()
    lab.wait("g", "protected")
    lab.pause(*lab.names("node"))
    assert_serves(host, "g/v")
    lab.resume(*lab.names("node"))
    os.close(writer)
    with open(reader, "rb") as lines:
        assert any(b"serving g/v" in line for line in lines), "what it logged meanwhile is not lost"
        assert host.stop() == 0


@pytest.mark.skipif(not CAN_MOUNT, reason="loop devices need root")
def test_a_small_read_of_a_disk_whose_queue_is_full(shared_lab, folder):
    lab, image, ready = shared_lab, folder / "fuse/disk", folder / "ready"
    lab.create_group("full")
    image.parent.mkdir()
    with ExitStack() as stack:
        command = ("nbdfuse", "-P", ready, image, "--command", "nbdkit", "-s", "memory", "64M")
        disk = stack.enter_context(Background(*command, log=folder / "fuse.log"))
        wait_until(ready.exists, "the disk")
        stack.callback(run, "umount", "--lazy", image.parent)
        device = run("losetup", "--find", "--show", image).stdout.strip()
        stack.callback(run, "losetup", "--detach", device)
        lab.primary("full/v").symlink_to(device)
        host = stack.enter_context(lab.protect("full/v", "full/other", size=32 * MiB))
        writer, reader, *scanners = (host.client("full/v") for _ in range(5))
        run("blockdev", "--flushbufs", device)
        for index in range(1000):
            writer.pwrite(b"x" * 4096, index * 16 * KiB)
        disk.pause()
        stack.callback(disk.resume)
        writer.aio_flush()
        wait_until_read(writer.aio_get_fd())
        time.sleep(0.5)
        for index in range(48):
            scanners[index % 3].aio_pread(nbd.Buffer(64 * KiB), 20 * MiB + index * MiB // 2)
        for scanner in scanners:
            wait_until_read(scanner.aio_get_fd())
        time.sleep(0.5)
        cookie = reader.aio_pread(nbd.Buffer(4 * KiB), 50 * MiB)
        assert_serves(host, "full/other")
        disk.resume()
        finish(reader, [cookie])


@pytest.mark.skipif(not CAN_MOUNT or not os.path.exists("/dev/fuse"), reason="it needs root and FUSE")
def test_a_primary_that_hangs_at_the_start(shared_lab, folder):
    lab, image, ready = shared_lab, folder / "fuse/disk", folder / "ready"
    lab.create_group("opening")
    image.parent.mkdir()
    with ExitStack() as stack:
        command = ("nbdfuse", "-P", ready, image, "--command", "nbdkit", "-s", "memory", "32M")
        disk = stack.enter_context(Background(*command, log=folder / "fuse.log"))
        wait_until(ready.exists, "the disk")
        stack.callback(run, "umount", "--lazy", image.parent)
        lab.primary("opening/hung").symlink_to(image)
        lab.primary("opening/sound").write_bytes(bytes(32 * MiB))
        host = stack.enter_context(lab.protect("opening/sound"))
        assert host.stop() == 0
        host.command.append(f"opening/hung={lab.primary('opening/hung')}")
        disk.pause()
        stack.callback(disk.resume)
        host.start()
        wait_until(lambda: "opening/hung" in lab.varve("status").stdout, "the new volume to need attention")
        lab.varve("wait", "opening", "--protected", "--timeout=1s", expect=3)
        disk.resume()
        lab.wait("opening", "protected")

        assert host.stop() == 0
        disk.pause()
        host.start()
        assert_serves(host, "opening/sound")
        disk.resume()
        assert_serves(host, "opening/hung")
        lab.wait("opening", "protected")
