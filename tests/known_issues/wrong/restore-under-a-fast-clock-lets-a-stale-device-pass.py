"""A device is restored while its host's clock is an hour fast, and is protected. The volume goes on with
another disk. A splitter with an empty state directory is then started on the old device, which passes for
just restored, and becomes `latest`.

Right: it is refused as stale. CONTROL=1 leaves the clock right.
"""

import os
import subprocess
from unittest import mock

from case_lab import Lab, MiB, differing, main

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")

        def run(host, disk, at):
            splitter = lab.protect(host, f"g/v={disk}")
            lab.varve("wait", "g", "--protected")
            for i in range(200):
                lab.write(host, "g/v", at + 4096 * i, os.urandom(4096))
            splitter.terminate()
            splitter.wait()

        run("h0", lab.primary("first", os.urandom(8 * MiB)), 0)
        device = subprocess.check_output(
            ["losetup", "-f", "--show", lab.primary("old", bytes(8 * MiB))], text=True
        ).strip()
        try:
            lab.set_clock("restore", 0 if CONTROL else 3600)
            with mock.patch.dict(os.environ, lab.clock_env("restore")):
                lab.varve("restore", "g@latest", "--onto", f"v={device}", "--yes")
            run("h1", device, MiB)
            lab.varve("restore", "g@latest", "--to", lab.dir / "new")
            new = lab.dir / "new/v.img"
            run("h2", new, 4 * MiB)
            splitter = lab.protect("h3", f"g/v={device}", wait=False)
            if not lab.listens("h3", splitter):
                assert "looks stale" in lab.log("h3"), lab.log("h3")
                return 0, "it was refused"
            lab.varve("wait", "g", "--protected")
            lacking = differing(lab.restore("g@latest")[1]["v"], new.read_bytes())
            return 1, f"the stale device was taken, and latest lacks {lacking} flushed pages"
        finally:
            for child in lab.children:
                child.kill()
                child.wait()
            subprocess.run(["losetup", "-d", device])
