"""A volume is retired by mistake, and the group is restored to a point before that. The `varve protect` that
the restore prints takes the other volume back to that point, and refuses this one. So the application has
lost its present, and has only half of its disks.

Right: the printed command serves every image that was restored. CONTROL=1 retires nothing.
"""

import json
import os

import nbd
from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        contents = {"data": os.urandom(MiB), "log": os.urandom(MiB)}
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", *(f"g/{name}={lab.primary(name, contents[name])}" for name in contents))
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lab.write("h", "g/data", 0, os.urandom(4096))
        splitter.terminate()
        splitter.wait()
        if not os.environ.get("CONTROL"):
            lab.varve("volume", "retire", "g/log", "--yes")

        result = json.loads(lab.varve("restore", "g@good", "--to", lab.dir / "out", "--json").stdout)
        lab.listens("h", lab.protect("h", *result["protect"]["arguments"], wait=False))
        served = []
        for name, content in contents.items():
            try:
                served += [name] * (lab.connect("h", f"g/{name}").pread(MiB, 0) == content)
            except nbd.Error:
                say([line for line in lab.log("h").splitlines() if "cannot protect" in line])
        return served != list(contents), f"of data and log, the printed command serves {served}"
