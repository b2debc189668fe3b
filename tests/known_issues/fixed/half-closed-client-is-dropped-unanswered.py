"""The nodes stall for a few seconds, and a write waits. Twelve TCP clients each send a read of that range,
stop sending, and wait for the reply. Some have their connections closed instead.

Right: each gets its reply. CONTROL=1 leaves their sending sides open.
"""

import os
import signal
import socket
import struct
import time
from contextlib import suppress

from case_lab import Lab, MiB, main
from released_lab import wait_until

READ, WRITE, LENGTH = 0, 1, 512


def send(port, command, payload=b""):
    client = socket.create_connection(("127.0.0.1", port), timeout=60)
    replies = client.makefile("rb")
    replies.read(18)
    client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 3) + b"g/v")
    assert len(replies.read(10)) == 10, "the export was refused"
    client.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, 0, LENGTH) + payload)
    return client, replies


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        volume = f"g/v={lab.primary('v', bytes(MiB))}"
        lab.spawn(
            "protect", "--state", lab.dir / "h", "--listen", f"127.0.0.1:{port}", volume, config="host.toml"
        )
        wait_until(lambda: lab.show("g")["state"] == "protected", "the first copy", 30)
        readers = []
        lab.signal(signal.SIGSTOP, *lab.nodes)
        try:
            _, write_reply = send(port, WRITE, b"x" * LENGTH)
            for _ in range(12):
                time.sleep(0.4)
                client, replies = send(port, READ)
                if not os.environ.get("CONTROL"):
                    client.shutdown(socket.SHUT_WR)
                readers.append(replies)
        finally:
            lab.signal(signal.SIGCONT, *lab.nodes)
        assert len(write_reply.read(16)) == 16, "the write was not answered"
        answered = 0
        for replies in readers:
            with suppress(ConnectionError):
                answered += len(replies.read(16 + LENGTH)) == 16 + LENGTH
        return len(readers) - answered, f"{answered} of {len(readers)} reads were answered"
