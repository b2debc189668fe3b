"""The store refuses deletions for a while, so each catalogue's `-copy` stays. Then both objects of the newest
catalogue are lost, and the site too. From the store alone, `latest` is an older moment that lacks shipped
writes, with exit 0 and no warning, and `check --from-store` finds nothing. Right: the shipped bytes, or a
refusal, or a warning that a later point may be missing. With CONTROL=1 the store refuses no deletion, and the
newest catalogue is lost all the same.
"""

import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

from case_lab import BIN, Lab, MiB, differing, main, say


PROXY = pathlib.Path(__file__).resolve().parents[1] / "rules_proxy.py"


@main
def scenario():
    keys = {"VARVE_STORE_ACCESS_KEY": "case-key", "VARVE_STORE_SECRET_KEY": "case-secret-0123456789"}
    os.environ.update(
        AWS_ACCESS_KEY_ID=keys["VARVE_STORE_ACCESS_KEY"], AWS_SECRET_ACCESS_KEY=keys["VARVE_STORE_SECRET_KEY"]
    )
    with tempfile.TemporaryDirectory() as folder:
        objects, rules, servers = (
            pathlib.Path(folder, "s/objects/varve"),
            pathlib.Path(folder, "rules.json"),
            [],
        )

        def serve(*command):
            servers.append(
                subprocess.Popen(
                    [str(word) for word in command],
                    stdout=subprocess.PIPE,
                    stderr=subprocess.DEVNULL,
                    text=True,
                    env={**os.environ, **keys},
                )
            )
            return next(url[0] for line in servers[-1].stdout if (url := re.search(r"http://\S+", line)))

        try:
            rules.write_text("{}" if os.environ.get("CONTROL") else '{"keep": true}')
            store = serve(
                BIN / "varve-lab",
                "s3",
                f"{folder}/s",
                "--store-latency",
                "1ms-5ms",
                "--store-errors",
                0,
                "--store-list-delay",
                "0s",
            )
            with Lab("--store", serve(sys.executable, PROXY, store, objects, rules)) as lab:
                lab.varve("group", "create", "g")
                disk = lab.primary("v", os.urandom(4 * MiB))
                splitter = lab.protect("h", f"g/v={disk}")
                lab.varve("wait", "g", "--protected")
                lab.varve("wait", "g", "--shipped")
                catalogues = next(f for f in (objects / "catalogues").iterdir() if f.name != "roster")
                time.sleep(12)  # far longer than the 5 s for which the manual says that this can happen
                before = set(catalogues.iterdir())
                lab.write("h", "g/v", 0, os.urandom(MiB))
                lab.varve("wait", "g", "--shipped")
                say(
                    "1 MiB is shipped; status warns of:",
                    json.loads(lab.varve("status", "--json").stdout)["warnings"],
                )
                splitter.kill()
                lab.kill(*lab.nodes, *lab.etcd)
                rules.write_text("{}")
                for newest in sorted(set(catalogues.iterdir()) - before):
                    newest.unlink()
                    say("lost", newest.name)
                done = lab.varve(
                    "restore",
                    "g@latest",
                    "--to",
                    lab.dir / "o",
                    "--from-store",
                    lab.kit,
                    "--json",
                    check=False,
                )
                check = lab.varve("check", "--from-store", lab.kit, check=False).returncode
                if done.returncode or json.loads(done.stdout)["warnings"]:
                    return 0, f"refused or warned of: exit {done.returncode}"
                blocks = differing((lab.dir / "o/v.img").read_bytes(), disk.read_bytes())
                return (
                    blocks,
                    (
                        f"latest from the store exited 0, with no warning, and lacks {blocks} shipped blocks;"
                        f" check exited {check}"
                    ),
                )
        finally:
            for server in servers:
                server.kill()
                server.wait()
