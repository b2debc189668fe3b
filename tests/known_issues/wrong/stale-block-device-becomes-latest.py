"""A volume is restored onto a new disk, protected there, and written. Later its old block device is protected
again with an empty state directory, as in failing back with the restore left out. It is accepted without a
question or a warning, so the export and `latest` go back to old data. The same disk as a file is refused.

Right: it is refused until `--supersede` is given. CONTROL=1 uses a file. Needs root, for a loop device.
"""

import json
import os
import subprocess
import time

from case_lab import Lab, MiB, differing, main, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        stale = lab.primary("old", os.urandom(4 * MiB))
        if not os.environ.get("CONTROL"):
            stale = subprocess.check_output(["losetup", "--find", "--show", stale], text=True).strip()
        try:
            first = lab.protect("first", f"g/v={stale}")
            lab.varve("wait", "g", "--protected")
            first.terminate()
            first.wait()
            lab.varve("restore", "g@latest", "--to", lab.dir / "new")
            second = lab.protect("second", f"g/v={lab.dir / 'new/v.img'}")
            lab.varve("wait", "g", "--protected")
            time.sleep(8)
            saved = os.urandom(4 * MiB)
            lab.write("second", "g/v", 0, saved)
            second.terminate()
            second.wait()
            lab.varve("wait", "g", "--shipped")
            back = lab.protect("back", f"g/v={stale}", wait=False)
            if lab.listens("back", back):
                lab.varve("wait", "g", "--protected")
            print(lab.log("back"), end="")
            done = lab.varve("restore", "g@latest", "--to", lab.dir / "o", "--json")
            wrong = differing((lab.dir / "o/v.img").read_bytes(), saved)
            return (
                wrong,
                (
                    f"the old disk was {'accepted' if back.poll() is None else 'refused'}; `latest` lacks"
                    f" {wrong} of 1024 flushed blocks, warnings {json.loads(done.stdout)['warnings']}"
                ),
            )
        finally:
            if not os.environ.get("CONTROL"):
                sh("losetup", "--detach", stale)
