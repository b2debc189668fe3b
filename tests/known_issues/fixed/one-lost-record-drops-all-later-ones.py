"""Both copies of one unshipped write rot. The log is cut there, so every later write goes too, though two
sound journals have them. That takes a pinned bookmark which needs no byte of the lost write, since the next
one replaced it.

Right: the bookmark is in a gap, but a rescue gives the writes up to it, and those after it.
"""

import json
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
                kept = json.loads(lab.varve("bookmark", "create", "g", "kept", "--pin", "--json").stdout)
        lab.varve("group", "move", "g", third, other)
        time.sleep(6)
        for node in (one, other):
            rot(lab, node, writes[5])
        lab.varve("group", "move", "g", other, third)  # So small a backlog is still in its leader's memory.
        lab.lab("store", "--store-errors", "0")
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "120s")
        deadline = time.monotonic() + 120
        while '"strays"' not in lab.varve("status", "--json", check=False).stdout:
            if time.monotonic() > deadline:
                return True, "no strays are stored"
            time.sleep(0.5)
        asked = {("--until", kept["time"]): writes[10], (): writes[-1]}
        right = [lab.rescue("g", "v", bytes(4096), *words) == last for words, last in asked.items()]
        return not all(right), f"{sum(right)} of 2 rescues have their last write"
