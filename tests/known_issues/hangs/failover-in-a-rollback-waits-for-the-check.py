"""The site is lost in a rollback, and the second one has a standby on a large device. The group is not served
until the rollback is run again, and that is refused until all of the device has been read.

Right: the rollback works at once. CONTROL=1 waits for the check first.
"""

import os
import re
import subprocess
import time

from case_lab import Lab, MiB, main, sh

STORE = ("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s")


@main
def scenario():
    with Lab(*STORE, "--set", "node.upload_cache=0") as a:
        a.varve("group", "create", "g")
        os.truncate(data := a.primary("data", os.urandom(16 * MiB)), 24 << 30)
        host = a.protect("a", f"g/data={data}")
        a.varve("wait", "g", "--protected")
        a.varve("bookmark", "create", "g", "good")
        a.write("a", "g/data", 0, os.urandom(16 * MiB))
        a.varve("wait", "g", "--shipped")
        standby = ("standby", "g", "--to", a.dir / "standby")
        a.varve(*standby, "--from-store", a.kit, "--once")
        a.spawn(*standby, "--from-store", a.kit, "--every", "300ms", log="standby")
        a.lab("store", "--store-bandwidth", "300KB/s")  # So that it lasts.
        a.spawn("rollback", "g@good", "--yes", "--no-undo-check")
        while "a rollback has begun" not in a.log("standby"):
            time.sleep(0.2)
        host.kill()
        a.kill(*a.nodes, *a.etcd)
        a.lab("store", "--store-bandwidth", "400MB/s")

        with Lab("--kit", a.kit) as b:
            b.varve("adopt", "--yes", "--fence")
            point = re.search(r"--from (\S+)", a.varve(*standby, "--release").stdout)[1]
            attach = ["losetup", "--find", "--show", "--direct-io=on", a.dir / "standby/g/data.img"]
            device = subprocess.check_output(attach, text=True).strip()
            try:
                b.protect("b", "--from", point, f"g/data={device}")
                if os.environ.get("CONTROL"):
                    b.varve("wait", "g", "--checked", "--timeout", "5m")
                done = b.varve("rollback", "g@good", "--yes", check=False)
                return done.returncode, f"the rollback exits with {done.returncode}: {done.stderr[-120:]!r}"
            finally:
                sh("losetup", "--detach", device)
