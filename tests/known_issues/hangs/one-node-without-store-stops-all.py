"""One node of three loses its way to the store. It leads only a quiet group, which writes 4 KiB five times a
second.
That node keeps the group, which never ships. Its few records are in every segment of its follower's journal,
so that journal is never freed, though all else in it is shipped. A busy group whose own leader reaches the
store then stops for good.

Right: the busy group's writes go on, and the quiet group ships, for example from a node that reaches the
store. CONTROL=1 restarts the node with the store's true address.
"""

import json
import os
import socket
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say


class Writer(threading.Thread):
    def __init__(self, handle, size, pause):
        super().__init__(daemon=True)
        self.handle, self.size, self.pause, self.last, self.written = handle, size, pause, time.monotonic(), 0
        self.start()

    def run(self):
        try:
            while True:
                self.handle.pwrite(os.urandom(self.size), 0)
                self.last, self.written = time.monotonic(), self.written + self.size
                time.sleep(self.pause)
        except nbd.Error:
            pass

    def waited(self):
        return time.monotonic() - self.last


def scenario():
    with Lab("--store-list-delay", "1s") as lab, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))  # It does not listen, so it refuses every connection.
        lab.kill("node1")
        lab.start(
            "node1",
            env={}
            if os.environ.get("CONTROL")
            else {"VARVE_STORE_URL": f"http://127.0.0.1:{closed.getsockname()[1]}/varve"},
        )
        for group in ("quiet", "busy"):
            lab.varve("group", "create", group)
        lab.protect("host", *(f"{group}/v={lab.primary(group, bytes(MiB))}" for group in ("quiet", "busy")))
        lab.varve("group", "move", "quiet", "node1", "node2")
        lab.varve("group", "move", "busy", "node3", "node2")
        Writer(lab.connect("host", "quiet/v"), 4096, 0.2)
        busy = Writer(lab.connect("host", "busy/v"), MiB // 4, 0.04)
        began = time.monotonic()
        while time.monotonic() - began < 150 and busy.waited() < 40:
            time.sleep(5)
            status = json.loads(lab.varve("status", "--json", check=False).stdout)
            groups = {group["name"]: group for group in status["groups"]}
            say(
                "journals",
                [f"{n['journal_used_bytes'] / n['journal_size_bytes']:.0%}" for n in status["nodes"]],
                *(
                    f"| {name} on {'+'.join(g['journal_nodes'])}, backlog {g['backlog_bytes']}"
                    for name, g in groups.items()
                ),
                f"| busy wrote {busy.written // MiB} MiB, and has waited {busy.waited():.0f} s",
            )
        lag = groups["quiet"]["lag_seconds"]
        stopped, unshipped = busy.waited() >= 40, lag is None or lag > 60
        return (
            stopped or unshipped,
            f"the busy group {'has stopped' if stopped else 'goes on'}; the quiet group's lag is {lag}",
        )


main(scenario)
