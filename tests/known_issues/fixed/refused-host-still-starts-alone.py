"""A host that has been told that its volume is another's serves its stale disk in the cluster's next outage.

The only host of a `gap` group dies, and its volume is moved to `b`, which writes on. The first host returns,
and its splitter is refused, as its service would be again and again. That refusal is not saved. So once the
nodes are down, the same command starts alone: it answers reads with old bytes, and acknowledges writes.

Right: a splitter that has heard of the move does not start alone. CONTROL=1 leaves the nodes running.
"""

import os

from case_lab import Lab, MiB, main, say


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop", "--on-overload", "gap", "--max-stall", "1s")
        for host in "ab":
            lab.lab("credentials", host, "--role", "host")
        disk = lab.primary("a", b"old" + bytes(MiB - 3))
        first = lab.protect("a", f"shop/data={disk}", config="a.toml")
        lab.varve("wait", "shop", "--protected")
        first.kill()
        first.wait()

        lab.varve("volume", "move", "shop/data", "b", "--yes")
        lab.protect("b", f"shop/data={lab.primary('b', disk.read_bytes())}", config="b.toml")
        lab.varve("wait", "shop", "--protected")
        lab.write("b", "shop/data", 0, b"new")
        assert lab.protect("a", f"shop/data={disk}", config="a.toml", wait=False).wait(60) != 0
        assert "belongs to another host" in lab.log("a")

        if not os.environ.get("CONTROL"):
            lab.kill(*lab.nodes)
        again = lab.protect("a", f"shop/data={disk}", config="a.toml", wait=False)
        serves = lab.listens("a", again, 30)
        say(lab.log("a"))
        if not serves:
            return False, "the first host serves nothing"
        read = bytes(lab.connect("a", "shop/data").pread(3, 0))
        lab.write("a", "shop/data", 0, b"odd")
        return True, f"the first host reads {read} after b'new' was saved, and acknowledges a write"


main(scenario)
