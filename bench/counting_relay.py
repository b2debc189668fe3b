"""Counts what one reader downloads from a lab's store, apart from the nodes."""

import socket
from contextlib import suppress

from lab.harness.estate import Lab
from lab.harness.programs import MiB
from lab.harness.relay import Relay


class CountingRelay(Relay):
    """`kit` is a recovery kit that leads through it."""

    request_queue_size = 1024

    def __init__(self, lab: Lab) -> None:
        store = lab.process("store")["address"]
        self._sizes: list[int] = []
        super().__init__(store)
        self.kit = lab.fresh_path("kit")
        self.kit.touch(0o600)
        self.kit.write_text(lab.kit.read_text().replace(store, self.address))

    @property
    def downloaded(self) -> int:
        return sum(self._sizes)

    def _pass_back(self, server: socket.socket, client: socket.socket) -> None:
        with suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := server.recv(MiB):
                self._sizes.append(len(data))
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)
