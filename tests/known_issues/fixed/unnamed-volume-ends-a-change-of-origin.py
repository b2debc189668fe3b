"""One host's volume is filled from a bookmark with `--from g@good`, while another host's old splitter runs.
`latest` then has one volume from the bookmark and one from the old present, with no warning.

Right: that start is refused, and names the `--from` that takes one volume back alone. CONTROL=1 stops the
other splitter first.
"""

import os
import re

from case_lab import Lab, main, say


@main
def scenario():
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms") as lab:
        lab.varve("group", "create", "g")
        old = {n: lab.protect(n, f"g/{n}={lab.primary(n, b'monday..' * 131072)}") for n in ("data", "wal")}
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        for name in old:
            lab.write(name, f"g/{name}", 0, b"friday..")
        for name in old if os.environ.get("CONTROL") else ["data"]:
            old[name].terminate()
            old[name].wait()
        disk = f"g/data={lab.dir}/new.img"
        if lab.listens("new", lab.protect("new", "--from", "g@good", "--fill", disk, wait=False)):
            lab.varve("wait", "g", "--protected", "--timeout", "5s", check=False)
            held = {name: image[:6] for name, image in lab.restore("g@latest")[1].items()}
            return len(set(held.values())) > 1, f"`latest` has {held}"
        say(lab.log("new"))
        lab.protect("new", "--from", re.search("`--from (g/data@.*?)`", lab.log("new"))[1], "--fill", disk)
        lab.varve("wait", "g", "--protected", "--filled")
        return False, "the start is refused, and the `--from` that it names goes on"
