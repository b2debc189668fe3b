"""An earlier bookmark is restored onto a volume's own block device, which is then protected with an empty
state directory, as recover.md says. Nobody ever wrote behind a splitter's back, but all earlier points are
now listed as suspect, and restore with a warning.

Right: "earlier points stay", as for a file. CONTROL=1: the primary is a file.
"""

import json
import os
import shutil
import subprocess
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(8 * MiB))
        if not os.environ.get("CONTROL"):
            disk = subprocess.check_output(["losetup", "-f", "--show", disk], text=True).strip()
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        time.sleep(2)
        lab.varve("bookmark", "create", "g", "good")
        lab.write("h", "g/v", MiB, os.urandom(MiB))
        time.sleep(2)
        splitter.terminate()
        splitter.wait()
        lab.varve("restore", "g@good", "--onto", f"v={disk}", "--yes")
        shutil.rmtree(lab.dir / "h.state")
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        print(lab.log("h"), lab.varve("group", "show", "g").stdout)
        warnings = json.loads(lab.varve("restore", "g@good", "--to", lab.dir / "o", "--json").stdout)[
            "warnings"
        ]
        return len(warnings), f"the good bookmark restores with the warnings {warnings}"
