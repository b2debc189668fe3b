"""A splitter's death leaves no write in part, and its finisher is no other program. It needs root."""

import os
import random
import resource
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import MiB, wait_until

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="mounts need root")
SIZE, PAGE = 16 * MiB, 4096

# Has the file open under the finisher's name, for longer than any other program may.
LINGER = """
import sys, time
with open("/proc/self/comm", "w") as name:
    name.write("varve-finisher")
with open(sys.argv[1], "r+b"):
    print(flush=True)
    time.sleep(3)
"""


@pytest.fixture
def cleanup(folder):
    with ExitStack() as stack:
        yield stack


def primary_on(kind, cleanup, folder):
    """A file has a hole in every other block. ramfs is not known to be local, and cannot make zeros."""
    path = folder / "v.img"
    if kind != "file":
        command = ("unshare", "--mount", "sh", "-c", f"mount -t {kind} none {folder} && echo && exec cat")
        holder = cleanup.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        assert holder.stdout.readline()
        path = Path(f"/proc/{holder.pid}/root{path}")
    with path.open("wb") as file:
        file.truncate(SIZE)
        for offset in range(0, SIZE, 2 * PAGE):
            os.pwrite(file.fileno(), b"\1" * PAGE, offset)
        os.fsync(file.fileno())
    return path


def protect_on(lab, cleanup, path):
    group = f"g{random.getrandbits(32)}"
    lab.create_group(group)
    lab.primary(f"{group}/v").symlink_to(path)
    return group, cleanup.enter_context(lab.protect(f"{group}/v"))


def latest(lab, group):
    lab.wait(group, "protected")
    return (lab.restore(f"{group}@latest") / "v.img").read_bytes()


def kill_in_the_midst(host, client, path, value):
    """With a value of 0 it zeroes the volume. It does not wait for the finisher."""
    before = path.stat().st_mtime_ns
    if value == 0:
        client.aio_zero(SIZE, 0)
    else:
        client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * SIZE), 0)
    while path.stat().st_mtime_ns == before and client.aio_in_flight():
        client.poll(0)
    time.sleep(0.001)
    host.process.kill()
    host.process.wait()


@pytest.mark.parametrize(
    "kind, zeroes", [("file", False), ("tmpfs", False), ("ramfs", False), ("ramfs", True)]
)
def test_a_kill_leaves_no_write_in_part(shared_lab, cleanup, folder, kind, zeroes):
    path = primary_on(kind, cleanup, folder)
    group, host = protect_on(shared_lab, cleanup, path)
    for turn in range(2, 5):
        client = host.client(f"{group}/v")
        if zeroes:
            client.pwrite(bytes([turn]) * SIZE, 0)
            time.sleep(0.02)  # A file's time is coarse.
        before, value = path.read_bytes(), 0 if zeroes else turn
        for finisher in host.finishers():
            os.kill(finisher, signal.SIGTERM)  # As a service manager does.
        kill_in_the_midst(host, client, path, value)
        host.start()
        restored = latest(shared_lab, group)
        is_whole = restored in (before, bytes([value]) * SIZE)
        assert is_whole, f"`latest` has {restored.count(value)} of the write's {SIZE} bytes"
        assert restored == path.read_bytes()
    assert not shared_lab.group(group)["gaps"]


def test_a_start_waits_for_a_finisher(shared_lab, cleanup, folder):
    path = primary_on("file", cleanup, folder)
    with subprocess.Popen((sys.executable, "-c", LINGER, path), stdout=subprocess.PIPE) as finisher:
        finisher.stdout.readline()
        protect_on(shared_lab, cleanup, path)


@pytest.mark.parametrize("kind", ["tmpfs", "ramfs"])
def test_writes_go_on_when_the_finisher_is_killed_and_get_another(shared_lab, cleanup, folder, kind):
    path = primary_on(kind, cleanup, folder)
    group, host = protect_on(shared_lab, cleanup, path)
    client = host.client(f"{group}/v")
    (first,) = wait_until(host.finishers, "the finisher")
    os.kill(first, signal.SIGKILL)

    def has_another():
        data = os.urandom(MiB)
        client.pwrite(data, 77)
        assert path.read_bytes()[77 : 77 + MiB] == data
        return set(host.finishers()) - {first}

    wait_until(has_another, "another finisher")
    assert has_another()
    assert latest(shared_lab, group) == path.read_bytes()
    assert not shared_lab.group(group)["gaps"]


def test_the_finishers_error_is_the_writes(shared_lab, cleanup, folder):
    """It cannot write past its limit, and the splitter could."""
    path = primary_on("ramfs", cleanup, folder)
    group, host = protect_on(shared_lab, cleanup, path)
    (finisher,) = wait_until(host.finishers, "the finisher")
    resource.prlimit(finisher, resource.RLIMIT_FSIZE, (MiB, MiB))
    with pytest.raises(nbd.Error):
        host.client(f"{group}/v").pwrite(b"x" * 2 * PAGE, 2 * MiB)
