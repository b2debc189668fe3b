"""The site is lost in a rollback, and the second one has a standby on a large device. The runbook says to run
`varve rollback` again once the splitter runs. That is refused: "Run `varve wait g --checked` first". But that
wait never passes, even once the check has ended, "as a rollback waits". The group serves no client meanwhile.

Right: the rollback works, or the wait that it names ends when it would. CONTROL=1 runs the rollback only once
the splitter's log says that the check has ended.
"""

import os
import re
import subprocess
import time

from case_lab import Lab, MiB, main, say, sh

STORE = ("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s")


def until_checked(lab):
    while "is checked" not in lab.log("b"):
        time.sleep(0.5)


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
                    until_checked(b)
                done = b.varve("rollback", "g@good", "--yes", check=False)
                if done.returncode == 0:
                    return False, "the rollback has ended"
                until_checked(b)
                waited = b.varve("wait", "g", "--checked", "--timeout", "15s", check=False)
                say(done.stderr, waited.stderr)
                return waited.returncode, f"after the check, `wait --checked` exits with {waited.returncode}"
            finally:
                sh("losetup", "--detach", device)
