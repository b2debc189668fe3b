"""A rollback of two volumes is left unfinished, since one host returns without its state directory. As the
manual says, the operator rolls back again, to an earlier point, from before the other volume was added. That
succeeds. The other volume's splitter then takes the first rollback for lost and declares it again: its volume
is not served, and the whole group has no new point, until a third rollback.

Right: after the second rollback both are served and the group is protected. CONTROL=1: the second point has
both volumes.
"""

import os
import shutil
import time

import nbd

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        a, b = lab.primary("a", os.urandom(MiB)), lab.primary("b", os.urandom(48 * MiB))
        host = lab.protect("b", f"g/b={b}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "early")
        lab.protect("a", f"g/a={a}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "late")
        lab.write("a", "g/a", 0, os.urandom(4096))
        lab.write("b", "g/b", 0, os.urandom(48 * MiB))
        lab.varve("wait", "g", "--shipped")
        changed = b.stat().st_mtime_ns
        first = lab.spawn("rollback", "g@late", log="first")
        while b.stat().st_mtime_ns == changed:
            assert first.poll() is None, lab.log("first")
            time.sleep(0.001)
        host.kill()
        host.wait()
        shutil.rmtree(lab.dir / "b.state")
        time.sleep(2)
        lab.protect("b", "--supersede", stamp(), f"g/b={b}")
        assert first.wait(90) != 0
        for _ in range(30):
            second = lab.varve("rollback", "g@late" if os.environ.get("CONTROL") else "g@early", check=False)
            if second.returncode == 0:
                break
            time.sleep(1)
        say(second.stdout, second.stderr)
        assert second.returncode == 0
        time.sleep(5)
        protected = lab.varve("wait", "g", "--protected", "--timeout", "20s", check=False).returncode == 0

        def serves(name):
            try:
                return bool(lab.connect(name, f"g/{name}").pread(512, 0))
            except nbd.Error:
                return False

        served = {name: serves(name) for name in "ab"}
        print(lab.log("a")[-400:], end="")
        lab.restore("g@latest")
        return (
            not (protected and all(served.values())),
            f"after a rollback that succeeded: protected {protected}, served {served}",
        )
