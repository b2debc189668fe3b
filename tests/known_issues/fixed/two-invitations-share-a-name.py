"""The administrator of the groups dev-* invites a name for which another group's invitation is open.
The two hosts then share one record, so hers hides that the other cannot protect a volume.

Right: the other group still needs attention. CONTROL=1 has her invite a name of her own.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        for group in ("payroll", "dev-a"):
            lab.varve("group", "create", group)
        ada = lab.home / "ada.toml"
        enrol = ("--config", lab.home / "cluster.toml", "enrol")
        lab.varve(*enrol, "admin", "ada", "--out", ada, "--groups", "dev-*")
        token = lab.varve("invite", "db7", "--groups", "payroll").stdout.strip()
        name = "dev1" if os.environ.get("CONTROL") else "db7"
        hers = lab.varve("--config", ada, "invite", name, check=False)
        if hers.returncode != 0:
            return False, "her invitation is refused"

        def causes():
            return [each["cause"] for each in lab.show("payroll")["attention"]]

        lab.varve("join", token, "-o", lab.home / "real.toml")
        volumes = f"payroll/data={lab.primary('data', bytes(MiB))}", f"payroll/wal={lab.dir}/missing.img"
        lab.protect("real", *volumes, config="real.toml")
        time.sleep(5)
        say("before:", before := causes())
        assert "volume-failed" in before

        if lab.varve("join", hers.stdout.strip(), "-o", lab.home / "hers.toml", check=False).returncode != 0:
            return False, "her host is refused"
        lab.protect("hers", f"dev-a/data={lab.primary('dev', bytes(MiB))}", config="hers.toml")
        lab.varve("wait", "dev-a", "--protected")
        time.sleep(5)
        after = causes()
        return (
            "volume-failed" not in after,
            f"payroll is {lab.show('payroll')['state']}, with the causes {after}",
        )
