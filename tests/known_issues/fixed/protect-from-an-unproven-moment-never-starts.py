"""One host of a `gap` group is lost, and the other writes on. `restore --unproven` gives a later moment.
But `protect --from` that moment with `--unproven` never serves and never exits: it says that it is "still
trying to reach the cluster". That holds for restored disks of over 64 MiB, and with FILL=1 for empty ones.

Right (recover.md): `protect --from` takes the option, and it needs no `give-up`. CONTROL=1 gives the host up
first.
"""

import os
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap")
        lab.lab("credentials", "first", "--role", "host")
        first = lab.protect("a", f"g/a={lab.primary('a', bytes(70 * MiB))}", config="first.toml")
        second = lab.protect("b", f"g/b={lab.primary('b', bytes(70 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        first.kill()
        time.sleep(2)
        lab.write("b", "g/b", 0, b"x" * 4096)
        time.sleep(1)
        point = f"g@{stamp()}"
        lab.varve("restore", point, "--unproven", "--to", lab.dir / "o")
        second.terminate()
        second.wait()
        time.sleep(8)
        if os.environ.get("CONTROL"):
            lab.varve("give-up", "first", "--yes")
        lab.varve("volume", "move", "g/a", "host", "--yes")
        fills = bool(os.environ.get("FILL"))
        disks = [f"g/{name}={lab.dir}/o/{'empty-' * fills}{name}.img" for name in "ab"]
        new = lab.protect("new", "--from", point, "--unproven", *["--fill"] * fills, *disks, wait=False)
        serves = lab.listens("new", new, seconds=45)
        say(lab.log("new")[-900:])
        return not serves, f"it serves: {serves}; its exit code: {new.poll()}"
