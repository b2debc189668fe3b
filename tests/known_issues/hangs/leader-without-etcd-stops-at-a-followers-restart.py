"""One node of four loses its way to etcd, whose members are all well. Its group goes on. Then the group's
other node is restarted, as in an upgrade, and is back within a second. The leader cannot open a new epoch,
and answers every ping, so no other node takes over: writes wait for as long as the cut lasts, beside three
healthy nodes and with empty journals.

Right: another node takes over within seconds. CONTROL=1 does not cut the link. Needs root, for a network
namespace of its own.
"""

import os
import signal
import subprocess
import threading
import time

from case_lab import BIN, Lab, MiB, main, say, sh


sh("ip", "link", "set", "lo", "up")


def nft(*lines):
    return subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", nodes=4) as lab:
        follower, leader = lab.nodes[2:]
        nft(
            "add table ip t",
            "add chain ip t o { type filter hook output priority 0; }",
            "add chain ip t i { type filter hook input priority 0; }",
            "add rule ip t o ct state new meta skgid 52001 ct mark set 52001",
        )
        lab.kill(leader)
        subprocess.run(
            [BIN / "varve-lab", "start", lab.home, leader], group=52001, check=True, stdout=subprocess.DEVNULL
        )
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", leader, follower)
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        if not os.environ.get("CONTROL"):
            ports = ",".join(str(port) for part in lab.processes("etcd").values() for port in part["ports"])
            nft(
                *(f"add rule ip t i ct mark 52001 tcp {end} {{ {ports} }} drop" for end in ("dport", "sport"))
            )
        time.sleep(3)
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.signal(signal.SIGTERM, follower)
        while lab.processes()[follower]["pid"]:
            time.sleep(0.1)
        lab.start(follower)
        writer = threading.Thread(target=lab.write, args=("h", "g/v", 0, os.urandom(4096)), daemon=True)
        writer.start()
        writer.join(45)
        if not (stuck := writer.is_alive()):
            return 0, "the write was answered"
        say(lab.varve("status", check=False).stdout[:600])
        nft("flush chain ip t i")
        writer.join(30)
        return (
            stuck,
            (
                "a write waited for over 45 s; with the link mended it"
                f" {'still waits' if writer.is_alive() else 'was answered'}"
            ),
        )
