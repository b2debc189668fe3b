"""60 groups write 0.5 MB/s each, one writes 20 KB/s, and the store takes 4 MB/s.
No group is held under 1 MB/s before the journal is 92% full, so the journals run into the stop at 94.5%,
which holds every group. Nothing is freed for long, since each node has begun tens of MB of packs at once, and
they all arrive late together.

Right: the 60 are slowed to what the store takes, and the quiet group never waits for long. CONTROL=1 puts the
same load on 2 of the 60 groups.
"""

import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from case_lab import BIN, Lab, MiB, main, say


def scenario():
    with Lab("--store-list-delay", "1s", "--store-bandwidth", "4MB/s") as lab:
        groups = [f"g{i}" for i in range(60)] + ["quiet"]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda group: lab.varve("group", "create", group), groups))
            lab.protect("host", *(f"{group}/v={lab.primary(group, bytes(MiB))}" for group in groups))
            list(pool.map(lambda group: lab.varve("wait", group, "--protected"), groups))
        handle, last = lab.connect("host", "quiet/v"), [time.monotonic()]

        def write():
            try:
                while True:
                    handle.pwrite(os.urandom(4096), 0)
                    last[0] = time.monotonic()
                    time.sleep(0.2)
            except nbd.Error:
                pass

        threading.Thread(target=write, daemon=True).start()
        lab.children.append(
            subprocess.Popen(
                [
                    BIN / "varve-lab",
                    "load",
                    "--data",
                    "random",
                    "--rate",
                    "30MB/s",
                    "--depth",
                    "2",
                    "--threads",
                    "1",
                    *(
                        f"nbd+unix:///{group}/v?socket={lab.dir}/host.sock"
                        for group in groups[: 2 if os.environ.get("CONTROL") else -1]
                    ),
                ],
                stdout=subprocess.DEVNULL,
            )
        )
        began, longest = time.monotonic(), 0
        while time.monotonic() - began < 90 and longest < 30:
            time.sleep(2)
            waited = time.monotonic() - last[0]
            longest = max(longest, waited)
            nodes = json.loads(lab.varve("node", "list", "--json").stdout)
            stored = sum(
                pack.stat().st_size for pack in lab.home.glob("data/store/objects/varve/packs/*+object")
            )
            say(
                "journals",
                *(f"{node['journal_used_bytes'] / node['journal_size_bytes']:.1%}" for node in nodes),
                (
                    f"| packs begun {sum(node['shipped_pack_bytes'] for node in nodes) / 1e6:.0f} MB, stored"
                    f" {stored / 1e6:.0f} MB"
                ),
                f"| the quiet group has waited {waited:.0f} s",
            )
        return longest >= 15, f"a write of the quiet group waited at least {longest:.0f} s"


main(scenario)
