"""Sends a stream's writes to NBD exports."""

import os
import socket
import struct
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping

import nbd

BURST_WRITES = 64
BURST_BYTES = 1 << 20
BURSTS_IN_FLIGHT = 8

REQUEST = struct.Struct(">IHHQQI")
REQUEST_MAGIC = 0x25609513
WRITE = 1
REPLY = struct.Struct(">IIQ")
REPLY_MAGIC = 0x67446698

VolumeWrite = tuple[str, int, memoryview]


class Export:
    """libnbd shakes hands. The requests bypass it, since a call for each would set the pace."""

    def __init__(self, uri: str) -> None:
        self.handle = nbd.NBD()
        self.handle.set_request_structured_replies(False)
        self.handle.connect_uri(uri)
        self.socket = socket.socket(fileno=os.dup(self.handle.aio_get_fd()))
        self.socket.settimeout(120)
        self.replies = self.socket.makefile("rb")

    def send(self, writes: list[VolumeWrite]) -> None:
        parts: list[bytes | memoryview] = []
        for _, offset, data in writes:
            parts += REQUEST.pack(REQUEST_MAGIC, 0, WRITE, 0, offset, len(data)), data
        self.socket.sendall(b"".join(parts))

    def await_replies(self, count: int) -> None:
        outcomes = [reply[:2] for reply in REPLY.iter_unpack(self.replies.read(count * REPLY.size))]
        if outcomes != [(REPLY_MAGIC, 0)] * count:
            raise OSError("a write failed")

    def close(self) -> None:
        self.replies.close()
        self.socket.close()
        self.handle.shutdown()


def bursts(writes: Iterable[VolumeWrite]) -> Iterator[tuple[Mapping[str, list[VolumeWrite]], int]]:
    """The writes of each burst by volume, and their bytes."""
    burst: dict[str, list[VolumeWrite]] = defaultdict(list)
    count = size = 0
    for write in writes:
        burst[write[0]].append(write)
        count, size = count + 1, size + len(write[2])
        if count == BURST_WRITES or size >= BURST_BYTES:
            yield burst, size
            burst, count, size = defaultdict(list), 0, 0
    yield burst, size


def replay(writes: Iterable[VolumeWrite], uris: Mapping[str, str], bytes_per_second: float) -> None:
    """Returns when all are acknowledged.

    Writes that overlap are in flight together, since the splitter keeps one connection's order. Otherwise a
    database's log, which rewrites its last page at each commit, would be sent one round trip at a time.
    """
    exports = {volume: Export(uri) for volume, uri in uris.items()}
    in_flight: deque[Mapping[str, list[VolumeWrite]]] = deque()

    def finish_all_but(count: int) -> None:
        while len(in_flight) > count:
            for volume, sent in in_flight.popleft().items():
                exports[volume].await_replies(len(sent))

    due = time.monotonic()
    for burst, size in bursts(writes):
        finish_all_but(BURSTS_IN_FLIGHT - 1)
        time.sleep(max(0, due - time.monotonic()))
        for volume, its_writes in burst.items():
            exports[volume].send(its_writes)
        in_flight.append(burst)
        due += size / bytes_per_second
    finish_all_but(0)
    for export in exports.values():
        export.close()
