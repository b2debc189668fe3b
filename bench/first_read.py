"""The time from starting `varve serve` to the first read of a block that was rewritten many times.

    /usr/bin/python3 -m bench.first_read

A 1 TB sparse volume takes 10 million small writes, while one block is edited again and again. It is
measured after a tenth of them too. The store has its default latency and faults. It needs 8 GB of disk.
"""

import random
import statistics
import sys
import time
from typing import Any

from bench.common import Scorecard, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.points import Point
from lab.harness.programs import KiB

VOLUME, SIZE, WRITE = "big/v", 10**12, 256
HOT = SIZE - 1024 * KiB


class HotBlock:
    """Remembers each version, with a time at which it was the current one."""

    def __init__(self, host: NbdServer) -> None:
        self.client = host.client(VOLUME)
        self.rng = random.Random(1)
        self.content = bytearray(self.rng.randbytes(8 * KiB))
        self.versions: list[tuple[int, bytes]] = []

    def edit(self) -> None:
        at = self.rng.randrange(len(self.content) - 64)
        self.content[at : at + 64] = self.rng.randbytes(64)
        self.client.pwrite(self.content, HOT)
        self.versions.append((time.time_ns(), bytes(self.content)))
        time.sleep(0.01)


def first_read(lab: Lab, version: tuple[int, bytes], *way: object) -> float:
    start = time.monotonic()
    with lab.serve(Point.at("big", version[0]), *way) as server:
        content = server.client(VOLUME).pread(len(version[1]), HOT)
        seconds = time.monotonic() - start
        server.stop()
    if content != version[1]:
        raise AssertionError(f"the block is wrong at {version[0]}")
    return seconds


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--writes", type=int, default=10_000_000, help="(10000000)")
    parser.add_argument("--moments", type=int, default=20, help="of each kind (20)")
    args = parser.parse_args()
    score, rng, medians = Scorecard(), random.Random(2), []

    def report(name: str, times: list[float], most: float) -> None:
        score.add(f"{name}: median", statistics.median(times), "s")
        score.add(f"{name}: slowest", max(times), "s", most=most)

    with scratch_lab(args.scratch, journal_size="512MiB") as lab:
        lab.create_group("big")
        host = lab.protect(VOLUME, size=SIZE)
        hot, done = HotBlock(host), 0
        for total in (args.writes // 10, args.writes):
            shape: dict[str, Any] = {
                "sizes": WRITE,
                "align": WRITE,
                "sequential": 0.9,
                "skew": 0.7,
                "depth": 512,
            }
            load = lab.load(host, bytes=(total - done) * WRITE, **shape)
            while load.running():
                hot.edit()
            done += load.wait()["writes"]
            lab.wait("big", "shipped")
            past = rng.sample(hot.versions[len(hot.versions) // 2 :], args.moments)
            times = [first_read(lab, version, "--from-store", lab.kit) for version in past]
            report(f"{done} writes, store alone", times, most=3)
            medians.append(statistics.median(times))
        score.add("ten times the history takes", medians[1] / medians[0], "times", most=1.5)

        shipped = [first_read(lab, version) for version in rng.sample(hot.versions[-500:], args.moments)]
        report("recent and shipped, cluster", shipped, most=1)
        unshipped = []
        for _ in range(args.moments):
            hot.edit()
            unshipped.append(first_read(lab, hot.versions[-1]))
        report("just written, cluster", unshipped, most=1)
        timelines = sum(path.stat().st_size for path in lab.root.rglob("timelines/*"))
        score.add("timelines in the store, for each write", timelines / done, "bytes")
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
