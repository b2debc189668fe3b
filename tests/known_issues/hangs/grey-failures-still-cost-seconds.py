"""A leader's port begins to drop packets of over 1,500 bytes. Its log is moved, but a write waits for over 3
s.

Right: the write waits no longer than if that node were cut off. CONTROL=1 drops all of its packets.
"""

import json
import os
import subprocess
import threading
import time

from case_lab import BIN, Lab, MiB, main, sh

GROUP_ID = 52001  # By which the firewall knows the node's own connections.
PATIENCE = 3


@main
def scenario():
    sh("ip", "link", "set", "lo", "mtu", "9000")
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        bad, follower, _ = lab.nodes
        port = lab.processes()[bad]["ports"][0]
        sh("nft", "add table ip t; add chain ip t o { type filter hook output priority 0; }")
        sh("nft", "add chain ip t i { type filter hook input priority 0; }")
        for match in (f"meta skgid {GROUP_ID}", f"tcp dport {port}"):
            sh("nft", f"add rule ip t o {match} ct mark set 1")
        lab.kill(bad)
        subprocess.run([BIN / "varve-lab", "start", lab.home, bad], group=GROUP_ID, check=True)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("group", "move", "g", bad, follower)
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.varve("wait", "g", "--protected", "--shipped")

        sh("nft", f"add rule ip t i ct mark 1 meta length > {0 if os.environ.get('CONTROL') else 1500} drop")
        began = time.monotonic()
        writer = threading.Thread(target=lab.write, args=("h", "g/v", 0, os.urandom(4096)), daemon=True)
        writer.start()
        writer.join(PATIENCE)
        is_stuck, waited = writer.is_alive(), time.monotonic() - began
        status = json.loads(lab.varve("status", "--json").stdout)
        sh("nft", "flush chain ip t i")
        writer.join(30)
        group = status["groups"][0]
        return is_stuck, (
            f"a write {'still waits after' if is_stuck else 'took'} {waited:.1f} s; g is "
            f"{group['state']}, led by"
            f" {group['leader']}; the causes are {[entry['cause'] for entry in status['attention']]}"
        )
