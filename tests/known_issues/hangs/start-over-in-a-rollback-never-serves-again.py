"""The bucket has been emptied. An operator rolls back to a moment since then. The rollback begins, and cannot
read the old bytes, so the volume is not served. The administrator starts over with `adopt`, as `status` says.
The splitter then declares the rollback again, to a point that no longer exists. The group never gets a first
point, so no other rollback is accepted, and the application has no disk for good, across restarts, though its
primary is whole.

Right: the rollback is refused, or `adopt` names it, or the volume is served again. CONTROL=1 leaves the
rollback out.
"""

import os
import time

import nbd

from case_lab import BEGAN, Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab(
        "--store-latency",
        "1ms-5ms",
        "--store-errors",
        "0",
        "--store-list-delay",
        "0s",
        "--set",
        "node.upload_cache=0",
    ) as lab:

        def admits(seconds):
            for _ in range(seconds):
                try:
                    lab.connect("h", "g/v").shutdown()
                    return True
                except nbd.Error:
                    time.sleep(1)
            return False

        lab.varve("group", "create", "g")
        volume = f"g/v={lab.primary('v', os.urandom(4 * MiB))}"
        # A real copy outlasts the 5 s between the rollback's tries.
        splitter = lab.protect("h", "--copy-rate", "400KB/s", volume)
        lab.varve("wait", "g", "--protected", "--shipped")
        for path in list((lab.home / "data/store/objects/varve").rglob("*+object")):
            path.unlink()
        while "bucket-emptied" not in lab.varve("status", "--json", check=False).stdout:
            assert time.monotonic() < BEGAN + 90
            time.sleep(1)
        time.sleep(21)
        lab.write("h", "g/v", 0, os.urandom(4096))
        moment = stamp()
        lab.write("h", "g/v", MiB, os.urandom(MiB))
        if not os.environ.get("CONTROL"):
            done = lab.varve("rollback", f"g@{moment}", check=False)
            say(f"rollback: exit {done.returncode}:", " ".join(done.stderr.split())[-260:])
        say("adopt asks:", " ".join(lab.varve("adopt", check=False).stderr.split()))
        say(lab.varve("adopt", "--yes").stdout.splitlines()[2])
        if admits(30):
            return 0, "the volume is served"
        say(lab.log("h").strip().splitlines()[-1])
        say("the group is", lab.show("g")["state"])
        done = lab.varve("rollback", "g@latest", check=False)
        say(f"another rollback: exit {done.returncode}:", done.stderr.strip()[-200:])
        splitter.terminate()
        splitter.wait()
        lab.protect("h", volume, wait=False)
        served = admits(25)
        say("\n".join(lab.log("h").strip().splitlines()[-4:]))
        return (
            not served,
            f"after starting over, and a restart of the splitter, the volume is served: {served}",
        )
