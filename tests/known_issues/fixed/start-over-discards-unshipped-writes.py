"""The bucket is emptied while saved writes wait in the journals. `adopt` starts over, and throws those away,
though a standby has all that came before them. Here the journals even have every byte of a moment, which
no bookmark names.

Right: a rescue gives that moment's bytes.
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
        shutil.rmtree(lab.home / "data/store/objects/varve")
        lab.start("store")
        while "bucket-emptied" not in lab.varve("status", "--json", check=False).stdout:
            time.sleep(0.5)
        lab.varve("adopt", "--yes")
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "120s")
        ways = ([], ["--from-store", lab.kit])
        right = [lab.rescue("g", "v", bytes(MiB), "--until", moment, *way) == saved for way in ways]
        return not all(right), f"{sum(right)} of 2 rescues have the unshipped, saved writes"
