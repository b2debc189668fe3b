"""A splitter is stopped or replaced while one of its primaries hangs at its opening."""

import os
import struct
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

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
    assert_serves(host.client(host.volumes[0]))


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


def test_a_client_that_waits_for_it_is_told_no_size(shared_lab, folder):
    with host_and_paused_disk(shared_lab, folder, "sizeless") as (host, hung, _):
        without = host.command
        restart_with(host, hung)
        with host.connect() as connection, connection.makefile("rb") as replies:
            connection.settimeout(120)
            name = b"sizeless/hung"
            connection.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, len(name)) + name)
            assert replies.read(18).startswith(b"NBDMAGIC")
            host.replace(*without)
            with suppress(ConnectionResetError):
                assert replies.read() == b""


def test_a_successor_starts_it_when_it_answers(shared_lab, folder):
    lab = shared_lab
    with host_and_paused_disk(lab, folder, "passed") as (host, hung, disk):
        restart_with(host, hung)
        client = host.client("passed/sound")
        host.replace()
        host.replace()
        assert_serves(client)
        wait_until(lambda: "passed/hung" in lab.varve("status").stdout, "the new volume to need attention")
        disk.resume()
        assert_serves(host.client("passed/hung"))
        lab.wait("passed", "protected")


def test_a_successor_that_would_add_it_is_refused(shared_lab, folder):
    with host_and_paused_disk(shared_lab, folder, "joining") as (host, hung, _):
        said = run(*host.command, hung, "--replace", expect=1, timeout=120, **host.options).stderr
        assert "does not answer" in said and "joining/hung" in said
        assert_serves(host.client("joining/sound"))


def test_a_fill_whose_write_hangs_refuses_a_replacement_and_goes_on_later(make_lab, folder):
    lab = make_lab(set="node.upload_cache=0")
    content, disk = os.urandom(32 * MiB), folder / "disk"
    for group in ("filled", "sound"):
        lab.create_group(group)
    lab.primary("filled/v").write_bytes(content)
    assert lab.protect("filled/v").stop() == 0
    disk.mkdir()
    run("mkfs.ext4", "-q", "-b", "4096", folder / "disk.raw", "64M")
    run("mount", "-o", "loop", folder / "disk.raw", disk)
    with ExitStack() as stack:
        stack.callback(run, "umount", "--lazy", disk)
        host = stack.enter_context(lab.protect("sound/v", size=MiB))
        client = host.client("sound/v")
        lab.wait("filled", "shipped")
        lab.set_store(bandwidth="2MB/s")
        host.replace(*host.command, f"filled/v={disk}/v.img", "--from", "filled@latest", "--fill")
        host.client("filled/v").shutdown()
        with ExitStack() as frozen:
            run("fsfreeze", "--freeze", disk)
            frozen.callback(run, "fsfreeze", "--unfreeze", disk)
            lab.set_store(bandwidth="400MB/s")
            threads = Path(f"/proc/{host.pid}/task")
            wait_until(lambda: any(") D " in each.read_text() for each in threads.glob("*/stat")), "a write")
            refusal = run(*host.command, "--replace", expect=1, **host.options).stderr
            assert "filled/v hangs" in refusal
            assert "did not stop" not in host.log.read_text(), "the other volume was paused"
            assert_serves(client)
        lab.wait("filled", "filled")
        assert host.client("filled/v").pread(len(content), 0) == content
