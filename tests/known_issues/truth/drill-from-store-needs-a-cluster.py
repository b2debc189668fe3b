"""docs/cli.md: with --from-store a command "needs no cluster and no config", and `drill` is listed. A drill
whose command passes exits with 2 when there is no config, and with 3 when the cluster is down. Right: it
exits 0. With CONTROL=1 the cluster stays up, and both drills have its config.
"""

import os
import subprocess

from case_lab import BIN, Lab, MiB, main, say


CONTROL = bool(os.environ.get("CONTROL"))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        if not CONTROL:
            lab.kill(*lab.nodes)
        words = "drill", "g", "--from-store", lab.kit, "--", "true"
        config = ("--config", lab.home / "admin.toml") if CONTROL else ()
        alone = subprocess.run(
            [BIN / "varve", *config, *words],
            capture_output=True,
            text=True,
            timeout=100,
            env={name: value for name, value in os.environ.items() if not name.startswith("VARVE_")},
        )
        down = lab.varve(*words, check=False)
        say("no config:", alone.stderr.strip())
        say("no cluster:", down.stderr.strip()[-120:])
        return (
            alone.returncode or down.returncode,
            f"exit {alone.returncode} with no config, and {down.returncode} with the cluster down",
        )
