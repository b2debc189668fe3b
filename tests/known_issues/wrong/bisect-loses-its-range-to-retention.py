"""`varve bisect --good TIME --bad latest` runs through the cluster, with a slow test, while the bad write is
near the end of --keep-all. The command holds no moment. `latest` was unshipped, so it loads a newer
catalogue, which a collection has thinned meanwhile. It then searches only what is left, exits with 0, and
names a first failing moment that is many writes after the bad one, with nothing skipped.

Right: it names the very write, as it does when retention is not near (CONTROL=1).
"""

import json
import os
import sys
import time

from case_lab import Lab, MiB, main, say, stamp


TEST = """
import nbd, os, sys, time
if not os.path.exists(sys.argv[1]):
    open(sys.argv[1], "w").close(); time.sleep(25)
handle = nbd.NBD(); handle.connect_uri(f"nbd+unix:///g/v?socket={os.environ['VARVE_SOCKET']}")
sys.exit(handle.pread(3, 0) == b"bad")
"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve(
            "group",
            "create",
            "g",
            "--keep-all",
            "1h" if os.environ.get("CONTROL") else "40s",
            "--keep",
            "none",
        )
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        good = stamp()
        for number in range(20):
            if number == 10:
                before = stamp()
            lab.write("h", "g/v", 0 if number == 10 else 4096, b"bad" if number == 10 else os.urandom(4096))
            if number == 10:
                after = stamp()
            time.sleep(0.05)
        for _ in range(60):
            time.sleep(0.5)
            lab.write("h", "g/v", 8192, os.urandom(4096))
        search = lab.spawn(
            "bisect",
            "g",
            "--good",
            good,
            "--bad",
            "latest",
            "--json",
            "--",
            sys.executable,
            "-c",
            TEST,
            lab.dir / "begun",
            log="bisect",
        )
        while search.poll() is None:
            lab.write("h", "g/v", 8192, os.urandom(4096))
            time.sleep(0.5)
        log = lab.log("bisect")
        say(log)
        say("the bad write was made between", before, "and", after)
        if search.returncode:
            return True, f"bisect exits with {search.returncode}"
        found = json.loads(log[log.index("{") :])
        is_right = before < found["first_bad"] < after
        return not is_right, f"exit 0, {found['skipped']} skipped; it names the bad write: {is_right}"
