"""What upkeep costs in space and on the site's link, while history expires.

    /usr/bin/python3 -m bench.upkeep even|skewed|database [--prices free] [--upkeep-node]

Three groups write over a link of two thirds of their rate, with two tiers that are minutes long. Traffic is
given for each byte of new packs. The minutes after the longest tier has begun to expire are judged.
"""

import statistics
import sys
import tomllib
from contextlib import ExitStack

from bench.common import ELSEWHERE, MB, Scorecard, parser_for, scratch_lab
from bench.steady import mean_of, rate_of, run_round
from bench.steady_loads import GROUPS, KEEP_ALL, TIERS, Database, Pages, create_groups, shipped
from lab.harness.estate import Lab
from lab.harness.exports import free_port
from lab.harness.programs import VARVE_LAB, Background
from lab.harness.upkeep import start_upkeep_node

MINUTES_TO_SETTLE = sum(TIERS[-1]) // 60 + 1


def start_beside_bucket(lab: Lab, address: str, stack: ExitStack) -> None:
    """A second server on the store's disk stands for its own region, which has a link of its own."""
    store, port = tomllib.loads(lab.kit.read_text())["store"], free_port()
    keys = {f"VARVE_STORE_{name.upper()}": store[name] for name in ("access_key", "secret_key")}
    options = (f"--port={port}", "--dials", lab.dir / "near.dials", "--store-latency=10ms-40ms")
    log = lab.dir / "near.log"
    stack.enter_context(
        Background(VARVE_LAB, "s3", lab.data_dir("store"), *options, log=log, env=lab.env | keys)
    )
    stack.enter_context(start_upkeep_node(lab, address, VARVE_STORE_URL=f"http://127.0.0.1:{port}/varve"))


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("writes", choices=("even", "skewed", "database"))
    parser.add_argument("--minutes", type=int, default=60, help=f"over {MINUTES_TO_SETTLE} (60)")
    parser.add_argument("--round", type=int, default=60, help="seconds that count as a minute (60)")
    parser.add_argument("--rate", type=float, default=10, help="MB/s of each group (10)")
    parser.add_argument("--prices", help="as store.prices")
    parser.add_argument("--upkeep-node", action="store_true", help="run one beside the bucket")
    parser.add_argument(
        "--no-part-copies", action="store_true", help="the store cannot verify objects itself"
    )
    args = parser.parse_args()
    if args.minutes <= MINUTES_TO_SETTLE:
        parser.error(f"--minutes must be over {MINUTES_TO_SETTLE}")
    link, address, score = round(2 * args.rate * MB), f"127.0.0.1:{free_port()}", Scorecard()
    settings = ["node.disk_cache=0", "node.upload_cache=128MiB", "node.cache_size=256MiB"]
    settings += [f"store.prices={args.prices}"] if args.prices else []
    settings += [f"store.upkeep_node={address}"] if args.upkeep_node else []
    options = {"store_bandwidth": link, "uplink": link, "journal_size": "256MiB", "set": settings}
    with scratch_lab(args.scratch, ELSEWHERE, **options) as lab, ExitStack() as stack:
        if args.no_part_copies:
            lab.set_store(part_copies="false")
        if args.upkeep_node:
            start_beside_bucket(lab, address, stack)
        create_groups(lab)
        tiers = [f"--keep={period}s:{span}s" for period, span in TIERS]
        for group in GROUPS:
            lab.varve("group", "set", group, "--yes", f"--keep-all={KEEP_ALL}s", *tiers)
        skew, rate = {"even": 0, "skewed": 0.8}.get(args.writes), args.rate * MB
        with Database(lab, rate) if skew is None else Pages(lab, rate, skew) as workload:
            rounds = [run_round(lab, workload, args.round, number + 1) for number in range(args.minutes)]
            rounds = rounds[MINUTES_TO_SETTLE:]
            for group in GROUPS:
                lab.wait(group, "shipped")
            reduction = shipped(lab, "host") / shipped(lab, "pack")
            needed = workload.finish()
        new = statistics.fmean(each.written / each.seconds for each in rounds) / reduction / MB
        space, up, down = (1.3, 1.1, 0.1) if args.upkeep_node else (1.5, 1.7, 0.8)
        score.add("new packs", new, "MB/s")
        score.add("stored over needed", mean_of(rounds, "stored") / needed, most=space)
        score.add("uploads", rate_of(rounds, "uploaded") / new, most=up)
        score.add("downloads", rate_of(rounds, "downloaded") / new, most=down)
        score.add("objects", round(mean_of(rounds, "objects")))
        lab.set_store(bandwidth="400MB/s")
        lab.varve("check", "--read-data", timeout=3600)
        print("check --read-data is clean")
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
