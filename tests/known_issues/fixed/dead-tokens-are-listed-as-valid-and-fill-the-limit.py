"""A viewer makes 100 tokens for a year, and the certificate that made them expires, which ends them all.
`credentials list` still says that each expires in a year. The name is enrolled again, and cannot make a
token: it "has 100 tokens".

Right: a token that has ended is not listed as valid, and does not count. CONTROL=1 revokes the name instead.
"""

import json
import os
import time

from case_lab import Lab, main, stamp


@main
def scenario():
    with Lab("--store-errors", "0") as lab:
        enrol = ("--config", lab.home / "cluster.toml", "enrol", "viewer", "bob", "--out")
        old, new = lab.dir / "old.toml", lab.dir / "new.toml"
        lab.varve(*enrol, old, "--valid", "45s")
        expired = time.monotonic() + 47
        for _ in range(100):
            lab.varve("--config", old, "token", "--valid", "365d")
        if os.environ.get("CONTROL"):
            lab.varve("credentials", "revoke", "bob", "--yes")
        time.sleep(max(0, expired - time.monotonic()))

        valid = sum(
            entry["kind"] == "token" and not entry["revoked"] and entry["expires"] > stamp()
            for entry in json.loads(lab.varve("credentials", "list", "--json").stdout)
        )
        lab.varve(*enrol, new)
        done = lab.varve("--config", new, "token", check=False)
        figure = (
            f"{valid} are listed as valid, and `token` exits with {done.returncode} {done.stderr.strip()}"
        )
        return valid or done.returncode, figure
