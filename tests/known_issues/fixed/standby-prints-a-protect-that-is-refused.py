"""A volume is retired by mistake. A standby still holds a moment from before that, as a delayed one does,
and is released. The `varve protect` that it prints takes the other volume back to that moment, and refuses
this one. So the application has lost its present, and has only half of its disks.

Right: the printed command serves every disk that was released. CONTROL=1 retires nothing.
"""

import json
import os

import nbd
from case_lab import Lab, MiB, main, say
from store_gateway import QUICK


@main
def scenario():
    with Lab(*QUICK) as lab:
        contents = {"data": os.urandom(MiB), "log": os.urandom(MiB)}
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", *(f"g/{name}={lab.primary(name, contents[name])}" for name in contents))
        lab.varve("wait", "g", "--protected", "--shipped")
        standby = ("standby", "g", "--to", lab.dir / "standby")
        lab.varve(*standby, "--from-store", lab.kit, "--once")
        lab.write("h", "g/data", 0, os.urandom(4096))
        splitter.terminate()
        splitter.wait()
        if not os.environ.get("CONTROL"):
            lab.varve("volume", "retire", "g/log", "--yes")

        result = json.loads(lab.varve(*standby, "--release", "--json").stdout)
        lab.listens("b", lab.protect("b", *result["protect"]["arguments"], wait=False))
        served = []
        for name, content in contents.items():
            try:
                served += [name] * (lab.connect("b", f"g/{name}").pread(MiB, 0) == content)
            except nbd.Error:
                say([line for line in lab.log("b").splitlines() if "cannot protect" in line])
        return served != list(contents), f"of data and log, the printed command serves {served}"
