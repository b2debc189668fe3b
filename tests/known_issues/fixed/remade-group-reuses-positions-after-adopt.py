"""A group is deleted, and a collection strikes its name off the bucket's list. Another cluster adopts the
bucket, and the group is made again there. It counts from 1, so a position that a restore printed for the old
group gives the new group's bytes, with exit 0.

Right: the old position is refused. CONTROL=1 leaves the collection out, so the adopter knows the name.
"""

import json
import os

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as a:
        a.varve("group", "create", "g")
        splitter = a.protect("h", f"g/v={a.primary('v', bytes(MiB))}")
        a.varve("wait", "g", "--protected")
        for _ in range(100):
            a.write("h", "g/v", 0, b"old." * 1024)
        position = json.loads(a.varve("restore", "g@latest", "--to", a.dir / "o", "--json").stdout)[
            "position"
        ]
        splitter.terminate()
        splitter.wait()
        a.varve("group", "delete", "g", "--yes")
        if not os.environ.get("CONTROL"):
            a.varve("gc")
            a.varve("gc")
        a.kill(*a.nodes, *a.etcd)

        with Lab("--kit", a.kit) as b:
            b.varve("adopt", "--yes")
            b.varve("group", "create", "g")
            b.protect("h", f"g/v={b.primary('v', bytes(MiB))}")
            b.varve("wait", "g", "--protected")
            for _ in range(position):
                b.write("h", "g/v", 0, b"new." * 1024)
            code, images = b.restore(f"g@position:{position}")
            return code == 0, f"the old group's position exits with {code}: {images.get('v', b'')[:4]}"
