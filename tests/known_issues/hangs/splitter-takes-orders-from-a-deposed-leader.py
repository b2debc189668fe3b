"""A group's leader loses its way to the other nodes and to etcd; hosts and commands still reach every node.
Another node takes over, and writes go on. But the splitter keeps asking the deposed leader for orders. So for
as long as the cut lasts the group is `no-splitter`, `volume resize`, `verify` and `rollback` mostly fail with
"no answer from the splitter", and `volume retire` takes the disk away from the running application.

Right: all of these work, as with CONTROL=1, which kills that leader instead. Needs root, for a network
namespace of its own.
"""

import os
import subprocess
import time

import nbd

from case_lab import BIN, Lab, MiB, main, say, sh


sh("ip", "link", "set", "lo", "up")


def nft(*lines):
    return subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        gids = {name: 52001 + n for n, name in enumerate(lab.nodes)}
        nft(
            "add table ip t",
            "add chain ip t o { type filter hook output priority 0; }",
            "add chain ip t i { type filter hook input priority 0; }",
            *(f"add rule ip t o ct state new meta skgid {gid} ct mark set {gid}" for gid in gids.values()),
        )
        lab.kill(*lab.nodes)
        for name, gid in gids.items():
            subprocess.run(
                [BIN / "varve-lab", "start", lab.home, name], group=gid, check=True, stdout=subprocess.DEVNULL
            )
        *others, old = lab.nodes
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", old, others[0])
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(4 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("verify", "g")
        application = lab.connect("h", "g/v")
        assert lab.show("g")["leader"] == old

        if os.environ.get("CONTROL"):
            lab.kill(old)
        else:

            def ports(names):
                return ",".join(
                    str(port)
                    for name, part in lab.processes().items()
                    if name in names
                    for port in part["ports"]
                )

            nft(
                *(
                    f"add rule ip t i ct mark {gids[name]} tcp {end} {{ {ports(far)} }} drop"
                    for end in ("dport", "sport")
                    for name, far in [(old, others + lab.etcd), *((other, [old]) for other in others)]
                )
            )
        for _ in range(40):
            application.pwrite(os.urandom(4096), 0)
            time.sleep(0.5)
        shown = lab.show("g")
        say("20 s later, with every write saved: leader", shown["leader"], "; state", shown["state"])
        assert shown["leader"] != old
        wrong = ["state"] * (shown["state"] == "no-splitter")
        for words in (("verify", "g"), ("volume", "resize", "g/v", "8MiB")):
            done = lab.varve(*words, check=False)
            say(*words, ": exit", done.returncode, done.stderr.strip()[-130:])
            wrong += [" ".join(words)] * bool(done.returncode)
        application.pwrite(os.urandom(4096), 0)
        lab.varve("volume", "retire", "g/v", "--yes")
        time.sleep(3)
        try:
            application.pwrite(os.urandom(4096), 0)
        except nbd.Error as error:
            say("after `volume retire`:", error.string)
            wrong.append("the application lost its disk")
        return wrong, f"wrong: {wrong}"
