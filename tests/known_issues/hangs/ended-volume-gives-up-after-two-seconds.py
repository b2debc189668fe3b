"""A group is deleted, and created again. Its host restarts while the cluster is silent for a few seconds. The
splitter passes I/O through after 2 s and never asks again, so no write is saved until someone restarts it.
The manual: "the next start protects the volume in it", and passing through happens "never because the cluster
is silent". Right: it is protected once the cluster answers. CONTROL=1 pauses no node.
"""

import os
import signal
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        volume = f"g/v={lab.primary('v', os.urandom(MiB))}"
        splitter = lab.protect("h", volume)
        lab.varve("wait", "g", "--protected")
        lab.varve("group", "delete", "g", "--yes")
        lab.write("h", "g/v", 0, bytes(4096))
        lab.varve("group", "create", "g")
        say("the group is deleted, and created again")
        splitter.terminate()
        splitter.wait()
        if not os.environ.get("CONTROL"):
            lab.signal(signal.SIGSTOP, *lab.nodes)
        try:
            splitter = lab.protect("h", volume, wait=False)
            time.sleep(4)
        finally:
            lab.signal(signal.SIGCONT, *lab.nodes)
            say("the host has restarted during a silence of 4 s")
        code = lab.varve("wait", "g", "--protected", "--timeout", "60s", check=False).returncode
        print(lab.log("h"), end="")
        return (
            code,
            (
                f"60 s later: wait --protected exits with {code}, and the group has"
                f" {len(lab.show('g')['volumes'])} volumes"
            ),
        )
