"""How far the cluster's clock is from this machine's, measured with no help from the product.

The nodes' kernels answer ICMP timestamp requests. The cluster promises to follow the clocks that agree, so
those bound it.
"""

import socket
import statistics
import struct
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from lab.harness.points import SECOND, Point, format_time
from lab.promises.events import ClockReading, note

MILLISECOND = SECOND // 1000
DAY = 86400 * SECOND
AGREEMENT = 100 * MILLISECOND  # a clock further than this from the median is wrong, and excuses nothing
NEARBY = 15 * SECOND  # outlasts a partition, through which a node keeps the time that it had
TIMESTAMP, TIMESTAMP_REPLY = 13, 14


def read_clock(address: str, serial: int) -> ClockReading:
    """Needs the right to open a raw socket. Raises OSError if there is no answer."""
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as icmp:
        icmp.connect((address, 0))
        icmp.settimeout(0.1)
        asked = time.time_ns()
        # The last word cancels the serial in the checksum.
        icmp.send(struct.pack("!BxHHH12x", TIMESTAMP, 0xFFFF - (TIMESTAMP << 8), serial, 0xFFFF - serial))
        while True:
            packet = icmp.recv(100)
            answered = time.time_ns()
            kind, echo, of_the_day = struct.unpack_from("!B3xH6xI", packet.ljust(100), 4 * (packet[0] & 15))
            if (kind, echo) == (TIMESTAMP_REPLY, serial):
                least = (of_the_day * MILLISECOND - answered + DAY // 2) % DAY - DAY // 2
                return ClockReading(address, answered, least, least + answered - asked + MILLISECOND)


def record_clock(folder: Path, address: str, stopping: threading.Event) -> None:
    """Notes the sharpest of ten readings each second."""
    serial = 0
    while not stopping.is_set():
        readings = []
        for _ in range(10):
            serial = (serial + 1) % 0xFFFF
            with suppress(TimeoutError):
                readings.append(read_clock(address, serial))
            stopping.wait(0.1)
        if readings:
            note(folder, min(readings, key=lambda reading: reading.most - reading.least))


class Clocks:
    """With no readings, there is one clock."""

    def __init__(self, readings: list[ClockReading]) -> None:
        self.readings = readings
        self.offsets: dict[int, tuple[int, int]] = {}  # by the second

    def offset(self, at: int) -> tuple[int, int]:
        """The least and the most by which the cluster's clock was ahead at about that time."""
        if not self.readings:
            return 0, 0
        second = min(max(at, self.readings[0].time), self.readings[-1].time) // SECOND
        if second not in self.offsets:
            self.offsets[second] = self.measure(second * SECOND)
        return self.offsets[second]

    def measure(self, at: int) -> tuple[int, int]:
        nearby = [reading for reading in self.readings if abs(reading.time - at) <= NEARBY]
        middle = statistics.median_low([(reading.least + reading.most) // 2 for reading in nearby] or [0])
        agreeing = [r for r in nearby if middle - AGREEMENT <= r.least and r.most <= middle + AGREEMENT]
        if 2 * len({r.address for r in agreeing}) <= len({r.address for r in self.readings}):
            raise AssertionError(f"most nodes' clocks were not seen to agree at {format_time(at)}")
        return min(r.least for r in agreeing), max(r.most for r in agreeing)

    def here(self, point: Point) -> Point:
        """Its bounds on this machine's clock. Only a time is on the cluster's, and has any doubt."""
        if not point.is_time:
            return point
        least, most = self.offset(point.earliest)
        return replace(point, earliest=point.earliest - most, latest=point.latest - least)

    def there(self, point: Point) -> Point:
        """Its bounds on the cluster's clock."""
        if point.is_time:
            return point
        least, most = self.offset(point.earliest)
        return replace(point, earliest=point.earliest + least, latest=point.latest + most)

    def report(self) -> str:
        leasts, mosts = zip(*self.offsets.values())
        doubts = [(most - least) / MILLISECOND for least, most in self.offsets.values()]
        return (
            f"The nodes' clocks were {min(leasts) // MILLISECOND} to {max(mosts) // MILLISECOND} ms ahead. "
            f"A time's doubt was {statistics.median(doubts):.0f} ms, and at most {max(doubts):.0f}."
        )
