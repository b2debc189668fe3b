"""Both copies of one unshipped write rot. The log is cut there, so every later write goes too, though two
sound journals have them. That takes a pinned bookmark which needs no byte of the lost write, since the next
one replaced it.

Right: only the moments that need the lost write are refused. CONTROL=1 damages one copy.
"""

import os
import pathlib
import time

from case_lab import Lab, MiB, main, overwrite


def rot(lab, node, content):
    for segment in pathlib.Path(lab.processes()[node]["data_dir"], "journal").glob("*.segment"):
        if (at := segment.read_bytes().find(content[100:164])) >= 0:
            return overwrite(segment, bytes(512), at)
    raise AssertionError(f"{node} lacks that write")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        one, other, third = lab.nodes
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("group", "move", "g", one, other)
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.lab("store", "--store-errors", "1")
        writes = [os.urandom(4096) for _ in range(20)]
        for number, content in enumerate(writes):
            lab.write("h", "g/v", 0, content)
            if number == 10:
                lab.varve("bookmark", "create", "g", "kept", "--pin")
        lab.varve("group", "move", "g", third, other)
        time.sleep(6)
        for node in [other] if os.environ.get("CONTROL") else [one, other]:
            rot(lab, node, writes[5])
        lab.varve("group", "move", "g", other, third)  # So small a backlog is still in its leader's memory.
        lab.lab("store", "--store-errors", "0")
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "120s")
        code, images = lab.restore("g@kept")
        return code != 0 or images["v"][:4096] != writes[10], f"the pinned bookmark exits with {code}"
