"""A primary's file is replaced by a copy of itself while it is served, as rsync or a defragmenter does. The
application's flushed writes go on to a file that has no name. `status`, `doctor` and `verify` all pass. At
the next ordinary restart the splitter takes the copy without a question, so the export and `latest` lack
those writes.

Right: `status` tells, or the restart refuses the stale file. CONTROL=1 replaces nothing.
"""

import json
import os
import shutil
import time

from case_lab import Lab, MiB, differing, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(4 * MiB))
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        if not os.environ.get("CONTROL"):
            shutil.copy(disk, lab.dir / "copy")
            os.rename(lab.dir / "copy", disk)
        time.sleep(20)
        saved = os.urandom(MiB)
        lab.write("h", "g/v", 0, saved)
        causes = [
            entry["cause"]
            for entry in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
        ]
        say(
            "state:",
            lab.show("g")["state"],
            "attention:",
            causes,
            *(
                f"{words[0]}: exit {lab.varve(*words, check=False).returncode};"
                for words in (["doctor"], ["verify", "g"])
            ),
        )
        splitter.terminate()
        splitter.wait()
        splitter = lab.protect("h", f"g/v={disk}", wait=False)
        if not lab.listens("h", splitter):
            return 0, f"the restart was refused: {lab.log('h')[-300:]}"
        lab.varve("wait", "g", "--protected")
        print(lab.log("h"), end="")
        served, latest = differing(lab.connect("h", "g/v").pread(MiB, 0), saved), differing(
            lab.restore("g@latest")[1]["v"][:MiB], saved
        )
        return (
            (served or latest) and not causes,
            (
                f"attention {causes}; after a clean restart, of 256 flushed blocks the export lacks"
                f" {served} and `latest` lacks {latest}"
            ),
        )
