"""Two neighbouring bytes rot under one of etcd's three members: the last of a seal's magic, and the first of
its sum. The value, a group's bookmarks, now passes for one that 0.4.0 left. A node restarts, and ten seconds
later seals that garbage, and stores it on all members. Wiping the damaged member does not help: every restore
of the group exits with 6, and nothing more is shipped.

Right: a rotten value is never used, and its member is mended. CONTROL=1 rots two bytes of the sum.
"""

import os
import pathlib
import re
import shutil
import time

from case_lab import Lab, MiB, main, overwrite
from store_gateway import QUICK


@main
def scenario():
    with Lab(*QUICK) as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "before", "--pin")
        lab.varve("wait", "g", "--shipped")
        lab.varve("group", "create", "other")  # A member answers from memory until a later change.
        time.sleep(2)
        disk = pathlib.Path(lab.processes()[lab.etcd[0]]["data_dir"])
        content = (disk / "member/snap/db").read_bytes()
        seals = list(re.finditer(rb"bookmarks/.{0,60}?\xffvs1", content, re.DOTALL))
        assert seals, "the bookmark is not in the file"
        for seal in seals:  # Freed pages have copies, which nothing reads.
            at = seal.end() if os.environ.get("CONTROL") else seal.end() - 1
            overwrite(disk / "member/snap/db", bytes(byte ^ 1 for byte in content[at : at + 2]), at)
        lab.kill(lab.nodes[2])
        lab.spawn("node", config=f"config/{lab.nodes[2]}.toml")
        time.sleep(20)

        lab.kill(lab.etcd[0])
        shutil.rmtree(disk)
        lab.start(lab.etcd[0])
        time.sleep(3)
        code = lab.restore("g@before")[0]
        lab.write("h", "g/v", 0, b"x" * 4096)
        shipped = lab.varve("wait", "g", "--shipped", "--timeout", "30s", check=False).returncode
        time.sleep(10)
        is_stored = lab.restore("g@latest", from_store=True)[1].get("v", b"")[:1] == b"x"
        return (
            code or shipped,
            f"with that member wiped, the restore exits with {code}, and the wait with {shipped};"
            f" the store has a new write: {is_stored}",
        )
