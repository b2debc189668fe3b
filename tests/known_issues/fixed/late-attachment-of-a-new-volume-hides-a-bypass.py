"""A `slow` group's splitter starts with a new volume, and the nodes stall before that has attached. The old
volume is bypassed, and acknowledges a write. The host dies. The nodes wake, and take the queued attachment
for a promise that no bypass has begun. A time after the write then restores without it, with no warning.

Right: that time is refused. CONTROL=1 adds no volume.
"""

import json
import os
import signal
import subprocess
import time

from case_lab import Lab, MiB, main, say, stamp


def start_with_a_slow_note(lab, volumes):
    """Each save of b's note takes 6 s. The first comes just before its attachment."""
    slow = [
        "strace",
        "-f",
        "-o",
        "/dev/null",
        "-P",
        lab.dir / "h.state/g@b.note",
        "-e",
        "trace=fsync,fdatasync",
    ]
    slow += ["-e", "inject=fsync,fdatasync:delay_enter=6s"]
    protect = ["protect", "--state", lab.dir / "h.state", "--listen", f"unix:{lab.dir}/h.sock", *volumes]
    with open(lab.dir / "h.log", "a") as log:
        command = [*slow, lab.programs / "varve", "--config", lab.home / "host.toml", *protect]
        lab.children.append(subprocess.Popen(command, stderr=log, start_new_session=True))
    return lab.children[-1]


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        volumes = [f"g/{name}={lab.primary(name, os.urandom(MiB))}" for name in "ab"]
        host = lab.protect("h", volumes[0])
        lab.varve("wait", "g", "--protected", "--shipped")
        host.terminate()
        host.wait()
        nodes = [node["pid"] for node in lab.processes("node").values()]
        host = start_with_a_slow_note(lab, volumes[:1] if os.environ.get("CONTROL") else volumes)
        time.sleep(4)
        for pid in nodes:
            os.kill(pid, signal.SIGSTOP)
        assert lab.listens("h", host), lab.log("h")
        say(lab.varve("bypass", "--state", lab.dir / "h.state", "--yes").stdout)
        lab.write("h", "g/a", 0, written := os.urandom(65536))
        time.sleep(1)
        moment = stamp()
        os.killpg(host.pid, signal.SIGKILL)
        time.sleep(1)
        lab.signal(signal.SIGCONT, *lab.nodes)
        time.sleep(5)
        done = lab.varve("restore", f"g@{moment}", "--to", lab.dir / "o", "--json", check=False)
        lacks = not done.returncode and not (lab.dir / "o/a.img").read_bytes().startswith(written)
        say(lab.log("h"), done.stderr)
        warnings = json.loads(done.stdout).get("warnings")
        return lacks, f"exit {done.returncode}, lacks the write: {lacks}, warnings: {warnings}"
