"""After hosts and nodes crash together, how long are new moments refused while primaries are compared?

    /usr/bin/python3 -m bench.rechecks --volumes 9 --size 4 --rate 2MB/s

The volumes are full, and are written before the crash and all through the comparison.
"""

import os
import sys
import time
from typing import Any

from bench.common import Scorecard, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.load import AWKWARD
from lab.harness.programs import MiB


def crash_and_compare(lab: Lab, count: int, size: int, writes: dict[str, Any], patience: float) -> Scorecard:
    volumes = [f"g/v{number}" for number in range(count)]
    lab.create_group("g")
    for volume in volumes:
        with lab.primary(volume).open("wb") as file:
            for _ in range(size):
                file.write(os.urandom(MiB))
    state = lab.fresh_path("host")
    host = lab.protect(*volumes, state=state)
    lab.wait("g", "shipped", timeout=600)
    load = lab.load(host, **writes)
    time.sleep(2)
    load.finish()
    host.kill()
    lab.kill(*(nodes := lab.names("node")))
    lab.start_together(*nodes)
    host = lab.protect(*volumes, state=state, wait=False)
    host.client(volumes[-1]).pread(1, 0)
    began = time.monotonic()
    load = lab.load(host, **writes)
    while (left := count - host.log.read_text().count("has been compared with its history")) > 0:
        if time.monotonic() - began > patience:
            break
        time.sleep(0.1)
    score = Scorecard()
    score.add("comparing", time.monotonic() - began, "s")
    score.add("volumes that were left", left, most=0)
    load.finish()
    if left == 0:
        lab.wait("g", "protected")
        images = lab.restore("g@latest")
        wrong = sum((images / f"{v[2:]}.img").read_bytes() != lab.primary(v).read_bytes() for v in volumes)
        score.add_errors("wrong restores", wrong)
        score.add_errors("gaps", len(lab.group("g")["gaps"]))
    return score


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--volumes", type=int, default=1)
    parser.add_argument("--size", type=int, default=4, help="of each volume, in MiB")
    parser.add_argument("--rate", default="2MB/s", help="of all writes")
    parser.add_argument("--unaligned", action="store_true", help="writes begin and end at any byte")
    parser.add_argument("--patience", type=float, default=300, help="in seconds")
    args = parser.parse_args()
    writes: dict[str, Any] = {"rate": args.rate, **(AWKWARD if args.unaligned else {})}
    with scratch_lab(args.scratch, journal_size="512MiB") as lab:
        return int(crash_and_compare(lab, args.volumes, args.size, writes, args.patience).missed)


if __name__ == "__main__":
    sys.exit(main())
