"""A splitter is stopped cleanly, as for a reboot. One sector that it wrote lately has become unreadable. At
its start it reads a sample of such pages, to see whether another program wrote the primary. That one read
fails, so it leaves the whole volume out, at every start, and the application has no disk. `rollback` needs
the splitter, and `status` says to start it, though it runs. Right: the volume is served, and only reads of
that sector fail. Needs root, nbdfuse and a loop device. CONTROL=1 leaves the sector sound.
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
    with Lab("--store-latency", "1ms-5ms") as lab, worn_disk(lab, bytearray(os.urandom(32 * MiB))) as (
        device,
        spoil,
    ):
        lab.varve("group", "create", "g")
        volumes = f"g/data={device}", f"g/wal={lab.primary('wal', bytes(MiB))}"
        splitter = lab.protect("h", *volumes)
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/data", 20 * MiB, os.urandom(4096))
        served = []
        for _ in range(2):
            splitter.terminate()
            splitter.wait()
            spoil(20 * MiB)
            splitter = lab.protect("h", *volumes)
            time.sleep(12)
            served.append(is_served(lab, "g/data"))
        say([line for line in lab.log("h").splitlines() if "error" in line])
        say([(entry["fact"], entry["remedy"]) for entry in lab.show("g")["attention"]])
        say("rollback:", lab.varve("rollback", "g@latest", check=False).stderr.strip())
        return not all(served), f"the volume was served after each of two starts: {served}"
