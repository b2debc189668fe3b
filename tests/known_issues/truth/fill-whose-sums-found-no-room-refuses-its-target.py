"""A fill's --state has no room for its checksums, and gets none before the fill is stopped. It is run again
on an exact copy of its target, which it refuses.

Right: a copy that shows what the application wrote passes. CONTROL=1 makes room before the stop.
"""

import os
import time

from case_lab import Lab, MiB, main, say, sh

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        right = bytearray(os.urandom(64 * MiB))
        lab.protect("h", f"g/v={lab.primary('old', bytes(right))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "b")
        lab.varve("wait", "g", "--shipped")
        path, disk = lab.primary("new", b""), lab.dir / "small"
        disk.mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=4m", "none", disk)
        try:

            def fill(*more):
                return lab.spawn(
                    "serve",
                    "g@b",
                    "--listen",
                    f"unix:{lab.dir}/f.sock",
                    "--state",
                    disk / "fill",
                    "--fill",
                    f"v={path}",
                    *more,
                    log="f",
                )

            def write(at, length):
                right[at : at + length] = content = os.urandom(length)
                lab.write("f", "g/v", at, content)

            server = fill("--yes")
            assert lab.listens("f", server), lab.log("f")
            while "filled:" not in lab.log("f"):
                time.sleep(0.1)
            write(MiB + 65536, 65536)
            room = os.statvfs(disk)
            (disk / "other").write_bytes(bytes(room.f_bavail * room.f_bsize - 32768))
            write(32 * MiB, 12 * MiB)
            say("no room for sums:", "only later writes" in lab.log("f"))
            if CONTROL:
                (disk / "other").unlink()
            time.sleep(1.5)
            write(50 * MiB, 4096)
            server.terminate()
            server.wait()
            (disk / "other").unlink(missing_ok=True)
            assert path.read_bytes() == right
            sh("cp", path, lab.dir / "copy")
            os.rename(lab.dir / "copy", path)
            server = fill()
            if lab.listens("f", server):
                server.terminate()
                server.wait()
                return 0, "the copy was taken"
            return 1, f"an exact copy was refused: {lab.log('f')[-250:]}"
        finally:
            sh("umount", "-l", disk)
