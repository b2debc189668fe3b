"""Primaries on file systems that lack what ext4 usually gives. It needs root."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import nbd
import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import Background, KiB, MiB, run, wait_until

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="mounts need root")
SIZE, WINDOW, BLOCK = 8 * MiB, 128 * KiB, 4 * KiB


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
    command = ("nbdfuse", "-P", ready, image, "--command", "nbdkit", "-s", "memory", SIZE)
    cleanup.enter_context(Background(*command, log=folder / "fuse.log"))
    wait_until(ready.exists, "the disk")
    cleanup.callback(run, "umount", "--lazy", image.parent)
    host = protect_on(lab, cleanup, "fuse", image)
    writer, reader = host.client("fuse/v"), host.client("fuse/v")
    content, window, is_over = bytearray(SIZE), 0, False

    def read_beside():
        while not is_over:
            reader.pread(WINDOW, window)

    with ThreadPoolExecutor() as pool:
        reading = pool.submit(read_beside)
        try:
            for window in range(0, SIZE, WINDOW):
                for at in range(window, window + WINDOW, 2 * BLOCK):
                    content[at : at + BLOCK] = os.urandom(BLOCK)
                    writer.aio_pwrite(nbd.Buffer.from_bytearray(content[at : at + BLOCK]), at)
                while writer.aio_in_flight():
                    writer.poll(-1)
        finally:
            is_over = True
        reading.result()
    assert host.client("fuse/v").pread(SIZE, 0) == content
    assert not lab.group("fuse")["gaps"]
