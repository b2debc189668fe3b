"""The site is lost while a group is in a gap, and its plan fills empty disks. `recover --test` passes,
but the real run fails with "no splitter serves", and no application starts.

The plan gives its splitter `--from g/VOLUME@latest --fill`. That is refused, since `latest` lies before the
gap, and the log has records from inside it. The test makes no such check, and `recover` does not name the way
on. A plan with a standby takes the same moment.

Right: a test that passes means that the real run would, and the site can be lost in a gap. CONTROL=1 opens no
gap.
"""

import os
import time

from case_lab import BIN, Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as a:
        a.varve("group", "create", "g")
        data = a.primary("data", os.urandom(8 * MiB))
        volumes = (f"g/data={data}", f"g/wal={a.primary('wal', os.urandom(MiB))}")
        host = a.protect("a", *volumes)
        a.varve("wait", "g", "--protected", "--shipped")
        a.varve("bookmark", "create", "g", "before")
        host.terminate()
        host.wait()
        if not os.environ.get("CONTROL"):
            overwrite(data, os.urandom(8 * MiB))
        host = a.protect("a", "--copy-rate", "20KB/s", *volumes)
        time.sleep(2)
        a.write("a", "g/wal", 0, b"later")
        a.varve("bookmark", "pin", "g", "before")  # A change of bookmarks is committed soon.
        time.sleep(12)
        host.kill()
        a.kill(*a.nodes, *a.etcd)

        (plan := a.dir / "plan.toml").write_text(
            f"""
            kit = "{a.kit}"
            socket = "b.sock"
            protect = 'exec {BIN}/varve protect --state {a.dir}/b.state --listen "unix:$VARVE_SOCKET" "$@"'
            [[group]]
            name = "g"
            disks = {{data = "b-data.img", wal = "b-wal.img"}}
        """
        )
        test = a.varve("recover", plan, "--test", "--report", a.dir / "test", check=False)
        with Lab("--kit", a.kit) as b:
            b.varve("adopt", "--yes", "--fence")
            real = b.varve(
                "--config", b.home / "host.toml", "recover", plan, "--report", b.dir / "r", check=False
            )
            say(real.stderr[-200:], *[log.read_text()[-400:] for log in b.dir.glob("r/protect.log")])
            return (
                test.returncode == 0 and real.returncode != 0,
                f"the test exited with {test.returncode}, and the real run with {real.returncode}",
            )
