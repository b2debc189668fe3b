"""How long writes wait while their group's log moves to other nodes.

    /usr/bin/python3 -m bench.moves
"""

import random
import sys
import time

from bench.common import Scorecard, parser_for, scratch_lab
from lab.harness.programs import MiB


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--moves", type=int, default=30)
    parser.add_argument("--rate", default="50MB/s")
    args = parser.parse_args()
    score = Scorecard()
    with scratch_lab(args.scratch, nodes=4) as lab:
        lab.create_group("g")
        host = lab.protect("g/a", "g/b", size=64 * MiB)
        lab.wait("g", "protected")
        load = lab.load(host, rate=args.rate)
        for _ in range(args.moves):
            time.sleep(1)
            copies = lab.group("g")["journal_nodes"]
            others = [node for node in lab.names("node") if node != copies[0]]
            lab.varve("group", "move", "g", *random.sample(others, 2))
        load.finish()
        writes = load.writes()
        score.add(
            "longest wait of a write", float((writes["ended"] - writes["due"]).max()) / 1e6, "ms", most=100
        )
        images = lab.restore("g@latest")
        differ = sum((images / f"{v}.img").read_bytes() != lab.primary(f"g/{v}").read_bytes() for v in "ab")
        score.add_errors("volumes that restore wrongly", differ)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
