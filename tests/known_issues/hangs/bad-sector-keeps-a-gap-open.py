"""One sector that a splitter wrote lately has become unreadable, and no client reads it. The splitter samples
such pages at each checkpoint, so every checkpoint now fails, while the group shows `protected`. The nodes are
then silent for a second or two, and a write elsewhere opens a gap. Closing it needs a checkpoint, so it never
closes, and no later write can be restored. `status` says that it closes once the splitter reaches the nodes.

Right: the gap closes by itself. Needs root, nbdfuse and a loop device. CONTROL=1 leaves the sector sound.
"""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import threading
import time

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


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab, worn_disk(lab, bytearray(os.urandom(32 * MiB))) as (
        device,
        spoil,
    ):
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        lab.protect("h", f"g/data={device}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/data", 20 * MiB, os.urandom(4096))
        time.sleep(11)
        spoil(20 * MiB)
        lab.signal(signal.SIGSTOP, *lab.nodes)
        lab.write("h", "g/data", 8 * MiB, os.urandom(4096))
        lab.signal(signal.SIGCONT, *lab.nodes)
        closed = lab.varve("wait", "g", "--protected", "--timeout", "60s", check=False).returncode == 0
        lab.write("h", "g/data", 9 * MiB, later := os.urandom(4096))
        kept = lab.restore("g@latest")[1]["data"][9 * MiB : 9 * MiB + 4096] == later
        shown = lab.show("g")
        assert shown["gaps"]
        say([entry["remedy"] for entry in shown["attention"]])
        say(lab.log("h").splitlines()[-2:])
        return (
            not closed,
            (
                f"the gap closed within 60 s: {closed}; state: {shown['state']}; `latest` has a later write:"
                f" {kept}"
            ),
        )
