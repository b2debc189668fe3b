"""A volume is filled, handed over, protected, grown with `volume resize`, and written. Later, while its
splitter is stopped, the same `serve --fill` command runs again, as from a unit that was left enabled. It asks
nothing, needs no --yes, cuts the file back to its old size, and says "filled". The flushed writes in the
added room are gone from the primary, and from `latest` once the splitter has started.

Right: it refuses, or leaves the file as it is. CONTROL=1 does not run it again.
"""

import os
import time

from case_lab import Lab, MiB, differing, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:

        def stop(process):
            process.terminate()
            process.wait()

        def fill(log):
            process = lab.spawn(
                "serve",
                "g@b",
                "--listen",
                f"unix:{lab.dir}/fill.sock",
                "--fill",
                f"v={disk}",
                "--state",
                lab.dir / "fill",
                log=log,
            )
            while "filled" not in lab.log(log) and process.poll() is None:
                time.sleep(0.1)
            stop(process)
            say(f"{log}: exit {process.returncode}:", lab.log(log).strip().splitlines()[-1])

        lab.varve("group", "create", "g")
        lost = lab.protect("lost", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "b")
        stop(lost)
        disk = lab.dir / "new.img"
        fill("first")
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("volume", "resize", "g/v", "2MiB")
        lab.write("h", "g/v", MiB, os.urandom(MiB))
        stop(splitter)
        right = disk.read_bytes()
        if not os.environ.get("CONTROL"):
            fill("again")
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        wrong = differing(lab.restore("g@latest")[1]["v"], right)
        return (
            wrong,
            f"the primary has {disk.stat().st_size} of {len(right)} bytes, and latest lacks {wrong} blocks",
        )
