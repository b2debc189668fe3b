"""A group has as many copies as the cluster has nodes: `--copies 3` on three, or `--copies 5` on five.
Everything is shipped, and no host writes. `node drain` and `node remove` are accepted, and never end: the
group keeps its copy on the draining node. After --timeout, 30 minutes by default, they exit with 3 and say
that the node "still holds writes that are not shipped", which is untrue. With CONTROL=1 the group has two
copies.

Right: the drain ends, or is refused at once with the reason.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g", "--copies", 2 if os.environ.get("CONTROL") else 3)
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        node, timed_out = lab.show("g")["leader"], 0
        for verb in ("drain", "remove"):
            began = time.monotonic()
            done = lab.varve("node", verb, node, "--timeout", "45s", check=False)
            shown = lab.show("g")
            say(
                f"node {verb}: exit {done.returncode} after {time.monotonic() - began:.0f} s:",
                (done.stdout or done.stderr).strip().splitlines()[-1],
                {key: shown.get(key) for key in ("state", "backlog_bytes")},
            )
            timed_out += done.returncode == 3
        return timed_out, f"{timed_out} of 2 commands ran into their timeout"
