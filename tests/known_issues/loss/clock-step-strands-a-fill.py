"""The nodes' clocks are 10 minutes fast. An application is started on `serve g@latest --fill`, and flushes
writes. The time service corrects the clocks, and then the fill is killed. The manual says to run it again
with the time that it printed. That time is now refused for good, since the clocks stepped back over it, and
no other name gives the same moment. So the device stays half filled, with the application's flushed writes on
it, and cannot be finished. The same time is all that an interrupted `restore`, or an encryption alarm, gives.

Right: the fill goes on, and ends as the moment with the flushed writes. CONTROL=1 leaves the clocks alone.
"""

import os
import re
import struct
import time

from case_lab import BIN, Lab, MiB, differing, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        step = lab.dir / "step"
        step.write_bytes(struct.pack("q", 0 if os.environ.get("CONTROL") else 600))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g")
        content, mine, target = os.urandom(32 * MiB), os.urandom(MiB), lab.dir / "target"
        lost = lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lost.kill()
        lab.lab("store", "--store-bandwidth", "500KB/s")

        def fill(point, name):
            return lab.spawn(
                "serve",
                f"g@{point}",
                "--listen",
                f"unix:{lab.dir}/{name}.sock",
                "--state",
                lab.dir / "state",
                "--fill",
                f"v={target}",
                "--yes",
                log=name,
            )

        first = fill("latest", "first")
        assert lab.listens("first", first), lab.log("first")
        lab.write("first", "g/v", 0, mine)
        printed = re.search(r"as of (\d{4}\S+Z)", lab.log("first"))[1]
        overwrite(step, struct.pack("q", 0))
        time.sleep(6)
        lab.show("g")
        assert "filled" not in lab.log("first")
        first.kill()
        first.wait()
        lab.lab("store", "--store-bandwidth", "400MB/s")
        say(
            "a bookmark of that time:",
            lab.varve("bookmark", "create", "g", "same", "--at", printed, check=False).stderr.strip()[:160],
        )
        for n, point in enumerate((printed, "latest", "same")):
            again = fill(point, f"again{n}")
            while again.poll() is None and "filled" not in lab.log(f"again{n}"):
                time.sleep(0.2)
            say(f"g@{point}: exit {again.poll()}:", lab.log(f"again{n}").strip().splitlines()[-1][:260])
            if again.poll() is None:
                again.terminate()
                again.wait()
                break
        wrong = differing(target.read_bytes(), mine + content[MiB:])
        return wrong, f"{wrong} blocks of the target are not the moment with the flushed writes"
