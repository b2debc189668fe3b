"""1. `bisect` opens unproven moments and names one as the last that passes, with no word of it. The manual:
   "Each command that opens one warns".
2. A group is in an open gap. `drill` passes on the point before it, with none of the warning that `restore
   g@latest` gives.

Right: each says so, on standard error or in its result. With CONTROL=1 the same words are looked for in what
`restore` says of the same two points.
"""

import json
import os
import sys
import time

from case_lab import Lab, MiB, main, overwrite, say


CONTROL = bool(os.environ.get("CONTROL"))

JUDGE = """import nbd, os, sys
handle = nbd.NBD(); handle.connect_uri(f"nbd+unix:///g/a?socket={os.environ['VARVE_SOCKET']}")
sys.exit(handle.pread(1, 0)[0] >= 3)"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap")
        lab.protect("a", f"g/a={lab.primary('a', bytes(MiB))}")
        other = f"g/b={lab.primary('b', os.urandom(16 * MiB))}"
        host = lab.protect("b", other)
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "early")
        host.terminate()
        host.wait()
        for step in range(1, 5):
            time.sleep(0.7)
            lab.write("a", "g/a", 0, bytes([step]))
        host = lab.protect("b", other)
        lab.varve("wait", "g", "--protected")
        time.sleep(1)
        search = lab.varve(
            "bisect", "g", "--good", "early", "--bad", "latest", "--json", "--", sys.executable, "-c", JUDGE
        )
        good = json.loads(search.stdout)["last_good"]
        assert json.loads(lab.varve("restore", f"g@{good}", "--to", lab.dir / "o", "--json").stdout)[
            "unproven"
        ]
        if CONTROL:
            search = lab.varve("restore", f"g@{good}", "--to", lab.dir / "q")
        silent = ["bisect"] * ("unproven" not in search.stdout + search.stderr)
        say(f"restore calls {good} unproven; bisect named it, and warned: {not silent}")

        host.terminate()
        host.wait()
        overwrite(lab.dir / "b.img", os.urandom(MiB))
        lab.protect("b", "--copy-rate", "50KB/s", other)
        lab.write("a", "g/a", 0, b"later")
        for _ in range(60):
            latest = lab.varve(
                "restore",
                "g@latest",
                "--volume",
                "none",
                "--to",
                lab.dir / "p",
                "--from-store",
                lab.kit,
                check=False,
            )
            if "protection has lapsed" in latest.stderr:
                break
            time.sleep(1)
        assert "protection has lapsed" in latest.stderr
        words = (
            ("restore", "g@latest", "--to", lab.dir / "r")
            if CONTROL
            else ("drill", "g", "--json", "--", "true")
        )
        drill = lab.varve(*words, check=False)
        say("restore:", latest.stderr.splitlines()[0][25:])
        say("drill: exit", drill.returncode, " ".join(drill.stdout.split()), repr(drill.stderr))
        silent += ["drill"] * (
            drill.returncode == 0
            and not any(word in drill.stdout + drill.stderr for word in ("lapsed", "gap", "last proven"))
        )
        return silent, f"no warning from: {silent}"
