"""What `store.verify_bases` costs, for a host that changes a few bytes in random pages, as a database does.

    /usr/bin/python3 -m bench.bases [--size 512] [--rate 1]
"""

import os
import random
import sys
import time
from pathlib import Path

from bench.common import MB, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.programs import MiB

PAGE = 8192


def counters(lab: Lab) -> dict[str, float]:
    store = lab.status()["store"]
    read = Path(f"/proc/{lab.process('store')['pid']}/io").read_text().split()[1]
    return {
        "requests": store["requests"],
        "MB up": store["uploaded_bytes"] / MB,
        "MB down": store["downloaded_bytes"] / MB,
        "MB read by the store": int(read) / MB,
    }


def measure(lab: Lab, size: int, rate: float, seconds: float) -> dict[str, float]:
    """Returns each counter's rise in a second."""
    lab.create_group("g")
    disk = lab.protect("g/v", size=size).client("g/v")
    for at in range(0, size, MiB):
        disk.pwrite(b"".join(os.urandom(PAGE // 4).ljust(PAGE) for _ in range(MiB // PAGE)), at)
    disk.flush()
    lab.wait("g", "shipped")
    before, began, written = counters(lab), time.monotonic(), 0
    while (elapsed := time.monotonic() - began) < seconds:
        time.sleep(max(0, written / rate - elapsed))
        at = random.randrange(size // PAGE) * PAGE
        disk.pwrite(os.urandom(64) + disk.pread(PAGE, at)[64:], at)
        written += PAGE
    disk.flush()
    lab.wait("g", "shipped")
    rises = {name: count - before[name] for name, count in counters(lab).items()} | {
        "MB written": written / MB
    }
    return {name: round(rise / (time.monotonic() - began), 3) for name, rise in rises.items()}


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--size", type=int, default=512, help="of the volume, in MiB (512)")
    parser.add_argument("--rate", type=float, default=1, help="in MB/s (1)")
    parser.add_argument("--seconds", type=float, default=60)
    args = parser.parse_args()
    for bases, in_place in (("false", "true"), ("true", "true"), ("false", "false"), ("true", "false")):
        settings = [f"store.verify_bases={bases}", f"store.verify_in_place={in_place}"]
        with scratch_lab(args.scratch, set=settings, store_errors=0) as lab:
            print(*settings, measure(lab, args.size * MiB, args.rate * MB, args.seconds), flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
