"""The newest catalogue of a group is damaged, so `restore g@latest --from-store` fails with 6. `drill
--from-store`, which is to prove the recovery kit, takes an older catalogue without a word, passes, and is
recorded as passed.

Right: the drill fails as the restore does, or it runs on a point with the shipped write. CONTROL=1 damages no
catalogue.
"""

import json
import os
import sys

from case_lab import Lab, MiB, main, overwrite, say


CONTROL = bool(os.environ.get("CONTROL"))

READ = """import nbd, os, sys
handle = nbd.NBD(); handle.connect_uri(f"nbd+unix:///g/v?socket={os.environ['VARVE_SOCKET']}")
open(sys.argv[1], "wb").write(handle.pread(1 << 20, 0))"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-list-delay", "0s") as lab:
        old, new = os.urandom(MiB), os.urandom(MiB)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', old)}")
        lab.varve("wait", "g", "--protected", "--shipped")

        def catalogues():
            return {
                path
                for path in lab.home.glob("data/store/objects/varve/catalog*/*/*")
                if path.parent.name != "roster"
            }

        before = catalogues()
        lab.write("h", "g/v", 0, new)
        lab.varve("wait", "g", "--shipped")
        for path in () if CONTROL else catalogues() - before:
            overwrite(path, bytes(64), path.stat().st_size - 64)
        code, _ = lab.restore("g@latest", from_store=True)
        assert code == (0 if CONTROL else 6)
        drill = lab.varve(
            "drill",
            "g",
            "--from-store",
            lab.kit,
            "--",
            sys.executable,
            "-c",
            READ,
            lab.dir / "seen",
            check=False,
        )
        say("drill: exit", drill.returncode, drill.stdout.strip(), "- warnings:", repr(drill.stderr))
        say("status:", json.loads(lab.varve("status", "--json", check=False).stdout).get("drills"))
        stale = drill.returncode == 0 and (lab.dir / "seen").read_bytes() != new
        return stale, f"the drill exited {drill.returncode}" + " on a point without the shipped write" * stale
