"""A sparse volume of 17 TiB, far below the limit of 1 PiB, holds 4 KiB of data. Scratch is in its default
place, on ext4. `drill`, `bisect`, `mount` and `serve --writable` all fail with "File too large" before
anything is written: each makes one scratch file as long as the volume. With CONTROL=1 the volume has 15 TiB.

Right: they work; the manual asks only for free room in scratch. Needs root, for a tmpfs, and $TMPDIR on ext4.
"""

import os
import subprocess

from case_lab import Lab, main, say, sh


@main
def scenario():
    size = (15 if os.environ.get("CONTROL") else 17) << 40
    with Lab("--store-latency", "1ms-5ms") as lab:
        assert subprocess.check_output(["stat", "-fc", "%T", lab.dir], text=True).startswith(
            "ext"
        ), "TMPDIR is not on ext4"
        disk = lab.dir / "disk"
        disk.mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=16M", "tmpfs", disk)
        try:
            sh("truncate", "-s", size, disk / "v")
            lab.varve("group", "create", "g")
            lab.protect("h", f"g/v={disk}/v")
            lab.varve("wait", "g", "--protected")
            lab.write("h", "g/v", 0, b"x" * 4096)
            lab.varve("wait", "g", "--shipped")
            drill = lab.varve("drill", "g", "--", "true", check=False)
            say("drill:", drill.returncode, drill.stderr.strip()[-200:])
            server = lab.spawn(
                "serve", "g@latest", "--writable", "--listen", f"unix:{lab.dir}/past.sock", log="past"
            )
            serves = lab.listens("past", server) and lab.connect("past", "g/v").pread(4096, 0) == b"x" * 4096
            say("serve --writable:", lab.log("past").strip()[-200:])
        finally:
            sh("umount", "-l", disk)
        return (
            drill.returncode != 0 or not serves,
            f"at {size >> 40} TiB, drill exited with {drill.returncode}; serve --writable serves: {serves}",
        )
