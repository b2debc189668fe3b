"""Is the reported lag true? Every node is killed at random moments, and the store alone is restored.

    /usr/bin/python3 -m bench.lag

What comes back may never be older than the last report allows. To see how much too high a report is, nothing
may be shipped between the report and the kill, so in those extra rounds the store fails just before.
"""

import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from bench.common import Sampler, Scorecard, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.points import SECOND, Point, violations

GROUPS = ("a", "b", "c", "d")


def promised_point(lab: Lab, group: str) -> Point | None:
    """The oldest moment that the store may give as its latest; None if the lag is unknown."""
    asked = time.time_ns()
    lag = lab.group(group)["lag_seconds"]
    if lag is None:
        return None
    return Point(group, "latest", asked - int(lag * SECOND), time.time_ns() - int(lag * SECOND))


def overstatement(lab: Lab, promised: Point, images: Path) -> float | None:
    """How many seconds newer than promised the images are, to a quarter; None if they are older."""

    def within(nanoseconds: int) -> bool:
        return not violations(replace(promised, latest=promised.latest + nanoseconds), images, lab.records)

    if not within(3600 * SECOND):
        return None
    return next(quarters / 4 for quarters in range(4 * 3600) if within(quarters * SECOND // 4))


def one_round(
    lab: Lab, hosts: list[NbdServer], rng: random.Random, frozen: bool
) -> tuple[list[float | None], int]:
    """Returns each group's overstatement, and the number of reports that were unknown."""
    load = lab.load(*hosts, rate=f"{rng.choice([2, 10, 40])}MB/s", volume_skew=1, dependent=0.3)
    with ThreadPoolExecutor(len(GROUPS)) as pool:
        with Sampler(lambda: promised_point(lab, rng.choice(GROUPS)), period=0.25) as reports:
            time.sleep(rng.uniform(2, 20))
        if frozen:
            lab.set_store(errors=1)
            time.sleep(2)
        promised = list(pool.map(lambda group: promised_point(lab, group), GROUPS))
        lab.kill(*lab.names("node"))
        lab.set_store(errors=0.01)
        images = list(pool.map(lambda group: lab.restore(f"{group}@latest", from_store=True), GROUPS))
        list(pool.map(lab.start, lab.names("node")))
    load.finish()
    found = [overstatement(lab, point, folder) for point, folder in zip(promised, images) if point]
    for group, folder in zip(GROUPS, images):
        shutil.rmtree(folder)
        lab.wait(group, "protected")
        lab.wait(group, "shipped")
    return found, [*promised, *(point for _, point in reports.samples)].count(None)


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--rounds", type=int, default=20, help="(20)")
    parser.add_argument("--seed", type=int, default=1, help="(1)")
    args = parser.parse_args()
    rng = random.Random(args.seed)
    with scratch_lab(args.scratch, journal_size="1GiB") as lab:
        for group in GROUPS:
            lab.create_group(group)
        hosts = [lab.protect(*(f"{group}/{volume}" for group in GROUPS)) for volume in "xy"]
        for group in GROUPS:
            lab.wait(group, "shipped")
        live = [one_round(lab, hosts, rng, frozen=False) for _ in range(args.rounds)]
        frozen = [one_round(lab, hosts, rng, frozen=True) for _ in range(max(1, args.rounds // 4))]

    score = Scorecard()
    restored = [seconds for found, _ in live + frozen for seconds in found]
    score.add("restores after every node was killed", len(restored))
    score.add_errors("older than the report allowed", restored.count(None))
    score.add("unknown reports on a healthy cluster", sum(unknown for _, unknown in live), most=0)
    score.add(
        "most that a report was too high", max(s or 0.0 for found, _ in frozen for s in found), "s", most=5
    )
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
