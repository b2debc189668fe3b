"""How long `varve protect --replace` delays writes.

    /usr/bin/python3 -m bench.replacing

Writes arrive in an open loop, and each is timed from when it was due. A restore then checks them.
They go to four volumes. Each other volume has a client too, which writes a page before every replacement.
"""

import random
import sys
import time

import numpy as np

from bench.common import Scorecard, parser_for, peak_memory, scratch_lab
from lab.harness.estate import Lab
from lab.harness.load import ACKNOWLEDGED
from lab.harness.programs import MiB

BUSY_VOLUMES = 4


def measure(lab: Lab, score: Scorecard, volumes: int, rate: str, rounds: int) -> None:
    busy = [f"busy{volumes}/v{index}" for index in range(BUSY_VOLUMES)]
    idle = [f"idle{volumes}/v{index}" for index in range(volumes - BUSY_VOLUMES)]
    groups = f"busy{volumes}", f"idle{volumes}"
    for group in groups:
        lab.create_group(group)
    for volume in busy:
        with lab.primary(volume).open("wb") as primary:
            primary.truncate(256 * MiB)
    host = lab.protect(*busy, *idle, size=1024 * MiB)
    clients = [host.client(volume) for volume in idle]
    load = lab.load(host, volumes="busy", rate=rate)
    moments = []
    for _ in range(rounds):
        time.sleep(1.5)
        page = random.randbytes(4096)
        for client in clients:
            client.pwrite(page, 0)
        moments.append(time.time_ns())
        host.replace()
    time.sleep(1.5)
    load.finish()
    writes = load.writes()
    rounds_of = np.searchsorted(moments, writes["ended"])
    delays = [
        float((writes["ended"] - writes["due"])[rounds_of == each + 1].max()) / 1e6 for each in range(rounds)
    ]
    score.add(f"{volumes} volumes: longest delay, median round", float(np.median(delays)), "ms")
    score.add(f"{volumes} volumes: longest delay, worst round", max(delays), "ms", most=1000)
    score.add_errors(f"{volumes} volumes: failed writes", int((writes["outcome"] != ACKNOWLEDGED).sum()))
    score.add_errors(
        f"{volumes} volumes: lost pages", sum(client.pread(4096, 0) != page for client in clients)
    )
    score.add_errors(f"{volumes} volumes: gaps", sum(len(lab.group(group)["gaps"]) for group in groups))
    score.add(f"{volumes} volumes: memory", peak_memory(host.pid) / 1e6, "MB", most=128)
    lab.assert_exact(lab.bookmark(f"busy{volumes}", "end"))


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--volumes", type=int, nargs="+", default=[4, 64, 1024])
    parser.add_argument("--rate", default="100MB/s")
    parser.add_argument("--rounds", type=int, default=10)
    args = parser.parse_args()
    score = Scorecard()
    for volumes in args.volumes:
        with scratch_lab(args.scratch, journal_size="4GiB") as lab:
            measure(lab, score, volumes, args.rate, args.rounds)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
