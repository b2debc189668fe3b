"""Every node loses power, and another program keeps each journal's disk full to the last byte, also of what
the restart frees. All of the log is shipped, but no epoch opens, and writes wait.

Right: writes go on in the room that the journals have. CONTROL=1 leaves the disks as they are.
"""

import contextlib
import os
import shutil
import threading
from pathlib import Path

from case_lab import Lab, MiB, main, sh

PATIENCE = 25


def keep_full(disk, enough):
    with open(disk / "other", "wb", buffering=0) as file:
        while not enough.is_set():
            with contextlib.suppress(OSError):
                file.write(bytes(MiB))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab, contextlib.ExitStack() as stack:
        disks = [Path(lab.processes()[node]["data_dir"]) for node in lab.nodes]
        lab.kill(*lab.nodes)
        for disk in disks:
            disk.rename(f"{disk}.old")
            disk.mkdir()
            sh("mount", "-t", "tmpfs", "-o", "size=160M", "tmpfs", disk)
            stack.callback(sh, "umount", "-l", disk)
            shutil.copytree(f"{disk}.old", disk, dirs_exist_ok=True)
        lab.start(*lab.nodes)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(4 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")

        lab.kill(*lab.nodes)
        enough = threading.Event()
        stack.callback(enough.set)
        for disk in [] if os.environ.get("CONTROL") else disks:
            threading.Thread(target=keep_full, args=(disk, enough), daemon=True).start()
            while shutil.disk_usage(disk).free:
                enough.wait(0.05)
        for restart in range(1, 6):  # A node may be the first to take what its restart frees.
            nodes = [lab.spawn("node", config=f"config/{node}.toml", log=node) for node in lab.nodes]
            writer = threading.Thread(target=lab.write, args=("h", "g/v", 0, os.urandom(4096)), daemon=True)
            writer.start()
            writer.join(PATIENCE)
            assert all(node.poll() is None for node in nodes), "a node has ended"
            if writer.is_alive():
                print(lab.log(lab.nodes[0]))
                return 1, f"after restart {restart} a write waited for all of its {PATIENCE} s"
            lab.varve("wait", "g", "--shipped")
            for node in nodes:
                node.kill()
                node.wait()
        return 0, "writes went on after five restarts"
