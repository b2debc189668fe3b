"""Another program fills the disk of one of a group's two nodes. The journal shrinks to the few segments that
it has, and the group stays on that node, though the third node's journal is empty. A few seconds without the
store then stop its writes until the store is back (POLICY=gap: open a gap).

Right: the logs move ("A node crashes, or its disk fails or fills: its groups' writes wait a fraction of a
second"). Needs root, to mount a small tmpfs. CONTROL=1 does not fill the disk.
"""

import contextlib
import os
import subprocess
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


PATIENCE = 30


def is_saved(handle, offset):
    began, cookie = time.monotonic(), handle.aio_pwrite(
        nbd.Buffer.from_bytearray(bytearray(os.urandom(64 << 10))), offset
    )
    while not handle.aio_command_completed(cookie):
        if time.monotonic() - began > PATIENCE:
            return False
        handle.poll(100)
    return True


@main
def scenario():
    with Lab() as lab, contextlib.ExitStack() as stack:
        sick = lab.nodes[2]
        folder = lab.processes()[sick]["data_dir"]
        lab.kill(sick)
        sh("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", folder)
        stack.callback(subprocess.run, ["umount", "-l", folder])
        lab.start(sick)
        lab.varve("group", "create", "g", "--on-overload", os.environ.get("POLICY", "slow"))
        lab.varve("group", "move", "g", lab.nodes[0], sick)
        lab.protect("h", f"g/v={lab.primary('v', bytes(16 * MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        if not (os.environ.get("CONTROL") or os.environ.get("DISK_HAS_ROOM")):
            with contextlib.suppress(OSError), open(f"{folder}/filler", "wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(MiB))
        lab.lab("store", "--store-errors", "1")
        say(f"the disk of {sick} is full, and the store is down")
        handle, saved = lab.connect("h", "g/v"), 0
        while saved < 16 * MiB and is_saved(handle, saved):  # An eighth of a journal.
            saved += 64 << 10
            time.sleep(0.02)
        print(lab.varve("status", check=False).stdout)
        lab.lab("store", "--store-errors", "0")
        lab.varve("wait", "g", "--protected", "--timeout", "90s")
        gaps = lab.show("g")["gaps"]
        return (
            saved < 16 * MiB or gaps,
            f"{saved / MiB:.1f} of 16 MiB were written before a write waited {PATIENCE} s; {len(gaps)} gaps",
        )
