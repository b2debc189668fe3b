"""The store moves the packs to an archive class, so they cannot be read. Restores and `check` fail, but the
group stays `protected`, and nothing needs attention.

Right: `status` reports it once a check has failed.
"""

import json
import os
import pathlib
import subprocess
import sys
import time

from case_lab import Lab, MiB, main


PROXY = pathlib.Path(__file__).resolve().parents[1] / "rules_proxy.py"


@main
def scenario():
    with Lab("--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        rules, objects = lab.dir / "rules.json", lab.home / "data/store/objects/varve"
        rules.write_text("{}")
        url = f"http://{lab.processes()['store']['address']}/varve"
        lab.children.append(
            subprocess.Popen([sys.executable, PROXY, url, objects, rules], stdout=subprocess.PIPE, text=True)
        )
        front = lab.children[-1].stdout.readline().strip()
        lab.kill(*lab.nodes)
        for node in lab.nodes:
            config = lab.home / f"config/{node}.toml"
            config.write_text(config.read_text().replace(url, front))
        lab.start(*lab.nodes)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(4 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")

        packs = [f"packs/{pack.name.removesuffix('+object')}" for pack in objects.glob("packs/*+object")]
        (lab.dir / "new.json").write_text(json.dumps({"archived": packs}))
        (lab.dir / "new.json").rename(rules)
        assert lab.varve("check", "--read-data", check=False).returncode and lab.restore("g@latest")[0]
        time.sleep(15)
        attention = json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
        return not attention, f"nothing restores; state: {lab.show('g')['state']}; attention: {attention}"
