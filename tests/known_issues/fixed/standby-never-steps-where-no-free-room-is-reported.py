"""A standby whose disk is on a file system that reports no size never takes a step after its first copy.

Here the disk is a remote NBD export, attached with nbdfuse and given with `--onto`. That has no fallocate(),
and statfs() gives 0 blocks in all. Each step only overwrites bytes of the file, yet fails with "has no room
for the step". No option lifts that, so the disk stays at its first moment for good.

Right: the standby follows. A file system that reports no size at all is not full. CONTROL=1 gives the file
itself.
"""

import os
import subprocess
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        lab.protect("a", f"g/data={lab.primary('data', os.urandom(4 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        disk = lab.primary("remote", bytes(4 * MiB))
        if not os.environ.get("CONTROL"):
            (folder := lab.dir / "fuse").mkdir()
            server = ("[", "qemu-nbd", "--format=raw", disk, "]")
            disk, ready = folder / "disk", lab.dir / "ready"
            lab.children.append(subprocess.Popen(["nbdfuse", "-P", ready, disk, *server]))
            while not ready.exists():
                assert lab.children[-1].poll() is None
                time.sleep(0.1)
        try:
            standby = ("standby", "g", "--to", lab.dir / "standby", "--from-store", lab.kit, "--once")
            lab.varve(*standby, "--onto", f"g/data={disk}")
            lab.write("a", "g/data", 0, b"later")
            lab.varve("wait", "g", "--shipped")
            done = lab.varve(*standby, check=False)
            say(done.stderr)
            has_it = disk.read_bytes().startswith(b"later")
        finally:
            subprocess.run(["umount", "--lazy", lab.dir / "fuse"], capture_output=True)
        return not has_it, f"the step exited with {done.returncode}; the disk has the write: {has_it}"
