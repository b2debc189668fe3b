"""The nodes' clocks were ten minutes fast, and are corrected, so the log's time stands still. One host of a
`gap` group then dies, and the other goes on writing. Silence is measured in the log's time, so nobody sees
it: from the store, `latest` exits 0 without the other host's shipped writes and with no warning; `group show`
lists no gap; and `varve give-up`, which the cluster's own warning advises, is refused with "no group waits
for a splitter".

Right: a warning, an open gap, and a give-up that releases those writes, as with CONTROL=1, which leaves the
clocks alone.
"""

import json
import os
import pathlib
import struct
import tempfile
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        step = lab.dir / "step"
        step.write_bytes(struct.pack("q", 600))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "2s")
        lab.lab("credentials", "db1")
        splitter = lab.protect("db1", f"g/v={lab.primary('v', bytes(MiB))}", config="db1.toml")
        lab.protect("other", f"g/w={lab.primary('w', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        if not os.environ.get("CONTROL"):
            overwrite(step, struct.pack("q", 0))
        time.sleep(6)
        lab.varve("wait", "g", "--shipped")
        splitter.kill()
        splitter.wait()
        time.sleep(2)
        lab.write("other", "g/w", 0, b"saved".ljust(4096))
        time.sleep(35)
        shown = lab.show("g")
        say(
            "state",
            shown["state"],
            "; backlog",
            shown.get("backlog_bytes"),
            "; lag",
            shown["lag_seconds"],
            "; gaps",
            shown["gaps"],
        )
        wrong = ["no gap is listed"] * (not shown["gaps"])

        def latest(*store):
            done = lab.varve(
                "restore", "g@latest", "--json", "--to", out := tempfile.mkdtemp(dir=lab.dir), *store
            )
            has, warnings = (
                pathlib.Path(out, "w.img").read_bytes().startswith(b"saved"),
                json.loads(done.stdout)["warnings"],
            )
            say("latest", *store[:1], "has the write:", has, "; warnings:", str(warnings)[-150:])
            return has, warnings

        latest()
        wrong += ["the store's latest lacks a write, in silence"] * (
            latest("--from-store", lab.kit) == (False, [])
        )
        done = lab.varve("give-up", "db1", "--yes", check=False)
        say("give-up: exit", done.returncode, done.stderr.strip()[-120:])
        wrong += ["give-up is refused"] * (done.returncode != 0 or not latest()[0])
        return wrong, f"wrong: {wrong}"
