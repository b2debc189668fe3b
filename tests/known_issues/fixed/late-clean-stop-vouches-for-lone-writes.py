"""A `gap` group's splitter is restarted just as the nodes stall, so the record of its clean stop waits in a
socket. It starts again alone, and acknowledges a write. The nodes wake, and date that stop now. A time after
the write then restores without it, with exit 0 and no warning, also once the splitter has reported its gap.

Right: that time is refused. CONTROL=1 pauses the nodes once the splitter has stopped.
"""

import json
import os
import signal
import time

from case_lab import Lab, MiB, main, say, stamp


def stop_as_nodes_pause(lab, host, nodes):
    """Pauses them when the splitter saves its note: after its last vouch, and before its last record."""
    (note,) = (lab.dir / "h.state").glob("*.note")
    saved = note.stat().st_mtime_ns
    host.terminate()
    while host.poll() is None and (os.environ.get("CONTROL") or note.stat().st_mtime_ns == saved):
        pass
    for pid in nodes:
        os.kill(pid, signal.SIGSTOP)
    host.wait()


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        primary = lab.primary("v", os.urandom(MiB))
        nodes = [node["pid"] for node in lab.processes("node").values()]
        for _ in range(10):
            host = lab.protect("h", f"g/v={primary}")
            lab.varve("wait", "g", "--protected", "--shipped")
            seen = len(lab.log("h"))
            stop_as_nodes_pause(lab, host, nodes)
            if "detaching" in lab.log("h")[seen:] or os.environ.get("CONTROL"):
                break
            lab.signal(signal.SIGCONT, *lab.nodes)
        else:
            raise RuntimeError("the pause never fell between the two records")
        lab.protect("h", f"g/v={primary}")
        lab.write("h", "g/v", 0, written := os.urandom(65536))
        time.sleep(1)
        moment = stamp()
        time.sleep(1)
        lab.signal(signal.SIGCONT, *lab.nodes)
        lab.varve("wait", "g", "--protected", "--shipped")
        say(lab.log("h")[seen:], moment, "has the gaps", lab.show("g")["gaps"])
        wrong = []
        for name, source in (("cluster", []), ("store", ["--from-store", lab.kit])):
            done = lab.varve("restore", f"g@{moment}", "--to", lab.dir / name, "--json", *source, check=False)
            say(name, done.returncode, json.loads(done.stdout).get("warnings"), done.stderr[-300:])
            if not done.returncode and not (lab.dir / name / "v.img").read_bytes().startswith(written):
                wrong.append(name)
        return wrong, f"restores with exit 0 that lack the acknowledged write: {wrong}"
