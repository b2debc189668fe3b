"""Real clients write through the splitter, and their data restores byte for byte, on each store."""

import filecmp
import random
import time

import nbd
import pytest

from lab.harness import mounts
from lab.harness.exports import free_port
from lab.harness.load import AWKWARD
from lab.harness.points import Point
from lab.harness.programs import KiB, MiB, run


@pytest.fixture
def lab(lab_on_each_store):
    return lab_on_each_store


def protect(lab, group, **options):
    lab.create_group(group)
    return lab.protect(f"{group}/v", **options)


def assert_restores_as(lab, point, expected):
    """Through the cluster, and then from the store alone."""
    assert filecmp.cmp(lab.restore(point) / "v.img", expected, shallow=False)
    lab.wait(point.group, "shipped")
    assert filecmp.cmp(lab.restore(point, from_store=True) / "v.img", expected, shallow=False)


def patchy_image(path, size, seed):
    """Random bytes, text, written zeros and holes."""
    rng = random.Random(seed)
    with path.open("wb") as file:
        file.truncate(size)
        for offset in rng.sample(range(0, size - MiB, MiB), size // MiB // 2):
            length = rng.randrange(1, MiB)
            file.seek(offset + rng.randrange(MiB - length + 1))
            file.write(rng.choice([rng.randbytes(length), (b"varve " * length)[:length], bytes(length)]))
    return path


def test_fio_with_verification(lab):
    host = protect(lab, "fio", size=48 * MiB)
    job = ("--name=verify", "--ioengine=nbd", f"--uri={host.uri('fio/v')}", "--verify_state_save=0")
    run("fio", *job, "--rw=randwrite", "--bsrange=512-256k", "--iodepth=32", "--verify=crc32c", "--fsync=64")
    point = lab.bookmark("fio", "done")
    assert_restores_as(lab, point, lab.primary("fio/v"))


def test_qemu_io_over_tcp(lab, folder):
    host = protect(lab, "qemu-io", size=48 * MiB, port=free_port())
    script = [
        *("write -P 1 0 32M", "write -P 2 4095 3", "write -f -P 3 1M 513", "write -z 2M 70001", "flush"),
        *("write -z -u 4M 1M", "aio_write -P 4 8M 1M", "aio_write -P 5 9M 1M", "aio_flush"),
        *(f"write -P 6 {48 * MiB - 1} 1", "read -P 2 4095 3", "read -P 0 2M 70001", "read -P 5 9M 1M"),
    ]
    expected = folder / "expected"
    expected.write_bytes(bytes(48 * MiB))
    for target, trim in ((host.uri("qemu-io/v"), "discard"), (expected, "write -z")):
        commands = [*script, f"{trim} 16M 3M", "read -P 0 16M 3M"]
        run("qemu-io", "-f", "raw", "-d", "unmap", *(word for c in commands for word in ("-c", c)), target)
    assert filecmp.cmp(lab.primary("qemu-io/v"), expected, shallow=False)
    assert_restores_as(lab, lab.bookmark("qemu-io", "done"), expected)


def test_qemu_img_and_then_nbdcopy(lab, folder):
    uri = protect(lab, "copy", size=32 * MiB).uri("copy/v")
    first, second = (patchy_image(folder / f"{seed}.img", 32 * MiB, seed) for seed in (1, 2))
    run("qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", first, uri)
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", first, uri)
    between = Point.at("copy", time.time_ns())
    run("nbdcopy", "--flush", second, uri)
    run("nbdcopy", uri, folder / "read-back")
    assert filecmp.cmp(folder / "read-back", second, shallow=False)
    assert_restores_as(lab, lab.bookmark("copy", "second"), second)
    assert_restores_as(lab, between, first)


@pytest.mark.skipif(not mounts.CAN_MOUNT, reason="mounting needs root and FUSE")
def test_ext4_through_nbdfuse(lab, folder):
    host = protect(lab, "ext4", size=64 * MiB)
    rng = random.Random(1)
    contents = {f"file{index}": rng.randbytes(rng.randrange(300 * KiB)) for index in range(60)}
    with mounts.mounted(host.uri("ext4/v"), folder, "ext4", "discard") as files:
        for name, data in contents.items():
            (files / name).write_bytes(data)
        run("sync", "--file-system", files)
        mounted = lab.bookmark("ext4", "mounted")
        for name in contents:
            (files / name).unlink()
    assert_restores_as(lab, lab.bookmark("ext4", "emptied"), lab.primary("ext4/v"))

    image = lab.restore(mounted) / "v.img"
    run("e2fsck", "-p", "-E", "journal_only", image)
    run("e2fsck", "-fn", image)
    run("debugfs", "-R", f"rdump / {files}", image)
    assert {name: (files / name).read_bytes() for name in contents} == contents


def test_the_largest_write_at_an_odd_offset_of_a_volume_of_odd_size(lab, folder):
    size = 33 * MiB + 77
    client = nbd.NBD()
    client.connect_uri(protect(lab, "large", size=size).uri("large/v"))
    data = random.Random(1).randbytes(32 * MiB)
    client.pwrite(data, size - len(data), nbd.CMD_FLAG_FUA)
    assert client.pread(len(data), size - len(data)) == data
    (folder / "expected").write_bytes(bytes(size - len(data)) + data)
    assert_restores_as(lab, lab.bookmark("large", "done"), folder / "expected")


def test_first_copy_while_the_host_writes(lab, folder):
    lab.create_group("first")
    too_early = Point.at("first", time.time_ns())
    patchy_image(folder / "v.img", 64 * MiB, seed=3)
    patchy_image(lab.primary("first/v"), 64 * MiB, seed=3)
    load = lab.load(lab.protect("first/v", wait=False), rate="4MB/s", **AWKWARD)
    lab.wait("first", "protected")
    copied = lab.bookmark("first", "copied")
    load.finish()
    lab.assert_exact(copied, before=folder)
    assert_restores_as(lab, lab.bookmark("first", "done"), lab.primary("first/v"))
    lab.try_restore(too_early, folder / "early", expect=5)


def test_an_image_is_sparse(lab):
    client = nbd.NBD()
    client.connect_uri(protect(lab, "sparse", size=64 << 30).uri("sparse/v"))
    client.pwrite(b"far out", 60 << 30)
    image = lab.restore("sparse@latest") / "v.img"
    assert image.stat().st_size == 64 << 30
    assert image.stat().st_blocks * 512 < 4 * MiB
    with image.open("rb") as file:
        file.seek((60 << 30) - 1)
        assert file.read(9) == b"\0far out\0"


def test_a_buffer_that_changes_in_flight_is_the_same_on_the_primary_and_in_history(lab):
    client = protect(lab, "unstable").client("unstable/v")
    data = bytearray(8 * MiB)
    cookie = client.aio_pwrite(data, 0)
    turns = 0
    while not client.aio_command_completed(cookie):
        turns += 1
        data[:] = bytes([turns % 256]) * len(data)
        client.poll(-1)
    assert len(set(lab.primary("unstable/v").read_bytes()[: len(data)])) > 1
    assert_restores_as(lab, lab.bookmark("unstable", "done"), lab.primary("unstable/v"))
