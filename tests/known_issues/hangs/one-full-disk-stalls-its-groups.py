"""One node of three has a disk with room for only one segment of its journal. The other two nodes and the
store are well.
Its journal shrinks to that segment, and hosts are stopped when it is 94.5% full. All in it is shipped, but a
segment is freed only after it has filled up, which it now never does. The group is not moved either, since no
append has failed.

Right: "its groups' writes wait a fraction of a second", and go on with the other two nodes. It needs root,
for a tmpfs. CONTROL=1 gives the disk room for the whole journal.
"""

import json
import os
import pathlib
import subprocess
import threading
import time

import nbd

from case_lab import BIN, Lab, MiB, main, say, sh


def scenario():
    lab = Lab("--store-list-delay", "1s")
    lab.options[lab.options.index("--journal-size") + 1] = "1GiB"  # Its segments have 32 MiB.
    with lab:
        disk = pathlib.Path(lab.processes()["node2"]["data_dir"])
        lab.kill("node2")
        sh(
            "mount",
            "-t",
            "tmpfs",
            "-o",
            f"size={os.environ.get('ROOM', '1500m' if os.environ.get('CONTROL') else '50m')}",
            "tmpfs",
            disk,
        )
        try:
            lab.start("node2")
            lab.varve("group", "create", "g")
            lab.protect("host", f"g/v={lab.primary('v', bytes(MiB))}")
            lab.varve("wait", "g", "--protected")
            lab.varve("group", "move", "g", "node1", "node2", check=False)
            handle, last = lab.connect("host", "g/v"), [time.monotonic()]

            def write():
                try:
                    while True:
                        handle.pwrite(os.urandom(MiB // 16), 0)
                        last[0] = time.monotonic()
                        time.sleep(0.02)
                except nbd.Error:
                    pass

            threading.Thread(target=write, daemon=True).start()
            began, longest = time.monotonic(), 0
            while time.monotonic() - began < 120 and longest < 60:
                time.sleep(5)
                waited = time.monotonic() - last[0]
                longest = max(longest, waited)
                nodes, group = json.loads(lab.varve("node", "list", "--json").stdout), lab.show("g")
                say(
                    "journals",
                    *(f"{node['journal_used_bytes'] / node['journal_size_bytes']:.1%}" for node in nodes),
                    (
                        f"| on {'+'.join(group['journal_nodes'])}, backlog {group['backlog_bytes']} | a write"
                        f" has waited {waited:.0f} s"
                    ),
                )
            return longest >= 10, f"a write waited at least {longest:.0f} s"
        finally:
            subprocess.run([BIN / "varve-lab", "down", lab.home], capture_output=True)
            sh("umount", disk)


main(scenario)
