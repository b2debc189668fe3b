"""Each node takes 100 Mbit/s. Six groups each get one write of 32 MiB, which the links could carry in about
15 s.
Each follower is "late" after 1.2 s, so its leader stops the log and opens a new epoch, sending the whole
write again. That must end within 3 s, so it is given up and begun again, and the tries crowd each other out.
The links are full, and the writes wait for minutes.

Right: slow, but all six are answered. It needs root, and runs in a network namespace of its own. CONTROL=1
sends the same bytes over the same links in writes of 1 MiB.
"""

import itertools
import json
import os
import subprocess
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


def write(handle, answered):
    try:
        size = MiB if os.environ.get("CONTROL") else 32 * MiB
        for at in range(0, 32 * MiB, size):
            handle.pwrite(os.urandom(size), at)
        answered.append(True)
        say("a write was answered")
    except nbd.Error:
        pass


def scenario():
    sh("ip", "link", "set", "lo", "up", "mtu", 9000)
    lab = Lab("--store-list-delay", "1s")
    lab.options[lab.options.index("--journal-size") + 1] = "1GiB"
    with lab:
        pairs = dict(zip("abcdef", itertools.permutations(lab.nodes, 2)))
        for group, nodes in pairs.items():
            lab.varve("group", "create", group)
            lab.protect(group, f"{group}/v={lab.primary(group, bytes(32 * MiB))}")
            lab.varve("wait", group, "--protected")
            lab.varve("group", "move", group, *nodes)
        sh(*"tc qdisc add dev lo root handle 1: htb default 99".split())
        sh(*"tc class add dev lo parent 1: classid 1:99 htb rate 40gbit quantum 60000".split())
        for i, node in enumerate(json.loads(lab.varve("node", "list", "--json").stdout), 1):
            sh(
                *f"tc class add dev lo parent 1: classid 1:{i} htb rate 100mbit burst 256k cburst 256k"
                " quantum 60000".split()
            )
            sh(*f"tc qdisc add dev lo parent 1:{i} pfifo limit 1000".split())
            sh(
                *"tc filter add dev lo parent 1: protocol ip u32 match ip dport"
                f" {node['address'].split(':')[1]} 0xffff flowid 1:{i}".split()
            )
        answered = []
        for group in pairs:
            threading.Thread(
                target=write, args=(lab.connect(group, f"{group}/v"), answered), daemon=True
            ).start()
        deadline = time.monotonic() + 120
        while len(answered) < 6 and time.monotonic() < deadline:
            time.sleep(1)
        subprocess.run("tc -s class show dev lo | grep Sent", shell=True)
        return len(answered) < 6, f"{len(answered)} of 6 writes were answered in 120 s"


main(scenario)
