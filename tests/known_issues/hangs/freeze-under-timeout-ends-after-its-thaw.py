"""A `freeze` step makes itself a daemon, and the hook's time runs out. The step freezes after the thaw.

Right: nothing of the freeze runs after the thaw. CONTROL=1 keeps the step a child of the hook.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        steps, how = lab.dir / "steps", "--wait" if os.environ.get("CONTROL") else "--fork"
        freeze = f"setsid {how} sh -c 'sleep 6; echo frozen >> {steps}'; sleep 60"
        with open(lab.home / "host.toml", "a") as config:
            config.write(
                f'\n[hooks.g]\nfreeze = "{freeze}"\nthaw = "echo thawed >> {steps}"\ntimeout = "2s"\n'
            )
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        assert lab.varve("bookmark", "create", "g", "b", "--freeze", check=False).returncode
        time.sleep(8)
        order = steps.read_text().split()
        return order[-1] == "frozen", f"the application was {', then '.join(order)}"
