"""A primary is changed while its splitter is stopped, so the next start records a gap around a shipped
bookmark. The store is down, so the gap is not shipped. Then etcd and the group's two nodes go down, and the
store returns. Through the third node the bookmark restores with exit 0, without the change.

Right: it is refused, or its JSON has a warning. CONTROL=1 leaves etcd up.
"""

import json
import os
import time

from case_lab import Lab, MiB, differing, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        pair = lab.nodes[:2]
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", *pair)
        disk = lab.primary("v", os.urandom(4 * MiB))
        splitter = lab.protect("h", f"g/v={disk}")
        lab.protect("other", f"g/w={lab.primary('w', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        splitter.terminate()
        splitter.wait()
        time.sleep(1)
        overwrite(disk, os.urandom(MiB))
        time.sleep(1)
        lab.varve("bookmark", "create", "g", "mark")
        lab.write("other", "g/w", 0, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")

        lab.lab("store", "--store-errors", "1")
        time.sleep(1)
        lab.write("other", "g/w", 0, os.urandom(MiB))  # Later commits queue behind it.
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        assert lab.show("g")["gaps"]
        lab.kill(*pair, *([] if os.environ.get("CONTROL") else lab.etcd))
        lab.lab("store", "--store-errors", "0")
        done = lab.varve("restore", "g@mark", "--to", lab.dir / "o", "--json", check=False)
        say(done.stderr.strip())
        if done.returncode:
            return 0, f"the bookmark exited {done.returncode}"
        warnings = json.loads(done.stdout)["warnings"]
        wrong = differing((lab.dir / "o/v.img").read_bytes(), disk.read_bytes())
        return wrong and not warnings, f"it exited 0, with {wrong} wrong blocks and the warnings {warnings}"
