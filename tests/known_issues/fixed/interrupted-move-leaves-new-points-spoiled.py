"""A cluster moves onto a mirror that lacks its last commit, and its nodes are killed after `adopt` has taken
the bucket, but before it has healed the present. Run again, `adopt` exits with 0 and heals nothing. `wait
--protected --shipped` succeeds, but new writes cannot be restored: `latest` exits with 6.

Right: the second `adopt` ends the work, or fails until new points are whole. CONTROL=1 kills the nodes after
the first `adopt` has ended.
"""

import os
import signal
import time
import tomllib

from case_lab import Lab, MiB, main, say
from store_gateway import QUICK, start_store

ADOPT = ("adopt", "--yes", "--accept-loss", "g")


@main
def scenario():
    with Lab(*QUICK) as lab:
        url, kit = start_store(lab.dir / "second"), lab.dir / "mirror.toml"

        def objects(word):
            return {file for file in (lab.dir / "second").rglob("*") if word in str(file)}

        def write_and_ship():
            lab.write("h", "g/v", 0, os.urandom(MiB))
            lab.varve("wait", "g", "--protected", "--shipped", "--timeout=60s")

        lab.varve("group", "create", "g")
        primary = lab.primary("v", os.urandom(8 * MiB))
        lab.protect("h", f"g/v={primary}")
        write_and_ship()
        lab.varve("mirror", "--from-store", lab.kit, "--to", url, "--kit", kit, "--once")
        write_and_ship()
        write_and_ship()
        lab.kill(*lab.processes("store"), *lab.nodes)
        first, second = (tomllib.loads(each.read_text())["store"] for each in (lab.kit, kit))
        for node in lab.nodes:
            config = lab.home / f"config/{node}.toml"
            for setting in ("url", "access_key", "secret_key"):
                config.write_text(config.read_text().replace(f'"{first[setting]}"', f'"{second[setting]}"'))
        lab.start(*lab.nodes)
        time.sleep(5)
        pids, stamps = [node["pid"] for node in lab.processes("node").values()], objects("stamps")
        assert all(pid > 1 for pid in pids)
        adopt = lab.spawn(*ADOPT)
        while adopt.poll() is None and (os.environ.get("CONTROL") or objects("stamps") <= stamps):
            time.sleep(0.005)
        time.sleep(0.25)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        adopt.kill()
        time.sleep(1)
        lab.start(*lab.nodes)
        time.sleep(5)
        say(lab.varve(*ADOPT).stdout)
        time.sleep(30)
        write_and_ship()
        say(lab.varve("status", check=False).stdout)
        lab.kit = kit
        code, images = lab.restore("g@latest", from_store=True)
        return images.get("v") != primary.read_bytes(), f"adopt and wait succeed; latest exits with {code}"
