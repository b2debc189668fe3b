"""A host is lost, so its volume is retired, restored elsewhere and protected again under its name, as the
manual says. A later `rollback` to an earlier point takes `wal` back and leaves `data` in the present. It
exits 0, and its JSON has no warning.

Right: both volumes of that point go back, or it refuses and changes nothing. With CONTROL=1 the lost host
returns, and its volume is not retired.
"""

import os

from case_lab import Lab, MiB, main, say


CONTROL = bool(os.environ.get("CONTROL"))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        old, new = os.urandom(MiB), os.urandom(MiB)
        lab.varve("group", "create", "g")
        lab.protect("a", f"g/wal={lab.primary('wal', old)}")
        lost = lab.protect("b", f"g/data={lab.primary('data', old)}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lost.kill()
        lost.wait()
        lab.varve("restore", "g@latest", "--volume", "data", "--to", lab.dir / "new")
        if not CONTROL:
            lab.varve("volume", "retire", "g/data", "--yes")
        second, disk = ("b", "data.img") if CONTROL else ("c", "new/data.img")
        lab.protect(second, f"g/data={lab.dir / disk}")
        lab.varve("wait", "g", "--protected")
        lab.write("a", "g/wal", 0, new)
        lab.write(second, "g/data", 0, new)
        done = lab.varve("rollback", "g@good", "--json", check=False)
        say("rollback: exit", done.returncode, " ".join(done.stdout.split()))
        say(done.stderr.strip())
        back = {
            name: lab.connect(host, f"g/{name}").pread(MiB, 0) == old
            for host, name in (("a", "wal"), (second, "data"))
        }
        return back["wal"] != back["data"], f"exit {done.returncode}; which volumes went back: {back}"
