"""The requests that a steady load makes, beside what `varve plan` says.

    /usr/bin/python3 -m bench.bill [--groups 200] [--rate 90]

Retention is the default, so nothing expires meanwhile.
"""

import json
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from bench.common import ELSEWHERE, MB, Sampler, Scorecard, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.programs import VARVE, MiB, flags, run

MONTH = 30 * 86400


def commits(lab: Lab) -> int:
    """The sum of each group's highest sequence number."""
    highest: dict[str, int] = {}
    for path in lab.data_dir("store").rglob("*"):
        if found := re.search(r"catalogues/(\w{24})/(\w{16})", str(path)):
            highest[found[1]] = max(highest.get(found[1], 0), int(found[2], 16))
    return sum(highest.values())


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--groups", type=int, default=200)
    parser.add_argument("--rate", type=int, default=90, help="of all hosts, in MB/s")
    parser.add_argument("--warm-up", type=float, default=30, help="seconds (30)")
    parser.add_argument("--seconds", type=float, default=80, help="that are counted (80)")
    parser.add_argument("--journal-size", default="32GiB")
    parser.add_argument("--no-plan", action="store_true", help="for programs that cannot plan requests")
    args = parser.parse_args()
    score = Scorecard()
    groups = [f"g{index}" for index in range(args.groups)]
    with scratch_lab(args.scratch, ELSEWHERE, journal_size=args.journal_size) as lab, ThreadPoolExecutor(
        8
    ) as pool:
        list(pool.map(lab.create_group, groups))
        hosts = [lab.protect(*(f"{group}/v" for group in groups[i::3]), size=8 * MiB) for i in range(3)]
        load = lab.load(*hosts, rate=args.rate * MB, sizes="64KiB")
        time.sleep(args.warm_up)
        before, first, began = lab.status()["store"], commits(lab), time.monotonic()
        with Sampler(
            lambda: max(group["lag_seconds"] or 0 for group in lab.json("group", "list")), 4
        ) as lags:
            time.sleep(args.seconds)
        after, last, seconds = lab.status()["store"], commits(lab), time.monotonic() - began
        load.finish()
        for group in groups[::20]:
            lab.assert_exact(lab.bookmark(group, "end"))
    requests = (after["requests"] - before["requests"]) / seconds
    planned = None
    if not args.no_plan:
        given = {"rate": args.rate * MB, "reduction": 4, "uplink": 400 * MB, "groups": args.groups}
        plan = json.loads(run(VARVE, "plan", "--json", *flags(given), expect=None).stdout)
        planned = (plan["write_requests_a_month"] + plan["read_requests_a_month"]) / MONTH
    score.add("commits a second", (last - first) / seconds)
    score.add("requests a second", requests, most=planned)
    score.add("highest lag", max(lag for _, lag in lags.samples), "s", most=30)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
