"""While a group has no leader, the console's list of hosts says that a running host was last heard when it
started. This case covers only that detail, through `varve host list`, which gives the same report.

Right: the time is unknown, or no earlier than one that was shown before.
"""

import json
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab() as lab:

        def last_heard():
            hosts = json.loads(lab.varve("host", "list", "--json").stdout)
            return next(host["last_heard"] for host in hosts if host["volumes"])

        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", *lab.nodes[1:])
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        time.sleep(10)
        before = last_heard()
        lab.kill(*lab.nodes[1:])
        time.sleep(5)
        after = last_heard()
        return (
            after is not None and after < before,
            f"last heard at {before}, and without a leader at {after}",
        )
