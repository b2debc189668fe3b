"""A host dies, and a clone is filled from a time in its silence, with `protect --unproven`. Neither the
splitter's log nor the audit log says that the moment is unproven. Also, `standby --once --at` and `bookmark
create --at` refuse that time and say to add `--unproven`, which they then reject with exit 2.

Right (recover.md): the result says why the moment is doubtful, the audit log shows the option, and a refusal
names only a way on that works. CONTROL=1 asks the same of `restore`.
"""

import os
import time

from case_lab import Lab, MiB, main, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.varve("group", "create", "c")
        host = lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(2)
        host.kill()
        time.sleep(4)
        at = stamp()
        lab.varve("wait", "g", "--shipped")
        if os.environ.get("CONTROL"):
            said = lab.varve("restore", f"g@{at}", "--unproven", "--to", lab.dir / "o").stderr
            commands = [["restore", f"g@{at}", "--to", lab.dir / "again"]]
        else:
            lab.protect("c", "--from", f"c=g@{at}", "--fill", "--unproven", f"c/v={lab.dir}/c.img")
            lab.varve("wait", "c", "--filled")
            said = lab.log("c")
            commands = [
                ["standby", "g", "--once", "--at", at, "--to", lab.dir / "s", "--from-store", lab.kit],
                ["bookmark", "create", "g", "kept", "--pin", "--at", at],
            ]
        is_marked, is_audited = "unproven" in said, "unproven" in lab.varve("audit").stdout
        dead_ends = [
            words[0]
            for words in commands
            if "--unproven" in lab.varve(*words, check=False).stderr
            and lab.varve(*words, "--unproven", check=False).returncode == 2
        ]
        return (
            not is_marked or not is_audited or bool(dead_ends),
            f"marked: {is_marked}; audited: {is_audited}; these name an option that they reject: {dead_ends}",
        )
