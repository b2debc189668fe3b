"""A primary is changed while its splitter is stopped, so the next start records a gap back to the stop, and a
bookmark inside it is refused with 4. The store is down, so that gap is not shipped. The group's two nodes
then go down, and the store returns. Through the third node the same bookmark restores with exit 0, without
the change, and its JSON has no warning.

Right: it is refused, or at least the JSON says that gaps are unknown. CONTROL=1 leaves the nodes up.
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
        # Later commits queue behind it.
        lab.lab("store", "--store-errors", "1")
        time.sleep(1)
        lab.write("other", "g/w", 0, os.urandom(MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        gaps = lab.show("g")["gaps"]
        say("gaps:", gaps)
        assert gaps
        if not os.environ.get("CONTROL"):
            lab.kill(*pair)
        lab.lab("store", "--store-errors", "0")
        done = lab.varve("restore", "g@mark", "--to", lab.dir / "o", "--json", check=False)
        answer = json.loads(done.stdout)
        say("standard error:", done.stderr.strip()[-300:])
        if done.returncode:
            return 0, f"the bookmark exited {done.returncode}"
        wrong = differing((lab.dir / "o/v.img").read_bytes(), disk.read_bytes())
        if lab.start(*pair) or lab.varve("wait", "g", "--protected"):
            later, _ = lab.restore("g@mark")
        return (
            not answer["warnings"],
            (
                f"a bookmark inside a recorded gap exited 0, with {wrong} blocks unlike the primary, warnings"
                f" {answer['warnings']} and unproven {answer['unproven']}; with the nodes back it exited"
                f" {later}"
            ),
        )
