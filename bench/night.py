"""A scaled night: steady writes at 1.5 times the uplink, a burst at 7.5 times, and a node killed in it.

    /usr/bin/python3 -m bench.night ample|slow|gap [--uplink 8] [--burst 90] [--out night.json]

ample  The journals are as large as `varve plan` says. No host may be slowed.
slow   They are a quarter of that. Loud groups share what drains, and a quiet one does not pay for them.
gap    Likewise, but the groups would rather run unprotected. Each moment is exact, or inside a gap.

The data reduces 4:1. The ample journals of the defaults take 17 GB of disk.
"""

import json
import math
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.common import MB, Sampler, Scorecard, parser_for, peak_memory, scratch_lab
from bench.night_record import Night, Sample
from lab.harness.estate import Lab
from lab.harness.points import SECOND, Point, parse_time, violations
from lab.harness.programs import VARVE, MiB, flags, run, wait_until

NODES, REDUCTION, STEADY, BURST, MAX_STALL = 4, 4, 1.5, 7.5, 5
LOUD = [f"loud{index}" for index in range(8)]
QUIET_SHARE = 0.05  # of the steady rate
CALM_LAG = 20  # seconds; more than that is a backlog
VOLUME_SIZE = 32 * MiB


def take_sample(lab: Lab) -> Sample:
    uploaded = lab.status()["store"]["uploaded_bytes"]
    groups = [lab.group(group) for group in LOUD]
    lags = [group["lag_seconds"] for group in groups]
    nodes = [node for node in lab.json("status")["nodes"] if node.get("journal_size_bytes")]
    shares = [node["journal_used_bytes"] / node["journal_size_bytes"] for node in nodes]
    lags = [math.nan] if None in lags else lags
    slowed = any(group["state"] == "slowed" for group in groups)
    forecast = groups[0]["drained_in_seconds"]
    return Sample(uploaded, max(lags), min(lags), min(shares), max(shares), slowed, forecast)


def live_through(lab: Lab, uplink: float, burst: int, policy: dict[str, str], patience: float) -> Night:
    for group in ("quiet", *LOUD):
        lab.create_group(group, **policy)
    hosts = [lab.protect(*(f"{g}/{volume}" for g in ("quiet", *LOUD)), size=VOLUME_SIZE) for volume in "ab"]
    for group in LOUD:
        lab.wait(group, "shipped")
    quiet_rate = QUIET_SHARE * STEADY * uplink
    steady, peak, evening = int(STEADY * uplink - quiet_rate), int(BURST * uplink - quiet_rate), 30

    with Sampler(lambda: take_sample(lab)) as sampler:
        quiet = lab.load(*hosts, volumes="quiet", rate=int(quiet_rate), sizes="4KiB")
        schedule = f"{evening}s:{steady},{burst}s:{peak},1d:{steady}"
        loud = lab.load(*hosts, volumes="loud", schedule=schedule, volume_skew=0.3, sequential=0.3, depth=32)
        start = time.time_ns() + evening * SECOND
        time.sleep(evening + burst / 2)
        victim = lab.group(LOUD[0])["leader"]
        killed = time.time_ns()
        lab.kill(victim)
        time.sleep(burst / 2)

        def is_over() -> bool:
            calm = all(sample.lag < CALM_LAG for _, sample in sampler.samples[-10:])
            return calm and all(gap["to"] for group in LOUD for gap in lab.group(group)["gaps"])

        wait_until(is_over, "the backlog to drain", patience, pause=2)
        loud.finish()
        quiet.finish()
    gaps = {
        group: [(parse_time(gap["from"]), parse_time(gap["to"])) for gap in lab.group(group)["gaps"]]
        for group in ("quiet", *LOUD)
    }
    return Night(uplink, start, start + burst * SECOND, killed, sampler.samples, loud, quiet, gaps)


def score_ample(score: Scorecard, night: Night, planned_lag: float) -> None:
    writes = night.loud.writes()
    in_failover = (writes["ended"] >= night.killed) & (writes["due"] <= night.killed + 2 * SECOND)
    latency = (writes["ended"] - writes["due"]) / 1e6
    score.add("samples in which a group was slowed", sum(s.slowed for _, s in night.samples), most=0)
    score.add("p99 of loud writes", float(np.percentile(latency, 99)), "ms", most=20)
    score.add("slowest loud write, the failover aside", float(latency[~in_failover].max()), "ms", most=1000)
    score.add("slowest loud write in the failover", float(latency[in_failover].max()), "ms", most=1000)
    score.add("uplink busy during the backlog", 100 * night.uplink_use(CALM_LAG), "%", least=95)
    peak = float(np.nanmax([sample.lag for _, sample in night.samples]))
    score.add("peak lag", peak, "s", least=round(0.85 * planned_lag), most=round(1.15 * planned_lag))
    score.add("forecast over the real time to drain, median", night.forecast_ratio(CALM_LAG))


def score_slow(score: Scorecard, night: Night) -> None:
    loud, quiet = night.loud.writes(), night.quiet.writes()
    held_back = loud["ended"][loud["ended"] - loud["due"] > 2 * SECOND]
    start, end = int(held_back.min()), int(held_back.max())
    got = loud["length"][(loud["ended"] >= start) & (loud["ended"] <= end)].sum() / (end - start) * SECOND
    score.add("hosts were slowed for", (end - start) / SECOND, "s")
    score.add("loud groups' share of the drain rate", 100 * got / (REDUCTION * night.uplink), "%", least=90)
    score.add("longest wait of a loud write", float((loud["ended"] - loud["sent"]).max()) / SECOND, "s")
    meanwhile = quiet[(quiet["due"] >= start) & (quiet["due"] <= end)]
    latency = (meanwhile["ended"] - meanwhile["due"]) / 1e6
    score.add("p99 of the quiet group meanwhile", float(np.percentile(latency, 99)), "ms", most=20)
    score.add("uplink busy during the backlog", 100 * night.uplink_use(CALM_LAG), "%", least=95)


def score_gap(score: Scorecard, night: Night) -> None:
    causeless, slowest_close, longest_wait = 0, 0.0, 0
    for group, gaps in night.gaps.items():
        writes = (night.quiet if group == "quiet" else night.loud).writes(f"{group}/")
        longest_wait = max(longest_wait, int((writes["ended"] - writes["sent"]).max()))
        stalls = writes[writes["ended"] - writes["sent"] >= 0.95 * MAX_STALL * SECOND]
        for start, end in gaps:
            causeless += not np.any((stalls["sent"] <= start + 2 * SECOND) & (stalls["ended"] >= start))
            # While the burst lasts, hosts dirty their volumes faster than anything drains.
            since = night.burst_end if start < night.burst_end < end else start
            to_send = night.backlog_at(since, REDUCTION) + night.dirty_at(since, 2 * VOLUME_SIZE)
            needed = to_send / ((REDUCTION - STEADY) * night.uplink)
            slowest_close = max(slowest_close, (end - since) / SECOND / needed)
    score.add("longest wait of a write", longest_wait / SECOND, "s", most=MAX_STALL + 1)
    score.add("gaps that opened without a stall", int(causeless), most=0)
    score.add("slowest gap, over the time that its bytes need", slowest_close, most=1.5)


def judge_moments(score: Scorecard, lab: Lab, night: Night, count: int) -> None:
    lab.set_store(bandwidth="10GB/s")
    for group in night.gaps:
        lab.wait(group, "shipped")
    rng, sent = random.Random(1), night.loud.writes()["sent"]
    moments = [rng.randrange(int(sent.min()), int(sent.max()) - SECOND) for _ in range(count)]

    def outcome(point: Point, from_store: bool) -> str:
        images = lab.fresh_path("moment")
        result = lab.try_restore(point, images, from_store)
        if any(start < point.earliest < end for start, end in night.gaps[point.group]):
            wrong: object = result.returncode != 4 and f"exit {result.returncode} inside a gap"
        else:
            wrong = result.stderr if result.returncode else violations(point, images, lab.records)
        shutil.rmtree(images, ignore_errors=True)
        if wrong:
            print(f"{point}: {wrong}", file=sys.stderr)
        return "wrong" if wrong else "refused" if result.returncode else "exact"

    with ThreadPoolExecutor(8) as pool:
        points = [Point.at(rng.choice(list(night.gaps)), moment) for moment in moments]
        outcomes = list(pool.map(outcome, points, (index % 2 == 0 for index in range(count))))
    score.add("random moments: exact", outcomes.count("exact"))
    score.add("random moments: refused inside a gap", outcomes.count("refused"))
    score.add_errors("random moments: wrong", outcomes.count("wrong"))


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("case", choices=["ample", "slow", "gap"])
    parser.add_argument("--uplink", type=float, default=8, help="MB/s (8)")
    parser.add_argument("--burst", type=int, default=90, help="seconds (90; the customer's is 1200)")
    parser.add_argument("--moments", type=int, help="how many to restore and judge (40; 1000 for gap)")
    parser.add_argument(
        "--out", type=Path, help="for the curves, and beside them their plot (night-CASE.json)"
    )
    parser.add_argument("--no-plot", action="store_true", help="leave that to bench.night_plot")
    args = parser.parse_args()
    uplink = args.uplink * MB

    rates = {"rate": STEADY * uplink, "burst_rate": BURST * uplink, "uplink": uplink}
    given = {name: f"{rate:.0f}B/s" for name, rate in rates.items()}
    given |= {"burst": f"{args.burst}s", "reduction": str(REDUCTION), "nodes": str(NODES)}
    plan = json.loads(run(VARVE, "plan", "--json", *flags(given), expect=None).stdout)
    journal_size = plan["journal_size"] // (1 if args.case == "ample" else 4)
    policy = {"on_overload": "gap", "max_stall": f"{MAX_STALL}s"} if args.case == "gap" else {}

    score = Scorecard()
    score.add("journal of each node", journal_size / MB, "MB")
    with scratch_lab(
        args.scratch, nodes=NODES, journal_size=journal_size, store_bandwidth=int(uplink)
    ) as lab:
        night = live_through(lab, uplink, args.burst, policy, patience=4 * plan["drain_seconds"] + 120)
        planned_lag = plan["peak_lag_seconds"]
        out = args.out or Path(f"night-{args.case}.json")
        out.write_text(json.dumps(night.curves() | {"case": args.case, "planned_lag": planned_lag}))
        if not args.no_plot:
            run(sys.executable, "-m", "bench.night_plot", out)
        score.add("host bytes per uploaded byte", night.reduction())
        memory = max(peak_memory(node["pid"]) for node in lab.processes("node") if node["pid"])
        score.add("peak memory of a node", memory / MB, "MB")
        gaps = sum(map(len, night.gaps.values()))
        if args.case == "gap":
            score.add("gaps", gaps, least=1)
            score_gap(score, night)
        else:
            score.add("gaps", gaps, most=0)
            score_ample(score, night, planned_lag) if args.case == "ample" else score_slow(score, night)
        judge_moments(score, lab, night, args.moments or (1000 if args.case == "gap" else 40))
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
