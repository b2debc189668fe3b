"""Of two nodes, one restarts on a full disk. Writes wait, as they must. Some time later the disk has room
again.
Meanwhile the other node has tried to open an epoch five times a second, and kept each try's snapshot: only an
epoch that succeeds frees them. They have filled its journal and its emergency room, so now it refuses every
epoch itself, also after a restart.

Right: writes go on once the disk has room. It needs root, for a tmpfs. CONTROL=1 gives the disk room after 8
s.
"""

import json
import os
import pathlib
import subprocess
import threading
import time

import nbd

from case_lab import BIN, Lab, main, say, sh


def scenario():
    lab = Lab("--store-list-delay", "1s", nodes=2)
    lab.options[lab.options.index("--journal-size") + 1] = "64MiB"
    with lab:

        def fullness():
            node = json.loads(lab.varve("node", "list", "--json").stdout)[0]
            return node["journal_used_bytes"] / node["journal_size_bytes"]

        # Many volumes with long names make large snapshots, which only shortens the wait.
        host = "h" * 64
        lab.lab("credentials", host)
        lab.varve("group", "create", "g")
        volumes = [f"g/{i:064}={lab.primary(i, bytes(4096))}" for i in range(1000)]
        lab.protect("host", *volumes, config=f"{host}.toml")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        lab.varve("group", "move", "g", "node1", "node2")
        handle = lab.connect("host", f"g/{0:064}")

        def write():
            try:
                handle.pwrite(os.urandom(4096), 0)
            except nbd.Error:
                pass

        disk = pathlib.Path(lab.processes()["node2"]["data_dir"])
        lab.kill("node2")
        sh("mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", disk)
        try:
            lab.start("node2")
            writer = threading.Thread(target=write, daemon=True)
            writer.start()
            for _ in range(1 if os.environ.get("CONTROL") else 22):
                time.sleep(5)
                say(f"node1's journal is {fullness():.0%} full")
                if fullness() > 1.12:
                    break
            time.sleep(3)
            sh("mount", "-o", "remount,size=400m", disk)
            say("node2's disk has room")
            writer.join(25)
            if writer.is_alive():
                say("restarting both nodes")
                lab.kill(*lab.nodes)
                lab.start(*lab.nodes)
                writer.join(25)
                print(lab.varve("node", "list").stdout)
            return (
                writer.is_alive(),
                "the write is never answered" if writer.is_alive() else "the write was answered",
            )
        finally:
            subprocess.run([BIN / "varve-lab", "down", lab.home], capture_output=True)
            sh("umount", disk)


main(scenario)
