"""The nodes restart while one of a `slow` group's two hosts is paused, so `latest` is held back. The other
host makes a write, which is saved. `restore g@latest --json` takes the older moment, and the paused host
wakes during the download. The result lacks that write, with exit code 0 and no warning.

Right: it has the write, or the warning. CONTROL=1 leaves the host paused.
"""

import json
import os
import signal
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        lab.varve("group", "create", "g")
        lab.lab("credentials", "other")
        sleeper = lab.protect("a", f"g/a={lab.primary('a', os.urandom(24 * MiB))}")
        lab.protect("b", f"g/b={lab.primary('b', bytes(MiB))}", config="other.toml")
        lab.varve("wait", "g", "--protected", "--shipped")
        sleeper.send_signal(signal.SIGSTOP)
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes)
        lab.write("b", "g/b", 0, saved := os.urandom(4096))
        lab.lab("store", "--store-bandwidth", "3MB/s")
        words = ["--config", lab.home / "admin.toml", "--json", "restore", "g@latest", "--to", lab.dir / "o"]
        restore = subprocess.Popen(
            [BIN / "varve", *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        say(restore.stderr.readline().strip()[:200])  # It has chosen its moment.
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            sleeper.send_signal(signal.SIGCONT)
        answer = json.loads(restore.communicate(timeout=200)[0])
        assert restore.returncode == 0, answer
        lacks = (lab.dir / "o/b.img").read_bytes()[:4096] != saved
        told = f"it {'lacks' if lacks else 'has'} the write, with {len(answer['warnings'])} warnings"
        return lacks and not answer["warnings"], told
