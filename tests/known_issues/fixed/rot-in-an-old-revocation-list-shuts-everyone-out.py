"""Two credentials are revoked in turn, so the bucket has two lists, and the newer holds all that the older
does. One bit of the older rots. Much later etcd is lost, and recovered as the manual says. Both revocations
come back. But every person is now shut out as "revoked", for good: nothing mends or drops the old list.
`adopt`, `status` and `check` say nothing of it. Release 0.4.0 lets them in.

Right: a sound newer list settles it. CONTROL=1 leaves the rot out.
"""

import os
import pathlib
import shutil
import time

from case_lab import Lab, MiB, main, overwrite, say
from store_gateway import QUICK


@main
def scenario():
    with Lab(*QUICK) as lab:
        founder = ("--config", next(lab.home.rglob("cluster.toml")))
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        for name in ("alice", "bob", "carol"):
            lab.varve(*founder, "enrol", "operator", name, "--out", lab.dir / f"{name}.toml")
        for name in ("bob", "carol"):
            lab.varve("credentials", "revoke", name, "--yes")
        (store,) = lab.processes("store").values()
        files = pathlib.Path(store["data_dir"]).rglob("*")
        lists = sorted(file for file in files if "revocations" in str(file) and file.is_file())
        assert len(lists) >= 2, lists
        if not os.environ.get("CONTROL"):
            content = lists[0].read_bytes()
            overwrite(lists[0], bytes([content[len(content) // 2] ^ 1]), len(content) // 2)
        disks = [member["data_dir"] for member in lab.processes("etcd").values()]
        lab.kill(*lab.nodes, *lab.etcd)
        for disk in disks:
            shutil.rmtree(disk)
        lab.start(*lab.etcd)
        lab.start(*lab.nodes)
        time.sleep(5)
        for command in (("adopt", "--yes"), ("check", "--read-data"), ("status",)):
            done = lab.varve(*founder, *command, check=False)
            say(*command, "exit", done.returncode, (done.stdout + done.stderr)[:700])
        time.sleep(75)
        codes = {}
        for name in ("alice", "bob", "carol"):
            done = lab.varve("--config", lab.dir / f"{name}.toml", "group", "list", check=False)
            codes[name] = done.returncode
            say(name, done.returncode, done.stderr.strip())
        assert codes["bob"] and codes["carol"]
        return codes["alice"], f"alice, whom nobody revoked, gets exit {codes['alice']}"
