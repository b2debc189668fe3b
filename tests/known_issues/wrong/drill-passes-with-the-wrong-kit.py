"""`drill --from-store KIT` "also proves the recovery kit". The kit here is that of an earlier cluster and
bucket, which had a group of the same name. The drill reads that group, passes, and this cluster records the
pass for its own group, which the kit cannot restore.

Right: the drill fails, or this cluster records no pass. With CONTROL=1 the earlier cluster's group has
another name.
"""

import json
import os

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", nodes=2) as earlier, Lab(
        "--store-latency", "1ms-5ms", nodes=2
    ) as lab:
        for each in earlier, lab:
            group = "other" if os.environ.get("CONTROL") and each is earlier else "g"
            each.varve("group", "create", group)
            each.protect("h", f"{group}/v={each.primary('v', os.urandom(MiB))}")
            each.varve("wait", group, "--protected", "--shipped")
        earlier.kill(*earlier.nodes)
        drill = lab.varve("drill", "g", "--from-store", earlier.kit, "--", "true", check=False)
        recorded = json.loads(lab.varve("status", "--json", check=False).stdout)["drills"].get("g", {})
        say("drill: exit", drill.returncode, drill.stdout.strip(), repr(drill.stderr))
        return recorded.get("passed"), f"this cluster's status: {recorded}"
