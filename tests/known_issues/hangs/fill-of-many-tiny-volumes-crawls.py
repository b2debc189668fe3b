"""A group of 700 volumes of 4 KiB is filled onto new disks. That is under 3 MiB, yet it takes minutes.

Right: it ends within 30 s. CONTROL=1 has the same bytes in 20 volumes.
"""

import os
import time

from case_lab import Lab, main


@main
def scenario():
    count = 20 if os.environ.get("CONTROL") else 700
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        old = lab.protect(
            "old", *(f"g/v{n}={lab.primary(n, os.urandom(700 // count * 4096))}" for n in range(count))
        )
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "4m")
        old.terminate()
        old.wait()
        began = time.monotonic()
        lab.protect(
            "new",
            "--from",
            "g@latest",
            "--fill",
            *(f"g/v{n}={lab.dir}/new{n}" for n in range(count)),
            wait=False,
        )
        while (filled := lab.log("new").count("is filled")) < count and time.monotonic() < began + 30:
            time.sleep(0.5)
        assert filled, lab.log("new")[-2000:]
        return (
            filled < count,
            f"{filled} of {count} volumes are filled after {time.monotonic() - began:.0f} s",
        )
