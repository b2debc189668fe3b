"""How soon a splitter with many volumes serves them all after a kill.

    /usr/bin/python3 -m bench.many_volumes

Some of the volumes are written just before the kill.
"""

import random
import sys
import time

from bench.common import Scorecard, parser_for, scratch_lab
from bench.restarts import PAST_A_CHECKPOINT
from lab.harness.exports import NbdServer
from lab.harness.programs import MiB

PAGE = 4096


def write_to_some(host: NbdServer, count: int) -> dict[str, bytes]:
    pages = {volume: random.randbytes(PAGE) for volume in random.sample(host.volumes, count)}
    for volume, page in pages.items():
        client = host.client(volume)
        client.pwrite(page, 0)
        client.shutdown()
    return pages


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--volumes", type=int, default=1024)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--written", type=int, nargs="+", default=[0, 64, 1024], help="how many volumes")
    parser.add_argument("--kills", type=int, default=3, help="for each of those")
    parser.add_argument("--shipped", action="store_true", help="kill it once the store has those writes")
    args = parser.parse_args()
    groups, score = [f"g{number}" for number in range(args.groups)], Scorecard()
    with scratch_lab(args.scratch, journal_size="256MiB") as lab:
        for group in groups:
            lab.create_group(group)
        host = lab.protect(*(f"{groups[n % len(groups)]}/v{n}" for n in range(args.volumes)), size=1024 * MiB)
        lacking = 0
        for written in args.written * args.kills:
            time.sleep(PAST_A_CHECKPOINT + random.uniform(0, 5))
            pages = write_to_some(host, written)
            for group in groups if args.shipped else ():
                lab.wait(group, "shipped")
            host.kill()
            began = time.monotonic()
            host.start()
            found = {volume: host.client(volume).pread(PAGE, 0) for volume in host.volumes}
            score.add(
                f"{written} written: until each has answered a read", time.monotonic() - began, "s", most=3
            )
            lacking += sum(found[volume] != page for volume, page in pages.items())
        score.add_errors("volumes that lacked a saved write", lacking)
        score.add_errors("gaps", sum(len(lab.group(group)["gaps"]) for group in groups))
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
