"""A thaw runs its step in a session of its own, as `su -c` does, and outlasts its timeout. That step is
spared, and thaws the application in the midst of the next freeze. The bookmark is made all the same, as a
frozen one.

Right: there is no bookmark, or the application stays frozen for it. CONTROL=1 lets the old step end first.
"""

import os
import time

from case_lab import Lab, MiB, main, say

HOOKS = """
[hooks.g]
freeze = "cd {0}; touch frozen; [ ! -e late ] || touch go; sleep 1; [ -e frozen ] || touch thawed-early"
thaw = "cd {0}; if mkdir late; then setsid -w sh -c 'until [ -e go ]; do sleep 0.1; done; rm frozen'; fi"
timeout = "4s"
"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        with open(lab.home / "host.toml", "a") as config:
            config.write(HOOKS.format(lab.dir))
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        say(lab.varve("bookmark", "create", "g", "first", "--freeze", check=False).stderr)
        time.sleep(6)
        assert (lab.dir / "late").exists(), "no thaw ran"
        if os.environ.get("CONTROL"):
            (lab.dir / "go").touch()
            time.sleep(2)
        done = lab.varve("bookmark", "create", "g", "second", "--freeze", check=False)
        say(done.stdout, done.stderr)
        was_thawed = (lab.dir / "thawed-early").exists()
        return was_thawed and done.returncode == 0, (
            f"the bookmark exits with {done.returncode}, and was {'thawed' if was_thawed else 'frozen'}"
        )
