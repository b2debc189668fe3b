"""The nodes' clocks were ten minutes fast, and are corrected, so the log's time stands still for ten minutes.
Meanwhile a splitter is stopped, another program changes its primary (as fsck does), a bookmark is pinned, and
the splitter starts again. It finds the change, but the gap begins only at that start. So the bookmark
restores with exit 0 and no warning, without the change.

Right: the gap begins at the stop, and the bookmark is refused with 4 (hosts.md), as with CONTROL=1, which
leaves the clocks alone.
"""

import json
import os
import pathlib
import struct
import tempfile
import time

from case_lab import BIN, Lab, MiB, differing, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        step = lab.dir / "step"
        step.write_bytes(struct.pack("q", 600))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        splitter = lab.protect("h", f"g/v={disk}")
        lab.protect("other", f"g/w={lab.primary('w', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        if not os.environ.get("CONTROL"):
            overwrite(step, struct.pack("q", 0))
        time.sleep(6)
        splitter.terminate()
        splitter.wait()
        time.sleep(2)
        overwrite(disk, os.urandom(MiB))
        time.sleep(2)
        lab.write("other", "g/w", 0, os.urandom(4096))
        say(lab.varve("bookmark", "create", "g", "mark", "--pin").stdout.strip())
        time.sleep(1)
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        gaps = lab.show("g")["gaps"]
        say("gaps:", gaps)
        assert gaps
        wrong = []
        for store in ([], ["--from-store", lab.kit]):
            done = lab.varve(
                "restore",
                "g@mark",
                "--json",
                "--to",
                out := tempfile.mkdtemp(dir=lab.dir),
                *store,
                check=False,
            )
            say("exit", done.returncode, json.loads(done.stdout).get("warnings"))
            if done.returncode == 0 and not json.loads(done.stdout)["warnings"]:
                wrong.append(differing(pathlib.Path(out, "v.img").read_bytes(), disk.read_bytes()))
        return (
            any(wrong),
            (
                f"{len(wrong)} of 2 restores of the bookmark exited 0 with no warning; blocks unlike the"
                f" primary at that moment: {wrong}"
            ),
        )
