"""The bucket is emptied while saved writes wait in the journals. `adopt` starts over, and throws those away,
though a standby has all that came before them. Here the journals even have every byte of a moment, which
no bookmark names.

Right: that moment restores. CONTROL=1 leaves the bucket alone.
"""

import os
import shutil
import time
from datetime import UTC, datetime

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.kill("store")
        lab.write("h", "g/v", 0, saved := os.urandom(MiB))
        moment = datetime.now(UTC).isoformat()
        lab.write("h", "g/v", 0, os.urandom(MiB))
        if os.environ.get("CONTROL"):
            lab.start("store")
        else:
            shutil.rmtree(lab.home / "data/store/objects/varve")
            lab.start("store")
            while "bucket-emptied" not in lab.varve("status", "--json", check=False).stdout:
                time.sleep(0.5)
            lab.varve("adopt", "--yes")
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "120s")
        code, images = lab.restore(f"g@{moment}")
        return images != {"v": saved}, f"a moment of unshipped, saved writes exits with {code}"
