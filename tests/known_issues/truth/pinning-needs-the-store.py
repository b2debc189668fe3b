"""retention.md says that bookmarks need etcd but not the store. Once a group has a thinned point, as every
group has after --keep-all, making a pinned bookmark of the present reads the list of thinned points from the
store. In an outage of the store it fails with 3, as does `bookmark pin`.

Right: both succeed, as they do for a group that has not been thinned yet (CONTROL=1).
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve(
            "group",
            "create",
            "g",
            "--keep-all",
            "1h" if os.environ.get("CONTROL") else "3s",
            "--keep",
            "2s:1h",
        )
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        for _ in range(8):
            lab.write("h", "g/v", 0, os.urandom(4096))
            time.sleep(1)
        lab.varve("wait", "g", "--shipped")
        lab.varve("gc")
        lab.varve("group", "set", "g", "--keep-all", "1h")
        lab.lab("store", "--store-errors", "1")
        time.sleep(1)
        codes = []
        for words in (["create", "g", "plain"], ["create", "g", "pinned", "--pin"], ["pin", "g", "plain"]):
            done = lab.varve("bookmark", *words, check=False)
            say("bookmark", *words, f"exit {done.returncode}:", (done.stdout + done.stderr).strip())
            codes.append(done.returncode)
        assert codes[0] == 0
        return (
            any(codes),
            (
                f"with the store down, `bookmark create --pin` exits with {codes[1]}, and `bookmark pin` with"
                f" {codes[2]}"
            ),
        )
