"""Another program opens a primary for writing, and writes nothing, as a nightly `parted -l` or a backup
agent may. Each time the moments while it was open get a warning. From the 101st time on, the two oldest
such stretches become one, with all the exact history between them. So a pinned bookmark that was exact "may
not be exact" for good, though nothing new is known about its moment. No limit in the manual says so, and
gaps are never joined across a bookmark.

Right: the bookmark stays exact. CONTROL=1 opens the primary 90 times.
"""

import json
import os
import time

from case_lab import Lab, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        primary = lab.primary("v", bytes(65536))
        lab.protect("h", f"g/v={primary}")
        lab.varve("wait", "g", "--protected")

        def open_primary():
            with open(primary, "r+b"):
                time.sleep(0.1)
            time.sleep(1.5)

        def warnings_of_bookmark(folder):
            done = lab.varve("restore", "g@kept", "--to", lab.dir / folder, "--json", check=False)
            result = json.loads(done.stdout)
            return [result["error"]] if done.returncode else result["warnings"]

        open_primary()
        time.sleep(5)
        lab.write("h", "g/v", 0, os.urandom(65536))
        lab.varve("bookmark", "create", "g", "kept", "--pin")
        time.sleep(15)
        for _ in range(10):
            open_primary()
        assert not warnings_of_bookmark("before")
        for _ in range(79 if os.environ.get("CONTROL") else 100):
            open_primary()
        warnings = warnings_of_bookmark("after")
        return len(warnings), f"the bookmark's warnings are {warnings}"
