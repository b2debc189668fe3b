"""A stopped standby's image is touched, and no byte of it changes. `recover` refuses it, though the store
could show that it is right.

Right: the recovery passes. CONTROL=1 does not touch it.
"""

import os

from case_lab import BIN, Lab, MiB, main

PLAN = """
kit = "{0.kit}"
standby = "standby"
socket = "b.sock"
protect = 'exec {1}/varve protect --state {0.dir}/b.state --listen "unix:$VARVE_SOCKET" "$@"'
[[group]]
name = "g"
"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as a:
        a.varve("group", "create", "g")
        host = a.protect("a", f"g/v={a.primary('v', os.urandom(MiB))}")
        a.varve("wait", "g", "--protected", "--shipped")
        host.kill()
        a.kill(*a.nodes, *a.etcd)
        a.varve("standby", "g", "--to", a.dir / "standby", "--from-store", a.kit, "--once")
        if not os.environ.get("CONTROL"):
            (a.dir / "standby/g/v.img").touch()
        (plan := a.dir / "plan.toml").write_text(PLAN.format(a, BIN))
        with Lab("--kit", a.kit) as b:
            b.varve("adopt", "--yes", "--fence")
            done = b.varve(
                "--config", b.home / "host.toml", "recover", plan, "--report", b.dir / "r", check=False
            )
            return (
                done.returncode != 0,
                f"recover exits with {done.returncode}: {done.stderr.strip()[-160:]!r}",
            )
