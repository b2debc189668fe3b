"""A host has a `gap` group and an idle `slow` group. The cluster stalls during `protect --replace`, just
after the old splitter has checked it. A connection that is still in its handshake widens that window.

Right: a write of the gap group waits for --max-stall and 1 s more. CONTROL=1 leaves the replacement out.
"""

import os
import signal
import socket
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "slow")
        lab.varve("group", "create", "gap", "--on-overload", "gap", "--max-stall", "1s")
        volumes = [f"{group}/v={lab.primary(group, bytes(MiB))}" for group in ("slow", "gap")]
        lab.protect("h", *volumes)
        for group in ("slow", "gap"):
            lab.varve("wait", group, "--protected")
        client = lab.connect("h", "gap/v")
        client.pwrite(b"x" * 4096, 0)
        time.sleep(2)
        nodes = [node["pid"] for node in lab.processes("node").values()]
        with socket.socket(socket.AF_UNIX) as greeting:
            greeting.connect(f"{lab.dir}/h.sock")
            if not os.environ.get("CONTROL"):
                lab.protect("h", "--replace", *volumes, wait=False)
            time.sleep(0.7)
            try:
                for node in nodes:
                    os.kill(node, signal.SIGSTOP)
                time.sleep(1)
                began = time.monotonic()
                client.pwrite(b"y" * 4096, 0)
                waited = time.monotonic() - began
            finally:
                lab.signal(signal.SIGCONT, *lab.nodes)
        return waited > 4, f"a write of the gap group waited {waited:.1f} s, with --max-stall 1s"
