"""The state directory becomes read-only, as a root file system does after an error. The splitter serves and
protects on. An administrator runs `protect --replace`. The old splitter stops its volumes before anything has
checked that they can start again; the new one fails, and so does the old. Both exit, and the application
loses its disk. Right: "If the new splitter fails, it says why, and the old one serves on". CONTROL=1 leaves
the directory writable.
"""

import os
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        volume = f"g/v={lab.primary('v', os.urandom(MiB))}"
        old = lab.protect("h", volume)
        lab.varve("wait", "g", "--protected")
        client, state = lab.connect("h", "g/v"), lab.dir / "h.state"
        files = [state, *state.iterdir()]
        if not os.environ.get("CONTROL"):
            sh("chattr", "+i", *files)
        try:
            time.sleep(2)
            client.pwrite(b"x", 0)
            client.flush()
            say("the state directory is read-only, and writes work")
            new = lab.protect("h", "--replace", volume, wait=False)
            for _ in range(600):
                time.sleep(0.1 * (new.poll() is None and old.poll() is None))
            time.sleep(3)
            print(lab.log("h"), end="")
            try:
                client.pwrite(b"y", 0)
                client.flush()
                outcome = "works"
            except nbd.Error as error:
                outcome = f"fails with {error.errno}"
            return (
                outcome != "works",
                f"exit codes: new {new.poll()}, old {old.poll()}; the application's write {outcome}",
            )
        finally:
            sh("chattr", "-i", *files)
