"""A `slow` group has two hosts. One dies, and so does the node that leads, as when they share a machine or a
rack. The other host goes on, and its writes are saved and shipped. But `latest` lacks them, through the
cluster and from the kit, and their times are refused, even for that host's volume alone. That lasts until
the node or the host is back.

Right: after a host dies, `latest` has every saved write, unless a gap or a `gap` group's host holds it back.
CONTROL=1 leaves the node running.
"""

import os
import time

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.lab("credentials", "first", "--role", "host")
        first = lab.protect("a", f"g/a={lab.primary('a', bytes(MiB))}", config="first.toml")
        lab.protect("b", f"g/b={lab.primary('b', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        first.kill()
        time.sleep(15)
        if not os.environ.get("CONTROL"):
            lab.kill(lab.show("g")["leader"])
        lab.write("b", "g/b", 0, b"x" * 4096)
        time.sleep(1)
        moment = stamp()
        time.sleep(10)
        shipped = lab.varve("wait", "g", "--shipped", "--timeout=10s", check=False).returncode
        lacks = [lab.restore("g@latest", kit)[1].get("b", b"")[:1] != b"x" for kit in (False, True)]
        own = lab.varve("restore", f"g@{moment}", "--volume", "b", "--to", lab.dir / "o", check=False)
        lab.varve("volume", "move", "g/a", "host", "--yes")
        new = lab.protect("new", "--from", "g/a@latest", "--fill", f"g/a={lab.dir}/new.img", wait=False)
        serves = lab.listens("new", new, seconds=30)
        say(lab.log("new")[-700:])
        time.sleep(5)
        later, _ = lab.restore(f"g@{moment}")
        return (
            any(lacks) or own.returncode or not serves,
            f"`latest` lacks the saved write (cluster, kit): {lacks}; its own volume: exit {own.returncode}; "
            f"wait --shipped: exit {shipped}; a new host serves: {serves}; the time after that: exit {later}",
        )
