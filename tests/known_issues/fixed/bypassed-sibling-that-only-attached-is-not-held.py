"""Two volumes are bypassed, and their splitter restarts meanwhile. When the nodes are back, one reports the
bypass and is copied. The other attaches during that copy, but its disk hangs before it can report. The gap
closes, and `latest` is then a mix: it has the first volume's write, and lacks the other's earlier one.

Right: the group has no new point until both are copied. With CONTROL=1 that disk does not hang.
"""

import json
import os
import signal
import subprocess
import time

from case_lab import Lab, MiB, main, say


def slow_down(lab, host):
    """Each save of b's note takes 2 s, and each read of its primary a minute."""
    words = ["-P", lab.dir / "h.state/g@b.note", "-e", "inject=fsync,fdatasync:delay_enter=2s"]
    if not os.environ.get("CONTROL"):
        words += ["-P", lab.dir / "b.img", "-e", "inject=pread64,preadv,preadv2:delay_enter=60s"]
    lab.children.append(subprocess.Popen(["strace", "-fq", "-o", "/dev/null", "-p", str(host.pid), *words]))
    time.sleep(1)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        volumes = [f"g/{name}={lab.primary(name, os.urandom(4 * MiB))}" for name in "ab"]
        host = lab.protect("h", *volumes)
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/b", 2 * MiB, os.urandom(4096))
        lab.varve("wait", "g", "--shipped")
        time.sleep(2)
        lab.signal(signal.SIGSTOP, *lab.nodes)
        lab.varve("bypass", "--state", lab.dir / "h.state", "--yes")
        lab.write("h", "g/b", 0, first := os.urandom(65536))
        lab.write("h", "g/a", 0, second := os.urandom(4 * MiB))
        host.kill()
        host.wait()
        host = lab.protect("h", "--copy-rate", "500KB/s", *volumes, wait=False)
        time.sleep(2)
        slow_down(lab, host)
        lab.signal(signal.SIGCONT, *lab.nodes)
        for _ in range(400):
            if lab.log("h").count("g/a is protected") > 1:
                break
            time.sleep(0.1)
        time.sleep(3)
        done = lab.varve("restore", "g@latest", "--to", lab.dir / "o", "--json", check=False)
        say(lab.log("h"), done.stderr, lab.show("g")["gaps"])
        if done.returncode:
            return False, f"exit {done.returncode}"
        has_first = (lab.dir / "o/b.img").read_bytes().startswith(first)
        has_second = (lab.dir / "o/a.img").read_bytes() == second
        return has_second and not has_first, (
            f"`latest` has the first write: {has_first},"
            f" the second: {has_second}, warnings: {json.loads(done.stdout)['warnings']}"
        )
