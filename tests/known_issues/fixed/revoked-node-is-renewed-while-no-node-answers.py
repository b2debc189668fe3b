"""A revoked node's config is renewed while the cluster is down. That only warns, and gives it working keys.

Right: it needs `--trust-again`. CONTROL=1 leaves the cluster up.
"""

import os

from case_lab import Lab, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        config = lab.home / "config/node3.toml"
        before = config.read_text()
        lab.kill("node3")
        lab.varve("credentials", "revoke", "node3", "--yes")
        if not os.environ.get("CONTROL"):
            lab.kill("node1", "node2")
        done = lab.varve("--config", lab.home / "cluster.toml", "credentials", "renew", config, check=False)
        return config.read_text() != before, f"renew exits with {done.returncode}: {done.stderr[-150:]!r}"
