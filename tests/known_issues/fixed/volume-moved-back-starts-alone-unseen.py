"""A `gap` group's volume that is moved back to its first host can be written alone there, in exact moments.

Two hosts share a disk. The splitter on `a` stops, the volume is moved to `b`, and later back to `a`, while
`b` runs. The state directory on `a` still has its leave to start alone, so a start that cannot reach the
cluster acknowledges writes. The log waits for nobody since the move. It gives those moments with exit 0, and
still does once `a` has reported its lone start and its disk has become `latest`.

Right: those moments are refused, or `a` does not start alone. CONTROL=1 moves the volume nowhere.
"""

import os
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say, sh, stamp

GROUP_OF = {"a": 5001, "b": 5002}  # The firewall tells the hosts apart by these.


def start(lab, host, disk, *options):
    words = [BIN / "varve", "protect", "--config", lab.home / f"{host}.toml", *options, f"shop/data={disk}"]
    words += ["--state", lab.dir / f"{host}.state", "--listen", f"unix:{lab.dir}/{host}.sock"]
    with open(lab.dir / f"{host}.log", "a") as log:
        lab.children.append(subprocess.Popen(words, stdout=log, stderr=log, group=GROUP_OF[host]))
    return lab.children[-1], lab.listens(host, lab.children[-1], 30)


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop", "--on-overload", "gap", "--max-stall", "1s")
        for host in GROUP_OF:
            lab.lab("credentials", host, "--role", "host")
        disk = lab.primary("data", bytes(MiB))
        first, _ = start(lab, "a", disk)
        lab.varve("wait", "shop", "--protected")
        lab.write("a", "shop/data", 0, b"1" * 512)
        first.terminate()
        first.wait()
        if not os.environ.get("CONTROL"):
            lab.varve("volume", "move", "shop/data", "b", "--yes")
            second, _ = start(lab, "b", disk)
            lab.varve("wait", "shop", "--protected")
            lab.write("b", "shop/data", 0, b"2" * 512)
            lab.varve("volume", "move", "shop/data", "a", "--yes")
            second.wait(60)

        sh("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
        sh("nft", f"add rule inet cut out meta skgid {GROUP_OF['a']} meta l4proto tcp drop")
        alone, serves = start(lab, "a", disk)
        if not serves:
            return False, "it does not start alone"
        lab.write("a", "shop/data", 0, b"3" * 512)
        time.sleep(0.5)
        moment = stamp()
        answers = [lab.restore(f"shop@{moment}")]

        sh("nft", "delete table inet cut")
        while (
            alone.poll() is None
            and lab.varve("wait", "shop", "--protected", "--timeout", "2s", check=False).returncode
        ):
            pass
        if alone.poll() is not None:  # Its refusal names this for a disk with writes that history lacks.
            start(lab, "a", disk, "--supersede", stamp())
        lab.varve("wait", "shop", "--protected")
        assert lab.restore("shop@latest")[1]["data"][:1] == b"3"
        answers.append(lab.restore(f"shop@{moment}"))
        say(lab.varve("restore", f"shop@{moment}", "--to", lab.dir / "out", check=False).stderr)
        given = [(code, images.get("data", b"")[:1]) for code, images in answers]
        wrong = sum(code == 0 and byte != b"3" for code, byte in given)
        return wrong, f"after b'3' was acknowledged, a moment gives {given[0]}, and in the end {given[1]}"


main(scenario)
