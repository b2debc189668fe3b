"""A primary goes back to an old copy, so the moment before is pinned for seven days: no other has its saved
writes. The operator stops that splitter and retires the volume. The command asks nothing, and says "Earlier
points keep it". The next collection drops the pinned moment for good.

Right: it stays until the date that `group show` gave, or `volume retire` asks first. CONTROL=1 only stops the
splitter.
"""

import os
import re
import time

from case_lab import Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:

        def collect():
            time.sleep(10)
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc")

        lab.varve("group", "create", "g", "--keep-all", "5s")
        old, saved = os.urandom(MiB), os.urandom(MiB)
        primary = lab.primary("a", old)
        splitter = lab.protect("a", f"g/a={primary}")
        lab.protect("b", f"g/b={lab.primary('b', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.write("a", "g/a", 0, saved)
        time.sleep(2)
        splitter.terminate()
        splitter.wait()
        time.sleep(1.5)
        overwrite(primary, old)
        splitter = lab.protect("a", f"g/a={primary}")
        lab.varve("wait", "g", "--protected")
        promise = re.search(r"pinned until .*`varve rollback (\S+)`", lab.varve("group", "show", "g").stdout)
        say(promise[0])
        collect()
        assert lab.restore(promise[1])[1]["a"] == saved

        splitter.terminate()
        splitter.wait()
        if not os.environ.get("CONTROL"):
            done = lab.varve("volume", "retire", "g/a", check=False)
            say("retire: exit", done.returncode, done.stdout, done.stderr)
        collect()
        code, images = lab.restore(promise[1])
        return images.get("a") != saved, f"the pinned moment's restore exits with {code}"
