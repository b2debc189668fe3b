"""A client reaches its volume through a TCP proxy, and dies with a write still in that proxy. Its successor's
write is acknowledged and flushed. The proxy then delivers the old one, and acknowledges the splitter's probe
for the dead client, so the old bytes land over the new.

Right: the later write stays. CONTROL=1 delivers the old write before the successor connects.
"""

import contextlib
import os
import socket
import threading
import time

import nbd
from case_lab import Lab, MiB, main

SPLITTER = ("127.0.0.1", 10809)
OLD, NEW = b"OLD!" * 1024, b"NEW!" * 1024


def carry(source, target, flows):
    with contextlib.suppress(OSError):
        while data := source.recv(MiB):
            flows.wait()
            target.sendall(data)


def proxy(door, flows):
    with door.accept()[0] as client, socket.create_connection(SPLITTER) as server:
        threading.Thread(target=carry, args=(server, client, flows), daemon=True).start()
        carry(client, server, flows)
        server.shutdown(socket.SHUT_WR)
        time.sleep(3)


def connect(port):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd://127.0.0.1:{port}/g/v")
    return handle


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab, socket.create_server(
        ("127.0.0.1", 0)
    ) as door:
        lab.varve("group", "create", "g")
        volume = f"g/v={lab.primary('v', bytes(MiB))}"
        lab.spawn(
            "protect",
            "--state",
            lab.dir / "state",
            "--listen",
            "%s:%d" % SPLITTER,
            volume,
            config="host.toml",
        )
        lab.varve("wait", "g", "--protected")
        (flows := threading.Event()).set()
        (relay := threading.Thread(target=proxy, args=(door, flows), daemon=True)).start()
        first = connect(door.getsockname()[1])
        flows.clear()
        first.aio_pwrite(OLD, 0)
        del first
        if os.environ.get("CONTROL"):
            flows.set()
            relay.join()
        second = connect(SPLITTER[1])
        second.pwrite(NEW, 0)
        second.flush()
        flows.set()
        relay.join()
        found = bytes(second.pread(4096, 0))
        return found != NEW, f"after the acknowledged NEW!, the volume reads {found[:4].decode()}"
