"""The bucket is emptied while saved writes wait in the journals. They have every byte of a pinned bookmark,
which restores until `adopt --yes` starts over, and throws it away.

Right: `adopt` names it, and changes nothing, until it has been restored and deleted.
CONTROL=1 leaves the bucket alone.
"""

import os
import shutil
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.kill("store")
        lab.write("h", "g/v", 0, saved := os.urandom(MiB))
        lab.varve("bookmark", "create", "g", "kept", "--pin")
        lab.write("h", "g/v", 0, os.urandom(MiB))
        if os.environ.get("CONTROL"):
            lab.start("store")
        else:
            shutil.rmtree(lab.home / "data/store/objects/varve")
            lab.start("store")
            while "bucket-emptied" not in lab.varve("status", "--json", check=False).stdout:
                time.sleep(0.5)
            done = lab.varve("adopt", "--yes", check=False)
            assert done.returncode == 0 or "g@kept" in done.stderr, done.stderr
        code, images = lab.restore("g@kept")
        if code == 0:
            lab.varve("bookmark", "unpin", "g", "kept", "--yes")
            lab.varve("bookmark", "delete", "g", "kept", "--yes")
            lab.varve("adopt", "--yes")
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "120s")
        return images != {"v": saved}, f"a bookmark of unshipped, saved writes exits with {code}"
