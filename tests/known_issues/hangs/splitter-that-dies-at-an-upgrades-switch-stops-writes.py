"""A new splitter has said that it holds its host's clients, and dies before it hears of the switch. The old
splitter takes the clients back, and reaches no node, so their writes wait. What the coordinator sends to the
new splitter takes 0.3 s, to widen that instant.

Right: writes go on. CONTROL=1 lets the new splitter live.
"""

import contextlib
import os
import socket
import threading
import time

from case_lab import main
from released_lab import ReleasedLab, wait_until


def slow_link(port):
    """Returns a port that leads to that one."""
    listener = socket.create_server(("127.0.0.1", 0))

    def forward(source, sink, delay):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(delay)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for way in ((near, far, 0), (far, near, 0.3)):
                threading.Thread(target=forward, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


@main
def scenario():
    with ReleasedLab() as lab:
        lab.protect_a_volume()
        port = slow_link(lab.processes()["node1"]["ports"][0])
        lab.begin_upgrade()
        standby = lab.reload_host("--set", f"cluster.nodes=127.0.0.1:{port}")
        for node in lab.nodes[1:]:
            lab.reload_node(node)
        wait_until(lambda: "switching the cluster" in lab.log("node1"), "the switch")
        if not os.environ.get("CONTROL"):
            standby.kill()
        for node in lab.nodes[1:]:
            wait_until(lambda: not lab.processes()[node]["pid"], f"the old {node} to end")
            lab.restart_node(node)
        wait_until(lambda: lab.varve("group", "show", "g", check=False).returncode == 0, "the new nodes")
        if lab.takes_a_write(30):
            return 0, "the write was made"
        return 1, "after the switch, a write waited for over 30 s"
