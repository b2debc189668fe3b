"""A splitter is stopped or replaced while one of its primaries hangs at its opening."""

import os
from contextlib import ExitStack, contextmanager

import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import Background, MiB, run, wait_until

pytestmark = pytest.mark.skipif(
    not CAN_MOUNT or not os.path.exists("/dev/fuse"), reason="it needs root and FUSE"
)


@contextmanager
def host_and_paused_disk(lab, folder, group):
    """A host that protects GROUP/sound, the argument that adds GROUP/hung, and the server of its disk."""
    image, ready = folder / "fuse/disk", folder / "ready"
    image.parent.mkdir()
    lab.create_group(group)
    with ExitStack() as stack:
        command = ("nbdfuse", "-P", ready, image, "--command", "nbdkit", "-s", "memory", "1M")
        disk = stack.enter_context(Background(*command, log=folder / "fuse.log"))
        wait_until(ready.exists, "the disk")
        stack.callback(run, "umount", "--lazy", image.parent)
        host = stack.enter_context(lab.protect(f"{group}/sound", size=MiB))
        disk.pause()
        stack.callback(disk.resume)
        yield host, f"{group}/hung={image}", disk


def restart_with(host, volume):
    assert host.stop() == 0
    host.command = [*host.command, volume]
    host.start()


def assert_serves(client):
    client.pwrite(b"served", 0)
    assert client.pread(6, 0) == b"served"


def test_a_stop_does_not_wait_for_it(shared_lab, folder):
    with host_and_paused_disk(shared_lab, folder, "stopped") as (host, hung, _):
        restart_with(host, hung)
        assert host.stop() == 0


def test_a_hang_that_has_passed_is_forgotten(shared_lab, folder):
    lab = shared_lab
    with host_and_paused_disk(lab, folder, "forgotten") as (host, hung, disk):
        restart_with(host, hung)
        wait_until(lambda: "forgotten/hung" in lab.varve("status").stdout, "the new volume to need attention")
        disk.resume()
        assert_serves(host.client("forgotten/hung"))
        lab.wait("forgotten", "protected")
        lab.varve("volume", "retire", "forgotten/hung", "--yes")
        lab.wait("forgotten", "protected")
