"""The command exits with 125 ("cannot tell") at --good, and fails at every later moment. `bisect` exits 0,
and reports --good as "the last moment that passes", with no moment skipped. The same holds for --bad and "the
first that fails".

Right: it names as good only a moment that passed and as bad only one that failed, or it exits with an error.
With CONTROL=1 the command passes at --good and fails at --bad, and never exits with 125.
"""

import json
import os
import sys

from case_lab import Lab, MiB, main, say


JUDGE = """import nbd, os, sys
handle = nbd.NBD(); handle.connect_uri(f"nbd+unix:///g/v?socket={os.environ['VARVE_SOCKET']}")
code = int(sys.argv[1 + handle.pread(1, 0)[0]])
print(os.environ["VARVE_POINT"], code, file=open(sys.argv[-1], "a")); sys.exit(code)"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "early")
        for step in 1, 2, 3:
            lab.write("h", "g/v", 0, bytes([step]) * 4096)
        wrong = 0
        for codes in (125, 1, 1, 1), (0, 0, 0, 125):
            log = lab.dir / f"verdicts{codes[0]}"
            if os.environ.get("CONTROL"):
                codes = 0, *codes[1:3], 1
            done = lab.varve(
                "bisect",
                "g",
                "--good",
                "early",
                "--bad",
                "latest",
                "--json",
                "--",
                sys.executable,
                "-c",
                JUDGE,
                *codes,
                log,
                check=False,
            )
            verdicts = dict(line.split() for line in log.read_text().splitlines())
            say(
                "the command's codes after 0 to 3 writes:",
                codes,
                "- bisect exits",
                done.returncode,
                " ".join(done.stdout.split()),
            )
            if done.returncode == 0:
                result = json.loads(done.stdout)
                good, bad = verdicts.get(result.get("last_good"), "0"), verdicts.get(
                    result.get("first_bad"), "1"
                )
                say("at last_good it exited with", good, "and at first_bad with", bad)
                wrong += good != "0" or bad != "1"
        return wrong, f"{wrong} of 2 searches named a moment that was never judged"
