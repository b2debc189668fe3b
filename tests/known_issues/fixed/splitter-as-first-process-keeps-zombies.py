"""The splitter is the first process of a container. Its freeze holds a database's lock in a background
client, which the thaw ends: the usual way for MySQL. That client is then the splitter's child, which never
waits for it. Each bookmark leaves a zombie, until the container's limit of processes is reached.

Right: no zombie stays. CONTROL=1 puts a shell before the splitter.
"""

import os
import subprocess
import time

import psutil
from case_lab import BIN, Lab, MiB, main, say


def scenario():
    with Lab() as lab:
        with open(lab.home / "host.toml", "a") as config:
            config.write(
                f"""\n[hooks.g]\nfreeze = "sleep 600 >/dev/null 2>&1 & echo $! > {lab.dir}/lock"
thaw = "kill $(cat {lab.dir}/lock)"\n"""
            )
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(MiB))
        first = ["bash", "-c", '"$@"; exit', "init"] if os.environ.get("CONTROL") else []
        container = subprocess.Popen(
            [
                "unshare",
                "--pid",
                "--mount-proc",
                "--kill-child",
                *first,
                BIN / "varve",
                "--config",
                lab.home / "host.toml",
            ]
            + ["protect", "--state", lab.dir / "h.state", "--listen", f"unix:{lab.dir}/h.sock", f"g/v={disk}"]
        )
        lab.children.append(container)
        lab.varve("wait", "g", "--protected")
        for number in range(20):
            lab.varve("bookmark", "create", "g", f"b{number}", "--freeze")
        time.sleep(3)
        family = psutil.Process(container.pid).children(recursive=True)
        zombies = [each.name() for each in family if each.status() == psutil.STATUS_ZOMBIE]
        say(zombies)
        return len(zombies), f"20 bookmarks left {len(zombies)} zombies"


main(scenario)
