"""The first bucket is lost while its mirror is one commit behind, and the cluster moves with `--accept-loss`.
That commit is then recorded as damage, and not as a gap, so `check` fails for as long as it is retained.

Right: `check` passes. CONTROL=1 lets the mirror catch up.
"""

import os
import subprocess
import time
import tomllib

from case_lab import BIN, Lab, MiB, main, say

QUICK = ("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s")


def second_store(lab):
    keys = {"VARVE_STORE_ACCESS_KEY": "second", "VARVE_STORE_SECRET_KEY": "second-secret"}
    command = [BIN / "varve-lab", "s3", lab.dir / "second", *QUICK]
    lab.children.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | keys))
    os.environ.update(AWS_ACCESS_KEY_ID="second", AWS_SECRET_ACCESS_KEY="second-secret")
    return lab.children[-1].stdout.readline().split()[-1]


@main
def scenario():
    with Lab(*QUICK) as lab:
        url, kit = second_store(lab), lab.dir / "mirror.toml"
        mirror = ("mirror", "--from-store", lab.kit, "--to", url, "--kit", kit, "--once")
        lab.varve("group", "create", "g")
        primary = lab.primary("v", os.urandom(MiB))
        lab.protect("h", f"g/v={primary}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve(*mirror)
        lab.write("h", "g/v", 0, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")
        lab.kill(*lab.nodes)
        if os.environ.get("CONTROL"):
            lab.varve(*mirror)
        lab.kill(*lab.processes("store"))
        first, second = (tomllib.loads(each.read_text())["store"] for each in (lab.kit, kit))
        for node in lab.nodes:
            config = lab.home / f"config/{node}.toml"
            for setting in ("url", "access_key", "secret_key"):
                config.write_text(config.read_text().replace(f'"{first[setting]}"', f'"{second[setting]}"'))
        lab.start(*lab.nodes)
        lab.write("h", "g/v", 8192, os.urandom(4096))
        time.sleep(10)
        for consent in ([], ["--accept-loss", "g"], ["--accept-loss", "g", "--fence"]):
            done = lab.varve("adopt", "--yes", *consent, check=False)
            say("adopt", *consent, "exit", done.returncode, done.stderr.strip()[-500:])
            if done.returncode == 0:
                break
        lab.varve("wait", "g", "--protected", "--shipped")
        code = lab.varve("check", check=False).returncode
        return code, f"after the move, check exits with {code}"
