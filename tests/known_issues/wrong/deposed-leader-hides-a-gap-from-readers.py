"""A `serve` is open on a bookmark. The group's leader loses its way to the other nodes and to etcd, and
another node takes over; hosts and commands still reach every node. A gap is then found around the bookmark,
and shipped. New restores are refused with 4. But `serve` goes on asking the deposed leader, which answers
with its old state, so it gives the refused moment without an error for as long as the cut lasts.

Right: I/O errors within 100 ms (recover.md, Points). CONTROL=1 kills that leader instead of cutting it off.
Needs root, for a network namespace of its own.
"""

import os
import subprocess
import time

import nbd

from case_lab import BIN, Lab, MiB, differing, main, overwrite, say, sh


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
        old, *others = lab.nodes
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", old, others[0])
        disk = lab.primary("v", os.urandom(4 * MiB))
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        splitter.terminate()
        splitter.wait()
        time.sleep(1)
        # Another program writes the primary while its splitter is stopped.
        overwrite(disk, os.urandom(MiB))
        time.sleep(1)
        lab.varve("bookmark", "create", "g", "mark")
        lab.varve("wait", "g", "--shipped")
        serve = lab.spawn("serve", "g@mark", "--listen", f"unix:{lab.dir}/past.sock", log="past")
        assert lab.listens("past", serve)
        past = lab.connect("past", "g/v")
        past.pread(4096, 3 * MiB)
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
        time.sleep(4)
        lab.protect("h", f"g/v={disk}")
        for _ in range(5):
            if (
                lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "30s", check=False).returncode
                == 0
            ):
                break
        assert lab.restore("g@mark", from_store=True)[0] == 4 and lab.restore("g@mark")[0] == 4
        time.sleep(20)
        try:
            wrong = differing(past.pread(4 * MiB, 0), disk.read_bytes())
        except nbd.Error as error:
            say(lab.log("past").strip()[-600:])
            return 0, f"the served moment fails, rightly: {error.string}"
        say("serve's log:", lab.log("past").strip()[-300:])
        nft("flush chain ip t i")
        time.sleep(10)
        try:
            past.pread(4096, 0)
            healed = "still succeed"
        except nbd.Error:
            healed = "fail"
        return (
            1,
            (
                "20 s after the gap was shipped, serve gave the whole volume without an error,"
                f" {wrong} blocks unlike the primary; with the cut healed, reads {healed}"
            ),
        )
