"""A viewer asks for 140 tokens at once. Over 100 are granted, and all of those are listed.

Right: a name has at most 100. CONTROL=1 asks for them one after another.
"""

import json
import os

from case_lab import Lab, main


@main
def scenario():
    with Lab("--store-errors", "0") as lab:
        for name in ("ann", "bob", "cat", "dan", "eve"):  # It is a race, so there are several tries.
            lab.lab("credentials", name, "--role", "viewer")
            asking = []
            for _ in range(140):
                asking.append(lab.spawn("token", config=f"{name}.toml"))
                if os.environ.get("CONTROL"):
                    asking[-1].wait()
            granted = sum(process.wait() == 0 for process in asking)
            listed = json.loads(lab.varve("credentials", "list", "--json").stdout)
            held = sum(entry["kind"] == "token" and entry["name"] == name for entry in listed)
            if held > 100:
                break
        return held > 100, f"{granted} of 140 were granted, and {name} has {held} tokens"
