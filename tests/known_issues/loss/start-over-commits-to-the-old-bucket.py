"""The cluster starts over on a new bucket as docs/recover.md says, but one node's store.url is changed only
after `adopt`. Until its last confirmation runs out, that node goes on uploading to the old bucket, and
commits those objects into the new history. Once it is put right, `wait --protected --shipped` succeeds and
the group is `protected`, but `latest` cannot be restored from the bucket.

Right: `adopt` refuses while a node names another store; or what is called shipped restores. CONTROL=1 changes
that node's store.url before `adopt` too.
"""

import json
import os
import signal
import subprocess
import time
import tomllib

from case_lab import BIN, Lab, MiB, main, say


@main
def scenario():
    quick = ("--store-list-delay", "0s", "--store-errors", "0", "--store-latency", "5ms-10ms")
    with Lab(*quick) as lab:
        store = tomllib.loads(lab.kit.read_text())["store"]
        second = subprocess.Popen(
            [BIN / "varve-lab", "s3", lab.dir / "second", *quick],
            stdout=subprocess.PIPE,
            text=True,
            env={
                **os.environ,
                "VARVE_STORE_ACCESS_KEY": store["access_key"],
                "VARVE_STORE_SECRET_KEY": store["secret_key"],
            },
        )
        lab.children.append(second)
        new_url = second.stdout.readline().split()[-1]

        def repoint(file):
            file.write_text(file.read_text().replace(store["url"], new_url))

        def restart(node):
            lab.signal(signal.SIGTERM, node)
            time.sleep(0.5)
            repoint(lab.home / "config" / f"{node}.toml")
            lab.start(node)
            time.sleep(2)

        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(8 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        restart("node1")
        restart("node2")
        repoint(lab.kit)
        lab.varve("group", "move", "g", "node3", "node1")
        lab.varve("wait", "g", "--shipped", "--timeout", "10s", check=False)
        if os.environ.get("CONTROL"):
            restart("node3")
        for _ in range(20):  # Any node may serve it, and node3 finds nothing to do.
            adopted = lab.varve("adopt", "--yes", "--json", check=False)
            if adopted.returncode:
                return 0, f"adopt refused: {adopted.stdout}"
            if json.loads(adopted.stdout)["adopted"]:
                break
        else:
            assert False, "no node started over"
        lab.write("h", "g/v", 0, os.urandom(MiB))
        time.sleep(25)
        restart("node3")
        waited = lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "60s", check=False)
        time.sleep(12)
        shown = lab.show("g")
        say(
            "every node names the new bucket: wait exited",
            waited.returncode,
            "; state",
            shown["state"],
            [entry["cause"] for entry in shown["attention"]],
        )
        code, images = lab.restore("g@latest", from_store=True)
        wrong = waited.returncode == 0 and images.get("v") != disk.read_bytes()
        return (
            wrong,
            f"`wait --protected --shipped` exited {waited.returncode}; latest from the kit exited {code}",
        )
