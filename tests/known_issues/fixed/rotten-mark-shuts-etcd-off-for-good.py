"""One bit rots under one of etcd's three members, in the revision of a node's mark, which no seal covers.
The node takes that one answer for proof, and stores `etcd/went-back` on all members. No node ever uses that
etcd again, though two members are sound and nothing was forgotten. Wiping the damaged member does not help,
and after a restart of the nodes every write waits.

Right: writes go on once that member is mended. CONTROL=1 flips no bit.
"""

import os
import pathlib
import re
import shutil
import time

from case_lab import Lab, MiB, main, overwrite, say
from store_gateway import QUICK


def lower_revision(database, key):
    """A row is {1: key, 2: first revision, 3: revision}. Freed pages have copies, which nothing reads."""
    rows = list(re.finditer(key + rb"\x10[\x80-\xff]*.\x18([\x80-\xff]*.)", database.read_bytes(), re.DOTALL))
    newest = max((row[1] for row in rows), key=lambda number: (len(number), number[::-1]))
    for row in rows:
        if row[1] == newest and not os.environ.get("CONTROL"):
            overwrite(database, bytes([newest[-1] & (newest[-1] - 1)]), row.end() - 1)


@main
def scenario():
    with Lab(*QUICK) as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        client = lab.connect("h", "g/v")
        lab.kill(*lab.nodes)  # They begin with the first member, if that runs.
        lab.start(*lab.nodes)
        time.sleep(5)
        lab.varve("bookmark", "create", "g", "b")  # A member answers from memory until a later change.
        time.sleep(1)
        marks = sorted(lab.home.glob("data/node*/**/etcd.mark"), key=os.path.getmtime)
        disk = pathlib.Path(lab.processes()[lab.etcd[0]]["data_dir"])
        lower_revision(disk / "member/snap/db", re.search(rb"marks/[0-9a-f]{16}", marks[0].read_bytes())[0])
        time.sleep(4)

        lab.kill(lab.etcd[0])
        shutil.rmtree(disk)
        lab.start(lab.etcd[0])
        lab.kill(*lab.nodes)
        for name in lab.nodes:
            lab.spawn("node", config=f"config/{name}.toml", log="nodes")
        write, end = client.aio_pwrite(b"x" * 4096, 0), time.monotonic() + 40
        while not (is_saved := client.aio_command_completed(write)) and time.monotonic() < end:
            client.poll(100)
        say(lab.log("nodes")[-400:])
        is_refused = "has forgotten changes" in lab.log("nodes")
        return (
            is_refused and not is_saved,
            f"with that member wiped, the nodes refuse etcd: {is_refused}; a write is saved: {is_saved}",
        )
