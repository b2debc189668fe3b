"""The nodes' clocks run two hours ahead for a few seconds (a bad time server), and are put right. For the
next two hours the group's lag reads 0 s however long saved writes stay unshipped, and every restore by time
is refused, while `status` shows nothing that needs attention.

Right: the lag is the true age of the oldest unshipped write, or unknown; and `status` says so while the
present cannot be restored by time. With CONTROL=1 the clocks stay right.
"""

import json
import os
import struct
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab() as lab:
        step = lab.dir / "step"
        step.write_bytes(struct.pack("q", 0))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(4 * MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        overwrite(step, struct.pack("q", 0 if os.environ.get("CONTROL") else 7200))
        time.sleep(5)
        lab.write("h", "g/v", 0, os.urandom(4096))
        overwrite(step, struct.pack("q", 0))
        time.sleep(8)
        lab.varve("wait", "g", "--shipped")
        time.sleep(5)
        code, _ = lab.restore("g@-2s")
        status = json.loads(lab.varve("status", "--json").stdout)
        say(
            "the clocks are right again: state", status["groups"][0]["state"], "attention", status["warnings"]
        )
        silent = code != 0 and not status["attention"]

        lab.lab("store", "--store-errors", "1")
        lab.write("h", "g/v", MiB, os.urandom(MiB))
        time.sleep(60)
        shown = lab.show("g")
        say(
            "the store has been down for 60 s:",
            {key: shown[key] for key in ("state", "lag_seconds", "backlog_bytes", "shipped_until")},
        )
        too_low = shown["lag_seconds"] is not None and shown["lag_seconds"] < 45
        return too_low or silent, (
            f"a write unshipped for 60 s showed a lag of {shown['lag_seconds']} s; "
            f"a restore of 2 s ago exited {code} with attention {status['warnings']}"
        )
