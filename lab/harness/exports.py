"""Programs that export volumes over NBD."""

import fcntl
import socket
import termios
import time
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

import nbd

from lab.harness.programs import Background, wait_until


class NbdServer(Background):
    """`varve protect`, `varve serve` or any other. `start` returns once it accepts connections."""

    def __init__(self, *command: object, address: Path | int, volumes: list[str], **options: Any) -> None:
        """`address` is a Unix socket, or a port on loopback."""
        self.address = address
        self.volumes = volumes
        super().__init__(*command, **options)

    def start(self, wait: bool = True) -> None:
        super().start()
        if wait:
            wait_until(self.accepts_connections, f"{self.log.stem} to listen", 120, pause=0.02)

    def kill(self) -> None:
        """It also waits for a splitter's finisher, which has the primary open, unless that hangs."""
        was_running = self.running()
        super().kill()
        deadline = time.monotonic() + (5 if was_running else 0)
        while time.monotonic() < deadline and self.finishers():
            time.sleep(0.01)

    def finishers(self) -> list[int]:
        """They are known by their log, since they outlive their parents."""
        found = []
        for name in Path("/proc").glob("[0-9]*/comm"):
            with suppress(OSError):
                if name.read_bytes() == b"varve-finisher\n" and name.with_name("fd").joinpath("2").samefile(
                    self.log
                ):
                    found.append(int(name.parent.name))
        return found

    def start_successor(self, *command: object) -> None:
        """Starts `varve protect --replace`, with the last command or this one. `process` is the successor."""
        self.command = [str(word) for word in command] or self.command
        self.process = Background(*self.command, "--replace", log=self.log, **self.options).process

    def replace(self, *command: object) -> None:
        """The same, and returns once the successor has taken over."""
        old = self.process
        try:
            self.start_successor(*command)
            wait_until(lambda: old.poll() is not None or not self.running(), "a replacement", 120, pause=0.01)
            if old.poll() != 0:
                raise AssertionError(f"it was not replaced: {self.log.read_text()[-2000:]}")
        finally:
            old.kill()

    def accepts_connections(self) -> bool:
        if not self.running():
            raise AssertionError(f"{self.log.stem} exited: {self.log.read_text()[-2000:]}")
        try:
            self.connect().close()
        except (FileNotFoundError, ConnectionRefusedError):
            return False
        return True

    def connect(self) -> socket.socket:
        if isinstance(self.address, int):
            return socket.create_connection(("127.0.0.1", self.address))
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(self.address))
            return connection.dup()

    def uri(self, volume: str) -> str:
        if isinstance(self.address, int):
            return f"nbd://127.0.0.1:{self.address}/{quote(volume)}"
        return f"nbd+unix:///{quote(volume)}?socket={self.address}"

    def client(self, volume: str) -> nbd.NBD:
        client = nbd.NBD()
        client.connect_uri(self.uri(volume))
        return client

    def uris(self) -> list[str]:
        return [self.uri(volume) for volume in self.volumes]


def wait_until_read(descriptor: int) -> None:
    """Until the peer of a Unix socket has read all that was sent to it."""
    wait_until(lambda: not any(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4))), "the server to read")


_port_claims: list[socket.socket] = []


def free_port(host: str = "127.0.0.1", port: int = 0) -> int:
    """For a server that sets SO_REUSEADDR. It stays bound here, so that no outgoing connection takes it."""
    claim = socket.socket()
    claim.bind((host, port))
    claim.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    _port_claims.append(claim)
    return int(claim.getsockname()[1])
