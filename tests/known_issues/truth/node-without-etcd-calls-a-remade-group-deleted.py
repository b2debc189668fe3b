"""One node is cut from etcd. A group is deleted, and made again under its name. A restore that happens to ask
that node for the catalogue says that the group has been deleted.

Right: it restores the new group. CONTROL=1 cuts nothing.
"""

import os
import subprocess

from case_lab import BIN, Lab, MiB, main, sh

CUT = 52000


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.kill("node3")
        subprocess.run([BIN / "varve-lab", "start", lab.home, "node3"], group=CUT, check=True)
        lab.varve("group", "create", "g")
        old = lab.protect("old", f"g/v={lab.primary('old', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        if not os.environ.get("CONTROL"):
            ports = ",".join(str(port) for each in lab.processes("etcd").values() for port in each["ports"])
            rule = f"meta skgid {CUT} tcp dport {{ {ports} }} reject with tcp reset"
            sh("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}")
        lab.varve("group", "create", "other")  # The last news to get through, whose receipt ends the watch.
        lab.varve("group", "delete", "g", "--yes")
        lab.varve("group", "create", "g")
        lab.protect("new", f"g/v={lab.primary('new', content := os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        only = f"cluster.nodes={lab.processes()['node3']['address']}"
        done = lab.varve("restore", "g@latest", "--to", lab.dir / "out", "--set", only, check=False)
        assert done.returncode != 3, done.stderr
        is_right = done.returncode == 0 and (lab.dir / "out/v.img").read_bytes() == content
        return not is_right, f"exit {done.returncode}: {done.stderr.strip()}"
