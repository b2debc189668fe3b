"""Four nodes in two racks. Rack b is off for a few seconds, so every group gets both copies in rack a. When b
is back they stay there for good, and `status` and `doctor` show nothing. Losing rack a then loses saved
writes, which naming the racks was meant to prevent.

Right: "a group's copies go to different" failure domains again, or `status` says that they do not. CONTROL=1
leaves rack b on.
"""

import json
import os
import random
import threading
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab(nodes=4) as lab:
        racks = dict(zip(sorted(lab.nodes), "aabb"))
        lab.kill(*lab.nodes)
        for node, rack in racks.items():
            config = lab.home / "config" / f"{node}.toml"
            config.write_text(config.read_text().replace("[node]\n", f'[node]\nzone = "{rack}"\n'))
        lab.start(*lab.nodes)
        time.sleep(3)
        groups = [f"g{number}" for number in range(6)]
        for group in groups:
            lab.varve("group", "create", group)
        lab.protect("h", *(f"{group}/v={lab.primary(group, bytes(MiB))}" for group in groups))
        for group in groups:
            lab.varve("wait", group, "--protected")
        over = threading.Event()

        def work():
            handles = [lab.connect("h", f"{group}/v") for group in groups]
            while not over.wait(0.05):
                for handle in handles:
                    handle.pwrite(os.urandom(4096), random.randrange(256) * 4096)

        writer = threading.Thread(target=work, daemon=True)
        writer.start()

        def look():
            status = json.loads(lab.varve("status", "--json").stdout)
            return [
                g["name"] for g in status["groups"] if len({racks[n] for n in g["journal_nodes"]}) == 1
            ], status["warnings"]

        assert not look()[0], "the copies were in one rack from the start"
        if not os.environ.get("CONTROL"):
            lab.kill("node3", "node4")
            time.sleep(5)
            lab.start("node3", "node4")
        for _ in range(12):
            time.sleep(10)
            crowded, warnings = look()
            if not crowded:
                break
        over.set()
        writer.join(10)
        return (
            crowded and not warnings,
            f"two minutes after rack b came back, in one rack: {crowded} of 6 groups; attention: {warnings}",
        )
