"""The cluster is well, and the group has `--on-overload gap`. A `protect --replace` dies while it starts its
volumes. The old splitter takes them back, and finds that the dead one's last attachment has landed meanwhile.
On that one passing error it starts alone at once, without waiting `--max-stall` (10 s here), and the group
gets a gap. The case tries for a minute, since the death must come at that step.

Right: a failed replacement opens no gap. CONTROL=1 uses `--on-overload slow`.
"""

import os
import random
import subprocess
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab() as lab:
        lab.varve(
            "group",
            "create",
            "g",
            *([] if os.environ.get("CONTROL") else ["--on-overload", "gap", "--max-stall", "10s"]),
        )
        volumes = [f"g/v{n}={lab.primary(f'v{n}', bytes(MiB))}" for n in range(16)]
        old = lab.protect("h", *volumes)
        lab.varve("wait", "g", "--protected")
        client, failed, deadline = lab.connect("h", "g/v0"), 0, time.monotonic() + 60
        for _ in range(150):
            client.pwrite(os.urandom(4096), 0)
            new = lab.protect("h", "--replace", *volumes, wait=False)
            for _ in range(5000):  # Until it has opened the volumes' notes.
                if (
                    new.poll() is not None
                    or sum(
                        ".look" in line
                        for line in subprocess.getoutput(f"ls -l /proc/{new.pid}/fd").splitlines()
                    )
                    == 16
                ):
                    break
            time.sleep(random.random() * 0.02)
            new.kill()
            new.wait()
            time.sleep(0.5)
            if old.poll() is not None:  # It was too late to stop the handover.
                old = lab.protect("h", *volumes)
                lab.varve("wait", "g", "--protected")
                client = lab.connect("h", "g/v0")
            failed = lab.log("h").count("the successor failed")
            if "starting alone" in lab.log("h") or time.monotonic() > deadline:
                break
        lab.varve("wait", "g", "--protected")
        for words in ("the successor failed", "meanwhile", "starting alone"):
            say(*[line for line in lab.log("h").splitlines() if words in line][-1:])
        gaps = lab.show("g")["gaps"]
        assert failed
        return gaps, f"after {failed} failed replacements the group's gaps are {gaps}"
