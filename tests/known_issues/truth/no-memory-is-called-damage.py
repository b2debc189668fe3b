"""`diff` runs under a range of low memory limits, on a sound bucket. When the allocation that fails is zstd's
own, the command exits with 6, "stored data is damaged": "a compressed column does not expand". With CONTROL=1
the limits are a hundred times as high.

Right: it may fail for want of memory, but never with 6.
"""

import collections
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from case_lab import BIN, Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-3ms", "--store-errors", "0", "--store-list-delay", "1s") as lab:
        words = [os.urandom(4).hex().encode() for _ in range(3000)]
        content = bytearray(b" ".join(random.choices(words, k=MiB))[: 6 * MiB])
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("bookmark", "create", "g", "b")
        for at in range(0, len(content), 8192):
            content[at : at + 10] = os.urandom(10)
        lab.write("h", "g/v", 0, bytes(content))
        lab.varve("wait", "g", "--shipped")
        lab.varve("check", "--read-data")
        codes, deadline = collections.Counter(), time.monotonic() + (30 if os.environ.get("CONTROL") else 240)

        def run(_):
            while time.monotonic() < deadline and not codes[6]:
                limit = random.randrange(30 * MiB, 34 * MiB) * (100 if os.environ.get("CONTROL") else 1)
                done = subprocess.run(
                    [
                        "prlimit",
                        f"--data={limit}",
                        "--core=0",
                        BIN / "varve",
                        "--config",
                        lab.home / "admin.toml",
                        "diff",
                        "g@b",
                        "g@latest",
                    ],
                    capture_output=True,
                    text=True,
                    errors="replace",
                    timeout=120,
                )
                codes[done.returncode] += 1
                if done.returncode == 6:
                    say(
                        f"under {limit / MiB:.1f} MiB:",
                        [line for line in done.stderr.splitlines() if "varve:" in line],
                    )

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(run, range(2)))
        return codes[6], f"exit codes on a sound bucket: {dict(+codes)}"
