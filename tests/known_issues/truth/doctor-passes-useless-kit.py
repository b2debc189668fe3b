"""docs/operate.md ends a change of keys with `varve doctor --kit recovery-kit.toml`, under the
administrator's daily config. That passes a kit which restores nothing of this cluster: one that names an
empty prefix, and the kit of another (say, the trial) cluster.

Right: a warning or a problem for both, since this cluster has shipped history that neither kit reaches. With
CONTROL=1 the kit is this cluster's own.
"""

import json
import os

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab() as lab, Lab() as trial:
        for each, group in ((lab, "orders"), (trial, "try")):
            each.varve("group", "create", group)
            each.protect("h", f"{group}/v={each.primary('v', os.urandom(MiB))}")
            each.varve("wait", group, "--protected")
            each.varve("wait", group, "--shipped")
        typo = lab.dir / "typo.toml"
        typo.write_text(lab.kit.read_text().replace('/varve"', '/varve/old"'))
        passed = []
        for name, kit in (
            [("its own", lab.kit)]
            if os.environ.get("CONTROL")
            else [("an empty prefix", typo), ("another cluster's", trial.kit)]
        ):
            report = json.JSONDecoder().raw_decode(
                lab.varve("doctor", "--kit", kit, "--json", check=False).stdout
            )[0]
            findings = [
                (f["severity"], f["fact"].split("toml ")[-1])
                for f in report["findings"]
                if f["subject"] == "recovery kit"
            ]
            restore = lab.varve(
                "restore", "orders@latest", "--to", lab.dir / "out", "--from-store", kit, check=False
            )
            say(f"{name}: doctor says {findings}; a restore with it exits {restore.returncode}")
            if restore.returncode and all(severity == "ok" for severity, _ in findings):
                passed.append(name)
        return passed, f"useless kits that doctor called ok: {passed}"
