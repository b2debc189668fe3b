"""A half-filled disk takes writes in a bypass that the cluster has not heard of. Its splitter stops, and the
file is touched. The next start refuses its "History has every saved write", and names a fill. That fill
lacks those writes.

Right: it is served, or the refusal says to keep it. CONTROL=1 does not touch it.
"""

import os

from case_lab import Lab, MiB, main


@main
def scenario():
    options = ["--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0"]
    with Lab(*options) as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("first", f"g/v={lab.primary('old', os.urandom(32 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        splitter.terminate()
        splitter.wait()
        lab.varve("wait", "g", "--shipped")
        lab.kill(*lab.nodes)  # Their caches would end the fill at once.
        lab.start(*lab.nodes)
        lab.lab("store", "--store-bandwidth", "2MB/s")
        half = lab.primary("half", b"")
        words = ["--from", "g@latest", "--fill", f"g/v={half}"]
        splitter = lab.protect("h", *words)
        lab.varve("wait", "g", "--protected")
        lab.kill(*lab.nodes)
        lab.varve("bypass", "--state", lab.dir / "h.state", "--yes")
        lab.write("h", "g/v", 0, b"x" * 65536)
        splitter.terminate()
        splitter.wait()
        lab.start(*lab.nodes)
        lab.lab("store", "--store-bandwidth", "400MB/s")
        if not os.environ.get("CONTROL"):
            half.touch()
        lab.listens("h", lab.protect("h", *words, wait=False))
        assert half.read_bytes().startswith(b"x" * 65536)
        said = "History has every saved write" in lab.log("h")
        if not said:
            return False, "nothing says that history has every write"
        kept = lab.restore("g@latest")[1]["v"].startswith(b"x" * 65536)
        return not kept, f"history is said to have every write, and {'has' if kept else 'lacks'} the last"
