"""The pack with a volume's newest writes is lost, and nobody has noticed, so the primary has the only copy.
`rollback` overwrites it, and says that the state before is pinned. That bookmark exits with 6.

Right: it changes nothing, or stores the present again first. CONTROL=1 runs `verify --repair` beforehand.
"""

import json
import os
import signal
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:

        def packs():
            return set((lab.home / "data/store/objects/varve/packs").glob("*"))

        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("bookmark", "create", "g", "old")
        earlier = packs()
        lab.write("h", "g/v", 0, os.urandom(2 * MiB))
        lab.varve("wait", "g", "--shipped")
        newest, present = packs() - earlier, disk.read_bytes()
        time.sleep(25)
        lab.varve("wait", "g", "--shipped")
        for node in lab.nodes:  # The journals let go of what is shipped.
            lab.signal(signal.SIGTERM, node)
            time.sleep(1)
            lab.start(node)
            time.sleep(2)
        lab.varve("wait", "g", "--protected")
        for pack in newest:
            pack.unlink()
        if os.environ.get("CONTROL"):
            lab.varve("verify", "g", "--repair", check=False)
        done = lab.varve("rollback", "g@old", "--json", check=False)
        say(f"rollback: exit {done.returncode}:", " ".join(done.stdout.split()))
        if done.returncode:
            return disk.read_bytes() != present, "the rollback was refused"
        say(lab.varve("check", "--read-data", check=False).stdout.strip())
        code, images = lab.restore(f"g@{json.loads(done.stdout)['undo']}")
        return images.get("v") != present, f"the rollback exits 0, and its undo bookmark exits {code}"
