"""A stand-in for the link to one of a lab's servers, which a test can cut, or answer for."""

import socket
import socketserver
import threading
from contextlib import suppress

from lab.harness.programs import MiB


class Relay(socketserver.ThreadingTCPServer):
    """Listens on a free loopback port. While `answer` is set, it sends that, if anything, and hangs up."""

    daemon_threads = True

    def __init__(self, server: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.answer: bytes | None = None
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self._server = server.rsplit(":", 1)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def finish_request(self, client: object, _: object) -> None:
        assert isinstance(client, socket.socket)
        with suppress(OSError), socket.create_connection((self._server[0], int(self._server[1]))) as server:
            threading.Thread(target=self._pass_back, args=[server, client], daemon=True).start()
            while data := client.recv(MiB):
                self.look_at(data)
                if (answer := self.answer) is not None:
                    return client.sendall(answer)
                server.sendall(data)

    def look_at(self, request: bytes) -> None:
        """A subclass may set `answer` by what a client sends."""

    def _pass_back(self, server: socket.socket, client: socket.socket) -> None:
        with suppress(OSError):
            while (data := server.recv(MiB)) and self.answer != b"":
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)
