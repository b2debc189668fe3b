"""A volume with little data has been filled. Its file is touched while no splitter runs. The same command
then refuses it, as a disk that "looks empty".

Right: it is served. CONTROL=1 does not touch it.
"""

import os

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        old, new = lab.primary("old", b""), lab.primary("new", b"")
        os.truncate(old, 1024 * MiB)
        lab.varve("group", "create", "g")
        splitter = lab.protect("first", f"g/v={old}")
        lab.write("first", "g/v", 5 * MiB + 8192, b"data")
        lab.varve("wait", "g", "--protected", "--shipped")
        splitter.terminate()
        splitter.wait()
        words = ["--from", "g@latest", "--fill", f"g/v={new}"]
        splitter = lab.protect("h", *words)
        lab.varve("wait", "g", "--filled")
        splitter.terminate()
        splitter.wait()
        if not os.environ.get("CONTROL"):
            new.touch()
        lab.listens("h", lab.protect("h", *words, wait=False))
        refused = "looks empty" in lab.log("h")
        return refused, f"a disk that has all of its data is {'' if refused else 'not '}refused as empty"
