"""Two hosts of a group have gone back to a bookmark, and have been written again. One then starts `--from`
that bookmark once more, while the other's splitter runs on. Nothing is refused, and `latest` has one volume
from the bookmark and one from the present, as exact. FIRST=fill goes back the first time by `--from`, and not
by a rollback.

Right (first-write.md): "Another host has a volume that was written after the point: stop its splitter first,
or the start is refused". CONTROL=1 has not gone back before.
"""

import json
import os
import shutil

from case_lab import Lab, main


@main
def scenario():
    names = ("data", "wal")
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:

        def write(content):
            for name in names:
                lab.write(name, f"g/{name}", 0, content)

        def stop(name):
            hosts[name].terminate()
            hosts[name].wait()

        def fill(name, disk):
            shutil.rmtree(lab.dir / f"{name}.state")
            words = ("--from", "g@good", "--fill", f"g/{name}={lab.dir}/{disk}-{name}.img")
            hosts[name] = lab.protect(name, *words, wait=False)
            return lab.listens(name, hosts[name], 20)

        lab.varve("group", "create", "g")
        hosts = {n: lab.protect(n, f"g/{n}={lab.primary(n, b'monday..' * 131072)}") for n in names}
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        write(b"tuesday.")
        if os.environ.get("FIRST") == "fill":
            for name in names:
                stop(name)
            assert all([fill(name, "second") for name in names])
        elif not os.environ.get("CONTROL"):
            lab.varve("rollback", "g@good", "--yes")
        lab.varve("wait", "g", "--filled", "--protected")
        write(b"friday..")
        stop("data")
        if not fill("data", "third"):
            assert "Stop that splitter first" in lab.log("data"), lab.log("data")
            return False, "the start is refused"
        waited = lab.varve("wait", "g", "--filled", "--protected", "--timeout", "15s", check=False)
        done = lab.varve("restore", "g@latest", "--to", lab.dir / "o", "--json", check=False)
        held = {image.stem: image.read_bytes()[:6] for image in (lab.dir / "o").glob("*.img")}
        warnings = json.loads(done.stdout).get("warnings")
        is_torn = done.returncode == 0 and not warnings and len(set(held.values())) > 1
        return is_torn, f"wait exits with {waited.returncode}; `latest` has {held}, warnings: {warnings}"
