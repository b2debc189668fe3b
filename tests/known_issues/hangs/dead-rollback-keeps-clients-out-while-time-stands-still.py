"""The nodes' clocks were ten minutes ahead, and are corrected, so the log's time stands still. A `rollback`
is killed before it has begun. Its splitter then refuses clients until the clocks have caught up, and not "for
up to a minute". And `give-up` says that no group waits for a dead host of a `gap` group, while `latest` is
held back for that host.

Right: clients are admitted after a minute, and the host can be given up. CONTROL=1 has no step.
"""

import os
import signal
import struct
import time

import nbd

from case_lab import BIN, Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        step = lab.dir / "step"
        step.write_bytes(struct.pack("q", 0 if os.environ.get("CONTROL") else 600))
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)})
        lab.varve("group", "create", "g")
        lab.varve("group", "create", "k", "--on-overload", "gap")
        lab.lab("credentials", "lost", "--role", "host")
        lab.protect("a", f"g/a={lab.primary('a', bytes(MiB))}")
        slow = lab.protect("b", f"g/b={lab.primary('b', bytes(MiB))}")
        lost = lab.protect("lost", f"k/x={lab.primary('x', bytes(MiB))}", config="lost.toml")
        lab.protect("c", f"k/y={lab.primary('y', bytes(MiB))}")
        for g in "gk":
            lab.varve("wait", g, "--protected")
        lab.varve("bookmark", "create", "g", "b")
        overwrite(step, struct.pack("q", 0))
        time.sleep(8)

        lost.kill()
        slow.send_signal(signal.SIGSTOP)  # So that the command can be killed in time.
        command = lab.spawn("rollback", "g@b")
        time.sleep(2)
        command.kill()
        slow.send_signal(signal.SIGCONT)
        lab.write("c", "k/y", 0, saved := os.urandom(4096))

        def admits():
            try:
                lab.connect("a", "g/a").shutdown()
                return True
            except nbd.Error:
                return False

        began = time.monotonic()
        assert not admits()
        while not admits() and time.monotonic() < began + 100:
            time.sleep(1)
        admitted, waited = admits(), time.monotonic() - began
        done = lab.varve("give-up", "lost", "--yes", check=False)
        say(f"give-up: exit {done.returncode}:", done.stderr.strip(), "| g is", lab.show("g")["state"])
        has_write = lab.restore("k@latest")[1]["y"].startswith(saved)
        return (
            not admitted or not has_write,
            (
                f"clients are admitted after {waited:.0f} s: {admitted}; give-up exits {done.returncode}, and"
                f" latest has the other host's write: {has_write}"
            ),
        )
