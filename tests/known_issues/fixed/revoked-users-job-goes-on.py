"""An operator starts a rollback, and is revoked while its job has changed nothing yet.

Right: the live volume stays as it is. CONTROL=1 also cancels the job.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.lab("credentials", "leaver", "--role", "operator")
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/data={(primary := lab.primary('data', bytes(32 * MiB)))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "empty")
        lab.write("h", "g/data", 0, present := os.urandom(32 * MiB))
        lab.varve("wait", "g", "--shipped")

        def jobs():
            return json.loads(lab.varve("job", "list", "--json").stdout)

        lab.lab("store", "--store-bandwidth", "1MB/s")  # The job reads the present back before it begins.
        command = lab.spawn("rollback", "g@empty", config="leaver.toml")
        while not jobs():
            assert command.poll() is None, lab.log("children")
            time.sleep(0.1)
        lab.varve("credentials", "revoke", "leaver", "--yes", check=False)
        listed = json.loads(lab.varve("credentials", "list", "--json").stdout)
        assert all(each["revoked"] for each in listed if each["name"] == "leaver")
        time.sleep(2)
        (job,) = jobs()
        say("after the revocation:", job["state"], job["progress"])
        assert job["undo"] is None, "the rollback had begun already"
        if os.environ.get("CONTROL"):
            lab.varve("job", "cancel", job["id"])
        lab.lab("store", "--store-bandwidth", "400MB/s")
        code = lab.varve("job", "wait", job["id"], check=False).returncode
        is_changed = primary.read_bytes() != present
        return (
            is_changed,
            f"the job ends with {code}, and the volume is {'' if is_changed else 'not '}changed",
        )
