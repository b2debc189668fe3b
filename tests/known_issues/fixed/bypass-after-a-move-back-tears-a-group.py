"""A `slow` group across hosts is bypassed and torn, after a volume was moved back to a host that had crashed.

The group's only splitter, on `a`, is killed. `data` is moved to `b`, which also adds `wal`. Then `data` is
moved back. `a` starts while it cannot reach the cluster, and still has the right to bypass that it had as the
only host. `latest` then has a write to `wal` without the earlier one to `data`, with exit 0 and no warning.

Right: the bypass is refused, or those moments are. CONTROL=1 stops the first splitter cleanly.
"""

import os
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say, sh

CUT_OFF = 5001  # The firewall knows the host `a` by this group id.


def start_a(lab, disk):
    words = [BIN / "varve", "protect", "--config", lab.home / "a.toml", f"shop/data={disk}"]
    words += ["--state", lab.dir / "a.state", "--listen", f"unix:{lab.dir}/a.sock"]
    with open(lab.dir / "a.log", "a") as log:
        lab.children.append(subprocess.Popen(words, stdout=log, stderr=log, group=CUT_OFF))
    return lab.children[-1]


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop")
        for host in "ab":
            lab.lab("credentials", host, "--role", "host")
        disk = lab.primary("a", bytes(MiB))
        first = start_a(lab, disk)
        lab.varve("wait", "shop", "--protected")
        time.sleep(2)
        first.terminate() if os.environ.get("CONTROL") else first.kill()
        first.wait()

        lab.varve("volume", "move", "shop/data", "b", "--yes")
        volumes = [f"shop/{name}={lab.primary(name, bytes(MiB))}" for name in ("data", "wal")]
        lab.protect("b", *volumes, config="b.toml")
        lab.varve("wait", "shop", "--protected")
        lab.varve("volume", "move", "shop/data", "a", "--yes")

        sh("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
        sh("nft", f"add rule inet cut out meta skgid {CUT_OFF} meta l4proto tcp drop")
        again = start_a(lab, disk)
        time.sleep(5)
        bypass = lab.varve("bypass", "--state", lab.dir / "a.state", "--yes", check=False)
        say(bypass.stdout)
        if bypass.returncode:
            assert "cannot be bypassed" in bypass.stderr, bypass.stderr
            return False, "the bypass is refused"
        assert lab.listens("a", again), lab.log("a")
        lab.write("a", "shop/data", 0, b"1")
        lab.write("b", "shop/wal", 0, b"2")
        code, images = lab.restore("shop@latest")
        found = {name: image[:1] for name, image in images.items()}
        return found == {"data": b"\0", "wal": b"2"}, f"`latest` exits with {code}, and has {found}"


main(scenario)
