"""The state directory's disk is slow, and a splitter is killed just as its `thaw` has begun. The next one
thaws again, and leaves the first command running, which could end a later freeze.

Right: the first command has ended before the second begins. CONTROL=1 kills it once its name is saved.
"""

import os
import subprocess
import time

import psutil

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        first, second = lab.dir / "first", lab.dir / "second"
        thaw = f"if [ -s {first} ]; then touch {second}; else echo $$ > {first}; exec sleep 120; fi"
        with open(lab.home / "host.toml", "a") as config:
            config.write(f'\n[hooks.g]\nfreeze = "true"\nthaw = "{thaw}"\ntimeout = "1m"\n')
        volume = f"g/v={lab.primary('v', bytes(MiB))}"
        splitter = lab.protect("h", volume)
        lab.varve("wait", "g", "--protected")
        slow = "inject=rename,renameat,renameat2:delay_enter=2s"
        trace = ["strace", "-f", "-b", "execve", "-o", "/dev/null", "-e", slow, "-p", str(splitter.pid)]
        lab.children.append(subprocess.Popen(trace, stderr=subprocess.PIPE))
        assert b"attached" in lab.children[-1].stderr.readline()
        lab.spawn("bookmark", "create", "g", "b", "--freeze")
        while not (first.exists() and first.read_text()):
            time.sleep(0.05)
        command = psutil.Process(int(first.read_text()))
        time.sleep(5 if os.environ.get("CONTROL") else 0)
        splitter.kill()
        splitter.wait()

        lab.protect("h", volume)
        while not second.exists():
            time.sleep(0.05)
        lives = command.is_running() and command.status() != psutil.STATUS_ZOMBIE
        return lives, f"the first thaw {'still runs' if lives else 'has ended'} after the second"
