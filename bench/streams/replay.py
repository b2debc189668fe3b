"""Sends a stream's writes to NBD exports."""

import time
from collections import deque
from collections.abc import Iterable, Mapping
from typing import Any

import nbd

DEPTH = 64

VolumeWrite = tuple[str, int, memoryview]


def replay(writes: Iterable[VolumeWrite], uris: Mapping[str, str], bytes_per_second: float) -> None:
    """Returns when all are acknowledged.

    Writes that overlap are in flight together, since the splitter keeps one connection's order. Otherwise a
    database's log, which rewrites its last page at each commit, would be sent one round trip at a time.
    """
    exports = {volume: nbd.NBD() for volume in uris}
    for volume, export in exports.items():
        export.connect_uri(uris[volume])
    in_flight: deque[tuple[Any, int]] = deque()

    def finish_all_but(count: int) -> None:
        while len(in_flight) > count:
            export, cookie = in_flight.popleft()
            while not export.aio_command_completed(cookie):
                export.poll(-1)

    due = time.monotonic()
    for volume, offset, data in writes:
        finish_all_but(DEPTH - 1)
        if (early := due - time.monotonic()) > 0.002:
            time.sleep(early)
        buffer = nbd.Buffer.from_bytearray(bytearray(data))
        in_flight.append((exports[volume], exports[volume].aio_pwrite(buffer, offset)))
        due += len(data) / bytes_per_second
    finish_all_but(0)
    for export in exports.values():
        export.shutdown()
