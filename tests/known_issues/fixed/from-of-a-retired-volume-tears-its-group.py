"""A host is lost, and its volume is retired. It is then filled `--from` a bookmark of the whole group, from
before its last writes, while the other host's splitter runs on. Nothing is refused, and `latest` has one
volume from the bookmark and one from the present, as exact.

Right (first-write.md): "Another host has a volume that was written after the point: stop its splitter first,
or the start is refused". CONTROL=1 does not retire it.
"""

import json
import os

from case_lab import Lab, main


@main
def scenario():
    names = ("data", "wal")
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        hosts = {n: lab.protect(n, f"g/{n}={lab.primary(n, b'monday..' * 131072)}") for n in names}
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "for-host-host")
        for name in names:
            lab.write(name, f"g/{name}", 0, b"friday..")
        hosts["data"].terminate()
        hosts["data"].wait()
        if not os.environ.get("CONTROL"):
            lab.varve("volume", "retire", "g/data", "--yes")
        new = lab.protect("new", "--from", "g@for-host-host", "--fill", f"g/data={lab.dir}/new", wait=False)
        if not lab.listens("new", new, 30):
            assert "Stop that splitter first" in lab.log("new"), lab.log("new")
            return False, "the start is refused"
        waited = lab.varve("wait", "g", "--filled", "--protected", "--timeout", "15s", check=False)
        done = lab.varve("restore", "g@latest", "--to", lab.dir / "o", "--json", check=False)
        held = {image.stem: image.read_bytes()[:6] for image in (lab.dir / "o").glob("*.img")}
        warnings = json.loads(done.stdout).get("warnings")
        is_torn = done.returncode == 0 and not warnings and len(set(held.values())) > 1
        return is_torn, f"wait exits with {waited.returncode}; `latest` has {held}, warnings: {warnings}"
