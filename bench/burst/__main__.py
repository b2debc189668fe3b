"""The nightly burst on real data: what a node ships, how far it reduces it, and what that costs.

    /usr/bin/python3 -m bench.burst FOLDER...

Each FOLDER holds captures of bench/streams, with a SEED of its own. Each stream of each is one group, and one
in four is laid out as in a VM image. One node leads them all, on cores of its own. Its disk cache is a
fifteenth of the data, and no cache in memory is larger. The store has its usual latency and faults.
The steady rate is that at which the middle three fifths of the bytes reach the store. Commits come in lumps,
so the sustained rate is given too: the uplink's over the middle three fifths of its bytes, times the ratio.
At the end every volume is restored from the store alone, and compared with an image that Varve never touched.

With --nodes 3 or more, all lead groups, and the busiest is killed halfway. --rate and --uplink are then for
each survivor, and the lag is set beside that of `varve plan`.
Programs before 0.4.0 need `--set node.cache_size=768MiB` with --warm, which is their default.
"""

import math
import shutil
import sys
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from bench.burst.mix import Volume, Writer, load_mix
from bench.burst.site import DATA_FOR_FLASH, FOLLOWER, LEADER, flash_for, open_site
from bench.common import MB, Scorecard, add_one_disk_option, cpu_seconds, parser_for, peak_memory
from bench.streams.__main__ import STREAMS, for_each, quiet_moment
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.points import Point
from lab.harness.programs import run

HOSTS = 4
QUIET = "quiet"
QUIET_LOAD: dict[str, Any] = {"rate": "0.8MB/s", "sizes": "4KiB", "threads": 1}
STEADY = (0.2, 0.8)
PERIOD = 0.5
PATIENCE = 900


def rate_in_the_middle(times: list[float], totals: list[int]) -> float:
    marks = [share * totals[-1] for share in STEADY]
    begin, end = np.interp(marks, totals, times)
    return float((marks[1] - marks[0]) / (end - begin))


def goal_of(args: Namespace) -> tuple[float | None, float | None]:
    """The sustained MB/s, and the ratio."""
    if args.first_copy:
        return 175, None
    if args.rate <= 50:
        return None, 9
    if args.warm:
        return 320, 9
    return (273, 7.5) if args.cores >= 12 else (245, 6.9)


class Gauge:
    """What the cluster has done since this was made."""

    def __init__(self, lab: Lab, trace: bool) -> None:
        self.lab, self.trace = lab, trace
        self.pids = {node["name"]: node["pid"] for node in lab.processes("node") if node["pid"]}
        self._cpu_before = {node: cpu_seconds(pid) for node, pid in self.pids.items()}
        self._store_before = lab.status()["store"]
        self.cpu: dict[str, float] = {}
        self.memory = 0
        self.leaders: set[str] = set()
        self.start = time.monotonic()
        self.times, self.shipped, self.lags = [0.0], [0], [0.0]
        self.backlog = 0
        self.upload_times, self.uploaded = [0.0], [0]

    def sample(self, sent: int) -> None:
        asked = time.monotonic() - self.start
        status = self.lab.json("status", expect=None)
        self.uploaded.append(self.traffic("uploaded"))
        self.upload_times.append(time.monotonic() - self.start)
        self.leaders |= {group["leader"] for group in status["groups"] if group["leader"]}
        for node in self.pids.keys() - self.lab.stopped:
            self.cpu[node] = cpu_seconds(self.pids[node]) - self._cpu_before[node]
            self.memory = max(self.memory, peak_memory(self.pids[node]))
        if (lag := status["lag_seconds"]) is not None:  # Otherwise some of the backlog is unknown too.
            self.backlog = sum(g["backlog_bytes"] for g in status["groups"] if g["name"] != QUIET)
            self.times.append(asked)
            self.shipped.append(max(self.shipped[-1], sent - self.backlog))
            self.lags.append(lag)
            if self.trace:
                print(f"{asked:6.1f} s: sent {sent // MB}, backlog {self.backlog // MB} MB, lag {lag:.1f} s")
        if asked > PATIENCE:
            raise TimeoutError("the backlog was never shipped")
        time.sleep(max(0, self.start + asked + PERIOD - time.monotonic()))

    def traffic(self, way: str) -> int:
        return int(self.lab.status()["store"][f"{way}_bytes"] - self._store_before[f"{way}_bytes"])


def protect(lab: Lab, volumes: list[Volume]) -> list[NbdServer]:
    names = [volume.name for volume in volumes]
    return [lab.protect(*names[host::HOSTS], wait=False) for host in range(min(HOSTS, len(names)))]


def await_shipped(lab: Lab, volumes: list[Volume]) -> None:
    groups = [volume.group for volume in volumes]
    for_each(groups, lambda group: lab.wait(group, "protected", PATIENCE))
    for_each(groups, lambda group: lab.wait(group, "shipped", PATIENCE))


def first_copy(lab: Lab, volumes: list[Volume], gauge: Gauge) -> None:
    protect(lab, volumes)
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(await_shipped, lab, volumes)
        while not copied.done():
            gauge.sample(0)
        copied.result()
    gauge.sample(0)


def kill_the_busiest(lab: Lab) -> None:
    groups = lab.json("group", "list")
    lab.kill(max(lab.names("node"), key=lambda n: sum(g["write_rate"] for g in groups if g["leader"] == n)))


def burst(hosts: list[NbdServer], volumes: list[Volume], gauge: Gauge, args: Namespace) -> float:
    """Returns once all is shipped, with the seconds for which hosts wrote. All aim to end together."""
    uris = {volume: host.uri(volume) for host in hosts for volume in host.volumes}
    length = sum(volume.written() for volume in volumes) / (args.rate * args.shippers * MB)
    writers = [Writer(v, uris[v.name], v.written() / length, gauge.start + args.seconds) for v in volumes]
    halfway = gauge.start + min(length, args.seconds) / 2
    while any(writer.running() for writer in writers):
        gauge.sample(sum(writer.sent() for writer in writers))
        if args.nodes > 1 and not gauge.lab.stopped and time.monotonic() > halfway:
            kill_the_busiest(gauge.lab)
    seconds = time.monotonic() - gauge.start
    for writer in writers:
        writer.finish()
    sent = sum(writer.sent() for writer in writers)
    while gauge.shipped[-1] < sent or gauge.backlog:
        gauge.sample(sent)
    return seconds


def planned_lag(lab: Lab, rate: float, seconds: float, ratio: float, args: Namespace) -> float:
    """Of this burst, with nothing before or after it."""
    plan = lab.json(
        *("plan", "--rate=0.01MB/s", f"--burst-rate={rate / MB:.2f}MB/s", f"--burst={seconds * 1000:.0f}ms"),
        *(f"--reduction={ratio}", f"--uplink={args.uplink * args.shippers}MB/s", f"--nodes={args.nodes}"),
        *args.plan,
    )
    return float(plan["peak_lag_seconds"])


def compare(lab: Lab, volume: Volume, moment: int) -> None:
    restored = lab.restore(Point.at(volume.group, moment), from_store=True)
    volume.save_image(volume.base + volume.writes, restored / "expected.img")
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", restored / "expected.img", restored / "data.img")
    shutil.rmtree(restored)


def measure(lab: Lab, volumes: list[Volume], args: Namespace, score: Scorecard) -> None:
    for volume in volumes:
        volume.save_image(volume.base, lab.primary(volume.name))
    quiet_host = lab.protect(f"{QUIET}/data")
    if not args.first_copy:
        hosts = protect(lab, volumes)
        await_shipped(lab, volumes)
    lab.set_store(bandwidth=f"{args.uplink * args.shippers}MB/s")
    before = lab.load(quiet_host, duration=f"{args.calm}s", **QUIET_LOAD).wait()["latency_up_to_64k_ms"]
    quiet_load = lab.load(quiet_host, **QUIET_LOAD)
    gauge = Gauge(lab, args.trace)
    if args.first_copy:
        first_copy(lab, volumes, gauge)
        size = sum(volume.held() for volume in volumes)
    else:
        seconds = burst(hosts, volumes, gauge, args)
        size = sum(volume.written() for volume in volumes)
        score.add(f"hosts wrote, for {seconds:.0f} s", size / seconds / args.shippers / MB, "MB/s")
        steady = rate_in_the_middle(gauge.times, gauge.shipped)
        score.add("shipped, steady", steady / args.shippers / MB, "MB/s")
    quiet = quiet_load.finish()
    took, during, uploaded = gauge.times[-1], quiet["latency_up_to_64k_ms"], gauge.traffic("uploaded")
    ratio = (size + quiet["bytes"]) / uploaded
    least_rate, least_ratio = goal_of(args)
    sustained = ratio * rate_in_the_middle(gauge.upload_times, gauge.uploaded)
    score.add("shipped, sustained", sustained / args.shippers / MB, "MB/s", least=least_rate)
    score.add(f"shipped, from first to last of {size // MB} MB", size / took / args.shippers / MB, "MB/s")
    score.add("the uplink was used for", 100 * uploaded / took / (args.uplink * args.shippers * MB), "%")
    score.add("ratio", ratio, ": 1", least=least_ratio)
    score.add("downloaded, of the hosts' bytes", 100 * gauge.traffic("downloaded") / size, "%", most=5)
    score.add("CPU of the nodes", sum(gauge.cpu.values()) / size * 1e9, "s/GB")
    if args.nodes == 1:
        score.add("  of the leader", gauge.cpu[LEADER] / size * 1e9, "s/GB")
        score.add("  of the follower", gauge.cpu[FOLLOWER] / size * 1e9, "s/GB")
        score.add(
            "other nodes that led a group, and so shared the work", len(gauge.leaders - {LEADER}), most=0
        )
    score.add("peak memory of a node", gauge.memory // MB, "MB", most=12000)
    score.add("highest lag", max(gauge.lags), "s")
    if args.nodes > 1 and not args.first_copy:
        score.add("  as planned", planned_lag(lab, size / seconds, seconds, ratio, args), "s")
    score.add("a quiet group's p99, before", before["p99"], "ms")
    score.add("  and meanwhile", during["p99"], "ms", most=round(before["p99"] + 2, 2))


def verify(lab: Lab, volumes: list[Volume], score: Scorecard) -> None:
    moment = quiet_moment()
    lab.set_store(bandwidth="4GB/s")
    await_shipped(lab, volumes)
    lab.wait(QUIET, "shipped")
    score.add_errors("gaps", sum(len(group["gaps"]) for group in lab.json("group", "list")))
    lab.kill(*lab.names("node"))
    began = time.monotonic()
    with ThreadPoolExecutor(HOSTS) as pool:
        compared = pool.map(lambda volume: compare(lab, volume, moment), volumes)
        lab.assert_exact(Point.at(QUIET, moment), from_store=True)
        score.add("volumes restored from the store alone, and exact", len(list(compared)) + 1)
    score.add("  which took, with making and comparing the images", time.monotonic() - began, "s")


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--streams", nargs="+", default=STREAMS)
    parser.add_argument("--warm", action="store_true", help="default caches, which hold all of the data")
    parser.add_argument("--first-copy", action="store_true", help="of the volumes as the streams leave them")
    parser.add_argument("--nodes", type=int, default=1, help="that lead groups: 1, or 3 or more (1)")
    parser.add_argument("--cores", type=int, default=8, help="of a node (8)")
    parser.add_argument("--rate", type=float, default=300, help="the most MB/s that hosts send a node (300)")
    parser.add_argument("--uplink", type=float, default=36, help="MB/s for a node (36)")
    parser.add_argument("--seconds", type=float, default=math.inf, help="after which hosts give up")
    parser.add_argument("--share", type=float, default=1, help="how much of each stream is sent (1)")
    parser.add_argument("--parts", type=int, default=1, help="cuts each stream in time, into groups (1)")
    parser.add_argument("--images", type=int, default=4, help="one in so many is a VM image; 0 for none (4)")
    parser.add_argument("--calm", type=int, default=5, help="seconds of the quiet group alone (5)")
    parser.add_argument("--journal-size", default="4GiB", help="(4GiB)")
    parser.add_argument("--set", action="append", default=[], help="a node's setting, such as node.effort=1")
    parser.add_argument("--plan", action="append", default=[], help="for the plan: --plan=--node-rate=90MB/s")
    parser.add_argument("--trace", action="store_true", help="prints each sample")
    add_one_disk_option(parser)
    args = parser.parse_args()
    if args.nodes == 2 or args.nodes < 1:
        parser.error("--nodes must be 1, or 3 or more")
    args.shippers = args.nodes if args.first_copy else max(1, args.nodes - 1)

    volumes = load_mix(args.folders, args.streams, args.share, args.parts, args.images)
    if args.first_copy:
        volumes = [Volume(each.group, each.size, each.base + each.writes, []) for each in volumes]
    groups, data, score = [each.group for each in volumes], sum(each.held() for each in volumes), Scorecard()
    print(f"{data // MB} MB of data in", *groups, flush=True)
    with open_site([QUIET, *groups], data, args) as lab:
        measure(lab, volumes, args, score)
        if not args.warm:  # Hosts that gave up have left less data, which flatters the ratio.
            held, flash = sum(each.held() for each in volumes), args.nodes * flash_for(data, args.nodes)
            score.add("data, for each byte of flash", held / flash, least=DATA_FOR_FLASH)
        verify(lab, volumes, score)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
