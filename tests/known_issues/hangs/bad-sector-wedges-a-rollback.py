"""One sector of a primary cannot be read, in a range that was written after the bookmark. `rollback` begins,
and reads each range before it overwrites it, only to save a write. That read fails, so the rollback tries
again for ever, and no volume of the group is served. History has the right bytes, and writing them would mend
the sector. `status` says that it "goes on by itself". Right: what cannot be read is overwritten, and the
rollback ends. Needs root, nbdfuse and a loop device. CONTROL=1 leaves the sector sound.
"""

import contextlib
import os
import socket
import struct
import subprocess
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say


@contextlib.contextmanager
def worn_disk(lab, content):
    """Gives a block device, and a function that spoils one of its sectors: reads of it fail until it is
    written, as on a real disk.
    """
    bad, file, listener = set(), lab.dir / "disk", socket.socket(socket.AF_UNIX)
    listener.bind(f"{file}.sock")
    listener.listen()
    file.touch()

    def serve():
        link = listener.accept()[0].makefile("rwb")
        link.write(b"NBDMAGIC" + struct.pack(">QQI124x", 0x420281861253, len(content), 5))
        link.flush()
        while len(head := link.read(28)) == 28:
            kind, cookie, at, size = struct.unpack(">6xHQQI", head)
            hit = {sector for sector in bad if at <= sector < at + size}
            if kind == 1:
                content[at : at + size] = link.read(size)
                bad.difference_update(hit)
            fails = kind == 0 and bool(hit)
            link.write(
                struct.pack(">IIQ", 0x67446698, 5 * fails, cookie)
                + (content[at : at + size] if kind == 0 and not fails else b"")
            )
            link.flush()

    def spoil(at):
        if not os.environ.get("CONTROL"):
            bad.add(at)
        for path in file, device:  # Only these two leave the cache.
            descriptor = os.open(path, os.O_RDONLY)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            os.close(descriptor)

    threading.Thread(target=serve, daemon=True).start()
    fuse = subprocess.Popen(
        ["nbdfuse", "-C", "1", "-P", f"{file}.ready", file, "--unix", f"{file}.sock"],
        stderr=subprocess.DEVNULL,
    )
    while not os.path.exists(f"{file}.ready"):
        assert fuse.poll() is None
        time.sleep(0.05)
    device = subprocess.check_output(
        ["losetup", "--find", "--show", "--direct-io=on", file], text=True
    ).strip()
    try:
        yield device, spoil
    finally:
        for child in lab.children:
            child.kill()
            child.wait()
        subprocess.run(["losetup", "--detach", device])
        subprocess.run(["umount", "--lazy", file])
        time.sleep(0.5)
        fuse.kill()
        fuse.wait()


def is_served(lab, export):
    try:
        lab.connect("h", export).shutdown()
    except nbd.Error:
        return False
    return True


@main
def scenario():
    good = os.urandom(32 * MiB)
    with Lab("--store-latency", "1ms-5ms") as lab, worn_disk(lab, content := bytearray(good)) as (
        device,
        spoil,
    ):
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/data={device}", f"g/wal={lab.primary('wal', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lab.write("h", "g/data", 8 * MiB, os.urandom(8 * MiB))
        time.sleep(11)
        spoil(12 * MiB + 7 * 4096)
        done = lab.varve("rollback", "g@good", check=False)
        say(f"rollback: exit {done.returncode}: {done.stderr.strip()}")
        ended = lab.varve("wait", "g", "--protected", "--timeout", "45s", check=False).returncode == 0
        shown, served = lab.show("g"), [is_served(lab, f"g/{name}") for name in ("data", "wal")]
        say([entry["remedy"] for entry in shown["attention"]])
        say(lab.log("h").splitlines()[-1])
        return (
            not (ended and all(served) and content == good),
            f"state: {shown['state']}; served: {served}; the disk is as at the bookmark: {content == good}",
        )
