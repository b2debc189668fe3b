"""The audit log now takes every positional word of a command, and for `bisect` those include the user's own
test, with its arguments. So a password on that command line is sent to the cluster, kept in etcd, written to
the nodes' logs, and shown by `varve audit`. Release 0.4.0 records only `bisect g`.

Right: the entry names the group, and not the words after `--`. CONTROL=1 gives the test no password.
"""

import os

from case_lab import Lab, MiB, main, say
from store_gateway import QUICK

PASSWORD = "an-example-password"


@main
def scenario():
    with Lab(*QUICK) as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lab.write("h", "g/v", 0, os.urandom(4096))
        test = ["true"] if os.environ.get("CONTROL") else ["env", f"PGPASSWORD={PASSWORD}", "true"]
        lab.varve("bisect", "g", "--good", "good", "--bad", "latest", "--", *test, check=False)
        audit = lab.varve("audit").stdout
        say(audit)
        assert "bisect g" in audit
        logs = sum(PASSWORD in log.read_text(errors="replace") for log in lab.home.rglob("node*.log"))
        return PASSWORD in audit, f"the password is in {audit.count(PASSWORD)} entries and {logs} nodes' logs"
