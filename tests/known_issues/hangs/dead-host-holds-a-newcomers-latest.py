"""A `slow` group's only splitter dies, and another joins with a volume of its own. The group's `latest` lacks
the newcomer's saved writes for as long as the first is silent.

Right: `latest` has them. CONTROL=1 stops the first cleanly. With MISSING=1 the first itself reboots, and
returns with one of two volumes.
"""

import os
import time
import uuid

from case_lab import Lab, MiB, main, say, sh, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        a, b = (f"g/{name}={lab.primary(name, os.urandom(MiB))}" for name in "ab")
        second = "first" if os.environ.get("MISSING") else "second"
        first = lab.protect("first", a, *[b] * (second == "first"))
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(2)
        first.terminate() if os.environ.get("CONTROL") else first.kill()
        first.wait()
        if second == "first":
            (lab.dir / "boot_id").write_text(f"{uuid.uuid4()}\n")
            sh("mount", "--bind", lab.dir / "boot_id", "/proc/sys/kernel/random/boot_id")
        lab.protect(second, b)
        lab.varve("wait", "g", "--protected", "--timeout=15s", check=False)
        lab.write(second, "g/b", 0, b"x" * 4096)
        time.sleep(0.5)
        moment = stamp()
        time.sleep(15)
        say(lab.varve("group", "show", "g").stdout)
        code = lab.varve(
            "restore", f"g@{moment}", "--volume", "b", "--to", lab.dir / "o", check=False
        ).returncode
        in_latest = lab.restore("g@latest")[1].get("b", b"")[:4] == b"xxxx"
        return not in_latest, f"`--volume` exits with {code}; `latest` has the saved write: {in_latest}"
