"""While the store is down, the nodes' machines go back to snapshots with their memory, past one host's saved
write. That host dies. A later moment has another host's next write without it, and passes for exact. No
process can be copied here, so the originals are paused, and copies of their disks run meanwhile in namespaces
of their own.

Right: the moment has both writes, or is not called exact. CONTROL=1 goes back without the memory.
"""

import json
import os
import signal
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say, sh, stamp

FUTURE = """
ip link set lo up
mount --bind "$1/future" "$1/lab"
"$0/varve-lab" up "$1/lab" --store-errors 1
exec "$0/varve" --config "$1/lab/host.toml" protect --state "$1/a.state" --listen "unix:$1/a.sock" "$2"
"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.lab("credentials", "other")
        lab.varve("group", "create", "g")
        first = lab.protect("a", volume := f"g/a={lab.primary('a', bytes(MiB))}")
        lab.protect("b", f"g/b={lab.primary('b', bytes(MiB))}", config="other.toml")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(3)
        first.kill()
        lab.signal(signal.SIGSTOP, *(machines := [*lab.nodes, *lab.etcd]))
        sh("cp", "-a", "--sparse=always", lab.home, lab.dir / "future")
        unshare = "unshare --net --pid --mount-proc --kill-child sh -ec".split()
        future = subprocess.Popen([*unshare, FUTURE, BIN, lab.dir, volume])
        assert lab.listens("a", future)
        lab.write("a", "g/a", 0, saved := os.urandom(MiB))
        future.kill()
        future.wait()

        if os.environ.get("CONTROL"):
            lab.kill(*machines)
            lab.start(*machines)
        else:
            lab.signal(signal.SIGCONT, *machines)
        lab.write("b", "g/b", 0, os.urandom(MiB))
        time.sleep(5)
        moment = stamp()
        time.sleep(2)
        done = lab.varve("restore", f"g@{moment}", "--to", lab.dir / "o", "--json", check=False)
        say(done.stderr)
        is_exact = done.returncode == 0 and not json.loads(done.stdout)["warnings"]
        is_torn = is_exact and (lab.dir / "o/a.img").read_bytes() != saved
        return (
            is_torn,
            f"a later moment exits with {done.returncode}, and is {'' if is_torn else 'not '}torn in silence",
        )
