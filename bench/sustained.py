"""The main job at a steady rate: reduction, write latency, CPU, lag, memory and restore speed.

    /usr/bin/python3 -m bench.sustained

Hosts write new data in an open loop, unevenly over their volumes. The store has its default latency,
bandwidth and faults. Afterwards every group is restored both ways and judged.
With --lumpy, a third of the groups write half of the bytes: 1 MiB at a time, at five times their mean for a
fifth of the time. The others are databases, and only their latency counts.
The defaults need 15 GB of disk, and 7 GB in /dev/shm.
"""

import argparse
import math
import random
import shutil
import sys
import time

from bench.common import (
    MB,
    Sampler,
    Scorecard,
    add_one_disk_option,
    cpu_seconds,
    parser_for,
    peak_memory,
    scratch_lab,
)
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.load import Load
from lab.harness.points import Point, violations
from lab.harness.programs import MiB

PEAK = 5  # times the mean
RUN_MS = 1000
SHAPE = {"volume_skew": 0.7, "skew": 0.3, "sequential": 0.3, "dependent": 0.2}


def lumpy_schedule(mean: float, seconds: int, rng: random.Random) -> str:
    """For `varve-lab load`. Each stretch of PEAK runs' length has one run, at a random time."""
    phases = []
    for _ in range(seconds * 1000 // (PEAK * RUN_MS)):
        before = rng.randrange(1, (PEAK - 1) * RUN_MS)
        after = (PEAK - 1) * RUN_MS - before
        phases += [f"{before}ms:0MB/s", f"{RUN_MS}ms:{round(PEAK * mean)}MB/s", f"{after}ms:0MB/s"]
    return ",".join(phases)


def start_loads(lab: Lab, hosts: list[NbdServer], bulky: list[str], args: argparse.Namespace) -> list[Load]:
    """The first is the one whose latency counts."""
    rate = args.rate // 2 if bulky else args.rate
    pace = {"rate": f"{rate}MB/s", "duration": f"{args.seconds}s", "threads": args.threads}
    loads = [lab.load(*hosts, volumes="g", data=args.data, **pace, **SHAPE)]
    for group in bulky:
        schedule = lumpy_schedule(rate / len(bulky), args.seconds, random.Random())
        loads.append(
            lab.load(
                *hosts, volumes=f"{group}/", schedule=schedule, sizes="1MiB", sequential=1, data=args.data
            )
        )
    return loads


def timed_restore(lab: Lab, point: Point, from_store: bool) -> tuple[int, float]:
    """Returns the bytes restored, holes aside, and the seconds that it took."""
    start = time.monotonic()
    images = lab.restore(point, from_store)
    seconds = time.monotonic() - start
    if found := violations(point, images, lab.records):
        raise AssertionError(f"{point} is wrong: {found[0]}")
    size = sum(image.stat().st_blocks * 512 for image in images.iterdir())
    shutil.rmtree(images)
    return size, seconds


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--rate", type=int, default=200, help="MB/s (200)")
    parser.add_argument("--seconds", type=int, default=60, help="(60)")
    parser.add_argument("--nodes", type=int, default=3, help="(3)")
    parser.add_argument("--groups", type=int, default=6, help="each has two volumes, on different hosts (6)")
    parser.add_argument("--hosts", type=int, default=4, help="(4)")
    parser.add_argument("--volume-size", type=int, default=256, help="MiB (256)")
    parser.add_argument("--journal-size", default="2GiB", help="(2GiB)")
    parser.add_argument("--data", default="rows", help="as in `varve-lab load` (rows)")
    parser.add_argument("--threads", type=int, default=4, help="that write for the hosts (4)")
    parser.add_argument("--lumpy", action="store_true", help="--seconds should be a multiple of 5")
    add_one_disk_option(parser)
    args = parser.parse_args()

    with scratch_lab(args.scratch, args.in_memory, nodes=args.nodes, journal_size=args.journal_size) as lab:
        bulky = [f"bulk{index}" for index in range(args.groups // 3 if args.lumpy else 0)]
        groups = [f"g{index}" for index in range(args.groups - len(bulky))] + bulky
        for group in groups:
            lab.create_group(group)
        volumes = [f"{group}/{volume}" for group in groups for volume in ("data", "log")]
        hosts = [
            lab.protect(*volumes[i :: args.hosts], size=args.volume_size * MiB) for i in range(args.hosts)
        ]
        for group in groups:
            lab.wait(group, "shipped")
        pids = {role: [p["pid"] for p in lab.processes(role)] for role in ("node", "etcd")}
        pids["splitter"] = [host.pid for host in hosts]

        def lag() -> float:
            lags = [lab.group(group)["lag_seconds"] for group in groups]
            return math.inf if None in lags else float(max(lags))

        cpu_before = {role: sum(map(cpu_seconds, pids[role])) for role in pids}
        uploaded_before = lab.status()["store"]["uploaded_bytes"]
        start = time.time_ns()
        with Sampler(lag, period=2) as lags:
            summaries = [load.wait(args.seconds + 120) for load in start_loads(lab, hosts, bulky, args)]
            end = time.time_ns()
            for group in groups:
                lab.wait(group, "shipped", timeout=1800)
        uploaded = lab.status()["store"]["uploaded_bytes"] - uploaded_before
        cpu = {role: sum(map(cpu_seconds, pids[role])) - cpu_before[role] for role in pids}

        score = Scorecard()
        written, latency = sum(each["bytes"] for each in summaries), summaries[0]["latency_up_to_64k_ms"]
        took = max(args.seconds, *(each["seconds"] for each in summaries))
        score.add("host writes", written / took / MB, "MB/s", least=(0.95 if bulky else 0.98) * args.rate)
        score.add("host bytes per uploaded byte", written / uploaded)
        score.add("write latency up to 64 KiB, p50", latency["p50"], "ms")
        score.add("write latency up to 64 KiB, p99", latency["p99"], "ms", most=10 if bulky else 5)
        score.add("write latency up to 64 KiB, p99.9", latency["p999"], "ms")
        score.add("longest wait of a write", max(each["longest_wait_ms"] for each in summaries), "ms")
        score.add("CPU", sum(cpu.values()) / written * 1e9, "s/GB", most=20)
        for role, seconds in cpu.items():
            score.add(f"  of which {role}", seconds / written * 1e9, "s/GB")
        score.add("highest lag", max(value for _, value in lags.samples), "s", most=60)
        score.add("peak memory of a node", max(map(peak_memory, pids["node"])) / MB, "MB", most=2000)
        score.add("peak memory of a splitter", max(map(peak_memory, pids["splitter"])) / MB, "MB", most=128)

        rng = random.Random(1)
        for way, from_store in (("through the cluster", False), ("from the store alone", True)):
            points = [Point.at(group, rng.randrange((start + end) // 2, end)) for group in groups]
            sizes, times = zip(*(timed_restore(lab, point, from_store) for point in points))
            score.add(f"exact restore {way}", sum(sizes) / sum(times) / MB, "MB/s")
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
