"""A volume is shrunk while it is still being copied, in its first copy or to close a gap. The command says of
the bytes that it cuts off: "Earlier points keep them." No point has them. They are cut from the primary, and
are lost for good, acknowledged and flushed writes among them. No fault is needed.

Right: it refuses, as `rollback` does, or says that they will be lost. CONTROL=1 waits for the copy first.
"""

import os
import shutil

from case_lab import Lab, MiB, main, say, stamp


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lost = []
        for g in "first-copy", "gap":
            lab.varve("group", "create", g)
            disk = lab.primary(g, os.urandom(16 * MiB))
            if g == "gap":  # A lost state directory, or an adoption, has the volume copied again.
                splitter = lab.protect(g, f"{g}/v={disk}")
                lab.varve("wait", g, "--protected")
                splitter.terminate()
                splitter.wait()
                shutil.rmtree(lab.dir / f"{g}.state")
            lab.protect(g, "--copy-rate", "1MB/s", f"{g}/v={disk}")
            lab.write(g, f"{g}/v", 15 * MiB, last := os.urandom(MiB))
            if os.environ.get("CONTROL"):
                lab.varve("wait", g, "--protected")
            state, moment = lab.show(g)["state"], stamp()
            done = lab.varve("volume", "resize", f"{g}/v", "8MiB", "--yes", check=False)
            say(
                f"in the state {state}: exit {done.returncode}:",
                " ".join((done.stderr + done.stdout).split()),
            )
            lab.varve("wait", g, "--protected", "--shipped")
            points = [moment, *[edge for span in lab.show(g)["restorable"] for edge in span.values() if edge]]
            kept = disk.read_bytes().endswith(last) or any(
                lab.restore(f"{g}@{point}")[1].get("v", b"").endswith(last) for point in points
            )
            if not kept and "Earlier points keep them" in done.stderr:
                lost.append(g)
        return lost, f"the flushed write that was cut off is in no point, in these states: {lost}"
