"""What is uploaded besides the data: for writes that cannot be reduced, and for groups that write nothing.

    /usr/bin/python3 -m bench.overhead

The store injects no errors, so retries are not counted.
"""

import sys
import time

from bench.common import Scorecard, parser_for, scratch_lab
from lab.harness.programs import MiB


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--groups", type=int, default=400, help="(400)")
    parser.add_argument("--seconds", type=int, default=120, help="of idleness (120)")
    args = parser.parse_args()

    score = Scorecard()
    with scratch_lab(args.scratch, store_errors=0) as lab:

        def uploaded() -> int:
            return int(lab.status()["store"]["uploaded_bytes"])

        groups = [f"g{index}" for index in range(args.groups)]
        for group in groups:
            lab.create_group(group)
        host = lab.protect(*(f"{group}/v" for group in groups), size=256 * MiB)
        time.sleep(30)  # for the first copies' last catalogues

        before = uploaded()
        time.sleep(args.seconds)
        score.add(
            f"upload of {args.groups} idle groups",
            (uploaded() - before) / args.seconds / 1e3,
            "KB/s",
            most=10,
        )

        for size in ("4KiB", "256KiB"):
            before = uploaded()
            written = lab.load(host, volumes="g0/", data="random", sizes=size, bytes="500MB", depth=64).wait()
            lab.wait("g0", "shipped")
            overhead = 100 * ((uploaded() - before) / written["bytes"] - 1)
            score.add(f"overhead on random writes of {size}", overhead, "%", most=2)
        lab.assert_exact(lab.bookmark("g0", "end"))
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
