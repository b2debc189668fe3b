"""Another program changes a primary through a mapping, which the kernel does not report. Before any
comparison, the host loses its state directory, and the volume is copied again. The copy takes in the change,
and a bookmark that lacks it is neither refused nor suspect.

Right: the points since the last comparison are listed as suspect.
"""

import mmap
import os
import shutil

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(64 * MiB))
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        with open(disk, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[41 * MiB + 12288 : 41 * MiB + 12296] = b"outsider"
            lab.write("h", "g/v", 0, os.urandom(4096))
            lab.varve("bookmark", "create", "g", "after", "--pin")
            truth = disk.read_bytes()
            splitter.terminate()
            splitter.wait()
        assert not lab.show("g")["gaps"]
        shutil.rmtree(lab.dir / "h.state")
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        code, images = lab.restore("g@after")
        suspect = lab.show("g")["suspect"]
        wrong = code == 0 and images["v"] != truth
        return wrong and not suspect, f"the bookmark lacks the outside write: {wrong}; suspect: {suspect}"
