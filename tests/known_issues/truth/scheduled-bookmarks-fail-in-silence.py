"""A group has scheduled, frozen bookmarks, and its host's freeze hook stops working. No bookmark is made any
more. `status` says protected with nothing to attend to, and `doctor` passes. Only logs tell.

Right: `status` or `doctor` says that scheduled bookmarks fail. CONTROL=1 leaves the hook working.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        with open(lab.home / "host.toml", "a") as config:
            config.write(f'\n[hooks.g]\nfreeze = "test ! -e {lab.dir}/broken"\nthaw = "true"\n')

        def count():
            return len(json.loads(lab.varve("bookmark", "list", "g", "--json").stdout))

        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("group", "set", "g", "--bookmark-every", "3s", "--bookmark-freeze")
        time.sleep(8)
        assert count()
        if not os.environ.get("CONTROL"):
            (lab.dir / "broken").touch()
        time.sleep(3)
        before = count()
        time.sleep(45)
        made = count() - before
        causes = [
            entry["cause"]
            for entry in json.loads(lab.varve("status", "--json", check=False).stdout)["attention"]
        ]
        doctor = lab.varve("doctor", check=False)
        say("state:", lab.show("g")["state"], "attention:", causes, "doctor: exit", doctor.returncode)
        print(lab.varve("report", check=False).stdout, end="")
        say(
            [
                line
                for log in (lab.home / "logs").glob("node*")
                for line in log.read_text().splitlines()
                if "cannot make" in line
            ][-1:]
        )
        told = any("bookmark" in cause for cause in causes) or "bookmark" in doctor.stdout
        return (
            made == 0 and not told,
            (
                f"{made} of 15 scheduled bookmarks were made; attention {causes}, doctor exited"
                f" {doctor.returncode}"
            ),
        )
