"""A rollback of two hosts' volumes has begun. One host is slow to hear of it, and meanwhile both of the
group's nodes come back with empty disks, so the log loses the decision. The command still prints "Rolled g
back" and exits 0, and both volumes are served: one has gone back, and the other has not.

Right: both go back, or the command fails. With CONTROL=1 the nodes come back with their disks.
"""

import fcntl
import os
import shutil
import signal
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say


CONTROL = bool(os.environ.get("CONTROL"))


@main
def scenario():
    with Lab() as lab:
        pair = lab.nodes[:2]
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", *pair)
        lab.lab("credentials", "other", "--role", "host")
        old = {name: os.urandom(MiB) for name in "ab"}
        disks = {name: lab.primary(name, content) for name, content in old.items()}
        lab.protect("a", f"g/a={disks['a']}")
        slow = lab.protect("b", f"g/b={disks['b']}", config="other.toml")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        for name in "ab":
            lab.write(name, f"g/{name}", 0, os.urandom(MiB))
        lab.varve("wait", "g", "--shipped")

        # The command prints a line after the hosts have promised, and before it logs the decision. A full
        # pipe holds it there.
        lab.lab("store", "--store-latency", "1s")
        output, sink = os.pipe()
        os.write(sink, bytes(fcntl.fcntl(sink, fcntl.F_GETPIPE_SZ)))
        command = subprocess.Popen(
            [BIN / "varve", "--config", lab.home / "admin.toml", "rollback", "g@good"],
            stdout=sink,
            stderr=sink,
        )
        lab.children.append(command)
        os.close(sink)

        def wait_until(holds):
            deadline = time.monotonic() + 60
            while not holds():
                assert time.monotonic() < deadline and command.poll() is None
                time.sleep(0.005)

        wait_until(lambda: "before-rollback" in lab.varve("bookmark", "list", "g").stdout)
        time.sleep(1)
        slow.send_signal(signal.SIGSTOP)
        os.read(output, 1 << 20)
        wait_until(lambda: disks["a"].read_bytes() == old["a"])
        time.sleep(1)
        say("host a has gone back; host b is paused")
        lab.kill(*pair)
        for node in () if CONTROL else pair:
            shutil.rmtree(lab.processes()[node]["data_dir"])
        lab.lab("store", "--store-latency", "50ms")
        lab.start(*pair)
        slow.send_signal(signal.SIGCONT)
        say("both nodes are back" + ", empty" * (not CONTROL))
        code = command.wait(120)
        say(f"rollback: exit {code}:", os.read(output, 1 << 20).decode())
        lab.varve("wait", "g", "--protected", "--timeout", "40s", check=False)
        back = {name: disks[name].read_bytes() == old[name] for name in "ab"}
        say("state:", lab.show("g")["state"], "gone back:", back)
        wrong = code == 0 and not all(back.values())
        return wrong, f"rollback exited {code}, and {sum(back.values())} of 2 volumes have gone back"
