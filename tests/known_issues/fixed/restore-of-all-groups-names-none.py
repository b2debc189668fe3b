"""`restore --all` is audited by those words, so the audit log does not say which groups were read.

Right: it names each. CONTROL=1 names the group on the command line.
"""

import json
import os

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "payroll")
        lab.protect("h", f"payroll/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "payroll", "--protected")
        lab.varve(
            "restore",
            "payroll" if os.environ.get("CONTROL") else "--all",
            "--at",
            "latest",
            "--to",
            lab.dir / "o",
        )
        entries = json.loads(lab.varve("audit", "--json").stdout)
        reads = [entry["detail"] for entry in entries if entry["action"] == "read-history"]
        return "payroll" not in str(reads), f"the audit log's reads are {reads}"
