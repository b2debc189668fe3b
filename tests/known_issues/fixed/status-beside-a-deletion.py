"""`status` runs while a healthy group is deleted, and says that the group has no leader.

Right: it shows the group as it was, or leaves it out. CONTROL=1 deletes nothing.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from case_lab import Lab, main


@main
def scenario():
    with Lab("--store-errors", "0") as lab, ThreadPoolExecutor() as pool:

        def leaderless():
            groups = json.loads(lab.varve("status", "--json", check=False).stdout)["groups"]
            return [group["name"] for group in groups if not group["leader"]]

        for name in (f"g{number}" for number in range(10)):
            lab.varve("group", "create", name)
            while leaderless():
                pass
            words = ["show", name] if os.environ.get("CONTROL") else ["delete", name, "--yes"]
            command = pool.submit(lab.varve, "group", *words)
            while not command.done():
                if name in leaderless():
                    command.result()
                    return True, f"status said that {name} has no leader"
            command.result()
        return False, "every group that status listed had a leader"
