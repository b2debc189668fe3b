"""The main job at a steady rate: reduction, write latency, CPU, lag, memory and restore speed.

    /usr/bin/python3 -m bench.sustained

Hosts write new data in an open loop, unevenly over their volumes. The store has its default latency,
bandwidth and faults. Afterwards every group is restored both ways and judged.
The defaults need 15 GB of disk, and 7 GB in /dev/shm.
"""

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
from lab.harness.points import Point, violations
from lab.harness.programs import MiB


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
    add_one_disk_option(parser)
    args = parser.parse_args()

    with scratch_lab(args.scratch, args.in_memory, nodes=args.nodes, journal_size=args.journal_size) as lab:
        groups = [f"g{index}" for index in range(args.groups)]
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
            shape = {"data": args.data, "volume_skew": 0.7, "skew": 0.3, "sequential": 0.3, "dependent": 0.2}
            load = lab.load(
                *hosts, rate=f"{args.rate}MB/s", duration=f"{args.seconds}s", threads=args.threads, **shape
            )
            written = load.wait(timeout=args.seconds + 120)
            end = time.time_ns()
            for group in groups:
                lab.wait(group, "shipped", timeout=1800)
        uploaded = lab.status()["store"]["uploaded_bytes"] - uploaded_before
        cpu = {role: sum(map(cpu_seconds, pids[role])) - cpu_before[role] for role in pids}

        score = Scorecard()
        score.add("host writes", written["bytes_per_second"] / MB, "MB/s", least=0.98 * args.rate)
        score.add("host bytes per uploaded byte", written["bytes"] / uploaded)
        score.add("write latency up to 64 KiB, p50", written["latency_up_to_64k_ms"]["p50"], "ms")
        score.add("write latency up to 64 KiB, p99", written["latency_up_to_64k_ms"]["p99"], "ms", most=5)
        score.add("write latency up to 64 KiB, p99.9", written["latency_up_to_64k_ms"]["p999"], "ms")
        score.add("longest wait of a write", written["longest_wait_ms"], "ms")
        score.add("CPU", sum(cpu.values()) / written["bytes"] * 1e9, "s/GB")
        for role, seconds in cpu.items():
            score.add(f"  of which {role}", seconds / written["bytes"] * 1e9, "s/GB")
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
