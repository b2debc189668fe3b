"""Two limits together: groups of 1,024 volumes, and journals of 64 MiB. The store is down until the journals
are full, and meanwhile the nodes are restarted one at a time, again and again. Each epoch that opens puts a
snapshot of its group into the journals' emergency room, and only shipping frees it. Once that room is used up
no epoch can open, so there is no leader, so nothing ships: when the store is back, the groups stay stopped
for good, with saved writes that cannot be restored. With CONTROL=1 the store is down as long, and no node is
restarted.

Right: the groups ship and go on once the store is back. Needs a limit of 16,000 open files.
"""

import json
import os
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say

GROUPS = ["a", "b", "c"]


@main
def scenario():
    lab = Lab("--store-latency", "5ms-30ms", "--store-list-delay", "1s", "--set", "node.effort=1")
    lab.options[lab.options.index("--journal-size") + 1] = "64MiB"
    with lab:
        volumes = []
        for group in GROUPS:
            lab.varve("group", "create", group)
            for i in range(1024):
                with open(lab.dir / f"{group}{i}.img", "wb") as file:
                    file.truncate(2 * MiB)
                volumes.append(f"{group}/{i:064d}={file.name}")
        lab.protect("h", *volumes)
        for group in GROUPS:
            while len(lab.show(group)["volumes"]) < 1024:
                time.sleep(0.5)
            lab.varve("wait", group, "--protected", "--shipped")

        def fullness():
            nodes = json.loads(lab.varve("node", "list", "--json").stdout)
            return [round(100 * (node.get("journal_used_bytes") or 0) / (64 * MiB), 1) for node in nodes]

        lab.lab("store", "--store-errors", "1")
        lab.children.append(
            subprocess.Popen(
                [
                    BIN / "varve-lab",
                    "load",
                    "--data",
                    "random",
                    "--sizes",
                    "128KiB",
                    "--depth",
                    "4",
                    "--duration",
                    "8m",
                    "--patience",
                    "8m",
                    "--threads",
                    "1",
                    *[f"nbd+unix:///{group}/{0:064d}?socket={lab.dir}/h.sock" for group in GROUPS],
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        time.sleep(15)
        say("journals, in %:", fullness())
        restarts, deadline = 0, time.monotonic() + (120 if os.environ.get("CONTROL") else 300)
        while time.monotonic() < deadline and sorted(fullness())[0] < 112:
            if not os.environ.get("CONTROL"):
                node = lab.nodes[restarts % 3]
                lab.kill(node)
                time.sleep(0.3)
                lab.start(node)
                restarts += 1
            time.sleep(0.7)
        say(f"after {restarts} restarts:", fullness())
        lab.children[-1].kill()
        lab.lab("store", "--store-errors", "0")
        stuck = [
            group
            for group in GROUPS
            if lab.varve("wait", group, "--shipped", "--timeout", "30s", check=False).returncode
        ]
        say("with the store back:", fullness(), {group: lab.show(group)["state"] for group in GROUPS})
        if stuck:
            say(
                "restore:",
                lab.varve(
                    "restore", f"{stuck[0]}@latest", "--to", lab.dir / "out", check=False
                ).stderr.strip()[-150:],
            )
        return (
            len(stuck),
            (
                f"{len(stuck)} of 3 groups do not ship although the store is back, after {restarts} restarts"
                " of single nodes"
            ),
        )
