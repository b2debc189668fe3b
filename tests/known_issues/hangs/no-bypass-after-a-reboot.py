"""The only host of a `slow` group reboots while the cluster is down. `varve bypass` refuses, so its
application cannot start until the cluster is back.

Right: the bypass frees it, inside a gap. CONTROL=1 leaves the splitter running.
"""

import os
import time
import uuid

from case_lab import Lab, MiB, main, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", volume := f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(3)
        lab.kill(*lab.nodes)
        if not os.environ.get("CONTROL"):
            splitter.kill()
            splitter.wait()
            (lab.dir / "boot_id").write_text(f"{uuid.uuid4()}\n")
            sh("mount", "--bind", lab.dir / "boot_id", "/proc/sys/kernel/random/boot_id")
            splitter = lab.protect("h", volume, wait=False)
        time.sleep(5)
        done = lab.varve(
            "--config", lab.home / "host.toml", "bypass", "--state", lab.dir / "h.state", "--yes", check=False
        )
        if done.returncode == 0:
            assert lab.listens("h", splitter), lab.log("h")
            lab.write("h", "g/v", 0, os.urandom(4096))
        return done.returncode != 0, f"bypass exits with {done.returncode}: {done.stderr.strip()[-160:]!r}"
