"""The store is dead. `restore`, `diff`, `rollback`, `check` and `gc` exit with 3 within 90 s, but `varve
verify` prints "verifying: 0 B" for as long as the outage lasts, and never says why. Right: exit 3, "the
cluster or the store cannot be reached". CONTROL=1 leaves the store running.
"""

import os
import subprocess

from case_lab import Lab, MiB, main


PATIENCE = float(os.environ.get("PATIENCE", 170))


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        if not os.environ.get("CONTROL"):
            lab.kill("store")
        verify = lab.spawn("verify", "g", log="verify")
        try:
            return 0, f"verify exited {verify.wait(PATIENCE)}"
        except subprocess.TimeoutExpired:
            return (
                1,
                (
                    f"verify still runs after {PATIENCE:.0f} s; all that it has said:"
                    f" {set(lab.log('verify').splitlines())}"
                ),
            )
