"""A whole estate: many nodes, hundreds of splitters, thousands of volumes, uneven load.

    /usr/bin/python3 -m bench.estate here --schedule 90s:600MB/s

On separate machines, deploy a cluster, and run `hosts` on each host machine and `observe` on any one,
all with the same --start. Each group has twelve volumes on two hosts. The busiest tenth of the volumes take
about 55% of the bytes. Afterwards the groups are restored from the store alone, and compared with their
primaries. bench.where_time_goes makes a table of a run on separate machines.
"""

import argparse
import filecmp
import json
import math
import os
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np

from bench.common import MB, Sampler, cpu_seconds, parser_for, peak_memory, scratch_lab
from bench.etcd_load import etcd_requests
from bench.round_trip import time_round_trips
from lab.harness.cluster import Cluster
from lab.harness.exports import NbdServer
from lab.harness.load import ACKNOWLEDGED, Load, Writes
from lab.harness.points import SECOND
from lab.harness.programs import VARVE, KiB, MiB, wait_until

VOLUMES_OF_A_HOST = 6
Figures = dict[str, Any]


def phases_of(schedule: str, start: int) -> list[tuple[int, int]]:
    """When each phase of a schedule such as 60s:50MB/s,30s:250MB/s begins and ends."""
    bounds = [start]
    for phase in schedule.split(","):
        bounds.append(bounds[-1] + int(phase.split("s:")[0]) * SECOND)
    return list(zip(bounds, bounds[1:]))


def start_splitter(cluster: Cluster, config: Path, name: str, volumes: list[str], size: int) -> NbdServer:
    for volume in volumes:
        primary = cluster.dir / f"{volume}.img"
        primary.parent.mkdir(exist_ok=True)
        primary.touch()
        os.truncate(primary, size)
    socket = cluster.dir / f"{name}.sock"
    return NbdServer(
        *(VARVE, "protect", "--state", cluster.dir / name, "--listen", f"unix:{socket}"),
        *(f"{volume}={cluster.dir / volume}.img" for volume in volumes),
        address=socket,
        volumes=volumes,
        log=cluster.dir / f"{name}.log",
        env=cluster.env_with(config),
    )


def describe_phase(writes: Writes, trips: list[tuple[int, int]], begin: int, end: int) -> Figures:
    saved = writes[writes["outcome"] == ACKNOWLEDGED]
    ended = saved[(begin <= saved["ended"]) & (saved["ended"] < end)]
    due = saved[(begin <= saved["due"]) & (saved["due"] < end)]
    small = due[due["length"] <= 64 * KiB]
    p50, p99 = np.percentile(small["ended"] - small["due"], [50, 99]) / 1e6
    figures = {
        "MB/s": round(float(ended["length"].sum()) / (end - begin) * SECOND / MB, 1),
        "p50_ms": round(p50, 2),
        "p99_ms": round(p99, 2),
        "p99_sent_late_ms": round(np.percentile(small["sent"] - small["due"], 99) / 1e6, 2),
        "longest_wait_ms": round(float((due["ended"] - due["sent"]).max()) / 1e6),
        "bytes": int(due["length"].sum()),
        "began": begin / SECOND,
        "saved": int(due["ended"].max()) / SECOND,
    }
    if took := [took for began, took in trips if begin <= began < end]:
        figures["network_p50_ms"], figures["network_p99_ms"] = (np.percentile(took, [50, 99]) / 1e6).round(2)
    return figures


def restores_exactly(cluster: Cluster, group: str) -> bool:
    images = cluster.restore(f"{group}@latest", from_store=True)
    primaries = list((cluster.dir / group).iterdir())
    same = all(filecmp.cmp(primary, images / primary.name, shallow=False) for primary in primaries)
    shutil.rmtree(images)
    return same


def run_hosts(cluster: Cluster, config: Path, args: argparse.Namespace) -> Figures:
    groups = [f"{args.name}-{index}" for index in range(args.hosts // 2)]
    for group in groups:
        cluster.create_group(group)
    with ExitStack() as running, ThreadPoolExecutor(8) as pool:

        def start(index: int) -> NbdServer:
            volumes = [f"{groups[index // 2]}/h{index}v{n}" for n in range(VOLUMES_OF_A_HOST)]
            return start_splitter(cluster, config, f"host{index}", volumes, args.volume_size * MiB)

        hosts = [running.enter_context(host) for host in pool.map(start, range(2 * len(groups)))]
        list(pool.map(lambda group: cluster.wait(group, "protected"), groups))
        volumes = [(host, volume) for host in hosts for volume in host.volumes]
        random.Random(args.name).shuffle(volumes)
        time.sleep(max(0, args.start - time.time()))

        cpu_before = sum(cpu_seconds(host.pid) for host in hosts)
        shape = {"volume_skew": 0.9, "skew": 0.3, "sequential": 0.3, "seed": random.randrange(1 << 30)}
        uris = [host.uri(volume) for host, volume in volumes]
        load = Load(cluster.dir / "load.record", uris, schedule=args.schedule, patience="10m", **shape)
        end = phases_of(args.schedule, time.time_ns())[-1][1]
        probe = pool.submit(lambda: time_round_trips(args.relay, end) if args.relay else [])
        written = running.enter_context(load).wait(timeout=3600)["bytes"]
        cpu = sum(cpu_seconds(host.pid) for host in hosts) - cpu_before
        writes = load.writes()
        busiest = volumes[0][1].split("/")[0]
        restored = sorted(groups, key=lambda group: group != busiest)[: args.restore]
        phases = phases_of(args.schedule, writes["due"].min())
        with ThreadPoolExecutor(len(groups)) as waiters:
            list(waiters.map(lambda group: cluster.wait(group, "shipped", timeout=3600), groups))
        shipped = time.time()
        figures = {
            "phases": [describe_phase(writes, probe.result(), *at) for at in phases],
            "splitter_cpu_s_per_GB": round(cpu / written * 1e9, 2),
            "splitter_peak_MB": max(peak_memory(host.pid) for host in hosts) // MB,
            "groups_restored": len(restored),
            "exact": all(pool.map(lambda group: restores_exactly(cluster, group), restored)),
            "shipped": shipped,
            "restored": time.time(),
        }
    return figures


def describe_samples(samples: list[Any], etcd: list[tuple[int, float]]) -> Figures:
    lags = [math.inf if status["lag_seconds"] is None else status["lag_seconds"] for status in samples]
    known = [lag for lag in lags if lag != math.inf]
    last = samples[-1]
    rates = [node["write_rate"] for node in last["nodes"] if "write_rate" in node]
    fullness = [
        node["journal_used_bytes"] / node["journal_size_bytes"]
        for status in samples
        for node in status["nodes"]
        if "journal_used_bytes" in node
    ]
    return {
        "highest_lag_s": round(max(known, default=math.nan), 1),
        "samples_with_unknown_lag": f"{len(lags) - len(known)} of {len(lags)}",
        "busiest_node_over_mean": round(max(rates) / max(1, sum(rates) / len(rates)), 2),
        "fullest_journal": round(max(fullness), 2),
        "epoch_changes": sum(group.get("epoch", 1) - 1 for group in last["groups"]),
        "gaps": sum(len(group["gaps"]) for group in last["groups"]),
        "reduction": last["reduction"],
        "etcd_requests_per_s": round((etcd[-1][1] - etcd[0][1]) / (etcd[-1][0] - etcd[0][0]) * SECOND),
    }


def observe(cluster: Cluster, node_config: Path, args: argparse.Namespace) -> list[Figures]:
    phases = phases_of(args.schedule, int(args.start * SECOND))
    time.sleep(max(0, args.start - time.time()))
    with (
        Sampler(lambda: cluster.json("status"), period=args.look_every) as statuses,
        Sampler(lambda: etcd_requests(node_config), period=1) as etcd,
    ):
        time.sleep((phases[-1][1] - time.time_ns()) / SECOND)
        if args.statuses:
            wait_until(lambda: statuses.samples[-1][1]["backlog_bytes"] == 0, "the backlog to drain", 3600)
            args.statuses.write_text(json.dumps(statuses.samples))
    return [
        describe_samples(
            [status for asked, status in statuses.samples if begin <= asked < end],
            [(asked, count) for asked, count in etcd.samples if begin <= asked < end],
        )
        for begin, end in phases
    ]


def run_here(args: argparse.Namespace) -> Figures:
    with scratch_lab(args.scratch, nodes=args.nodes, journal_size=args.journal_size) as lab:

        def kill_a_leader() -> None:
            if args.kill_after:
                time.sleep(args.start + args.kill_after - time.time())
                lab.kill(lab.group(f"{args.name}-0")["leader"])

        with ThreadPoolExecutor(2) as pool:
            killed = pool.submit(kill_a_leader)
            seen = pool.submit(observe, lab, lab.root / "config/node1.toml", args)
            figures = run_hosts(lab, lab.host_config, args)
        killed.result()
        peak = max(peak_memory(node["pid"]) for node in lab.processes("node") if node["pid"])
        return figures | {"cluster": seen.result(), "node_peak_MB": peak // MB}


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("part", choices=["here", "hosts", "observe"])
    parser.add_argument("--schedule", required=True, help="SECONDSs:RATE,... for this machine's hosts")
    parser.add_argument("--start", type=float, default=time.time() + 45, help="Unix time (in 45 s)")
    parser.add_argument("--hosts", type=int, default=400, help="on this machine (400)")
    parser.add_argument("--name", default="app", help="starts the names of this machine's groups")
    parser.add_argument("--volume-size", type=int, default=4, help="MiB (4)")
    parser.add_argument("--restore", type=int, help="how many groups, the busiest first (all)")
    parser.add_argument("--nodes", type=int, default=12, help="for `here` (12)")
    parser.add_argument("--journal-size", default="2GiB", help="for `here` (2GiB)")
    parser.add_argument("--kill-after", type=float, help="for `here`: seconds of load, then a node dies")
    parser.add_argument("--admin-config", type=Path, help="for `hosts` and `observe`")
    parser.add_argument("--host-config", type=Path, help="for `hosts`")
    parser.add_argument("--kit", type=Path, help="for `hosts`: the recovery kit")
    parser.add_argument("--relay", help="for `hosts`: HOST:PORT of a bench.round_trip, to time the network")
    parser.add_argument("--node-config", type=Path, help="for `observe`, to reach etcd")
    parser.add_argument("--statuses", type=Path, help="a file for every status, until all is shipped")
    parser.add_argument("--look-every", type=float, default=3, help="seconds between looks at the status (3)")
    args = parser.parse_args()

    figures: Figures
    if args.part == "here":
        figures = run_here(args)
    else:
        cluster = Cluster(args.scratch / args.name, args.admin_config, args.kit)
        if args.part == "hosts":
            figures = run_hosts(cluster, args.host_config, args)
        else:
            figures = {"cluster": observe(cluster, args.node_config, args)}
    print(json.dumps(figures))
    return int(not figures.get("exact", True))


if __name__ == "__main__":
    sys.exit(main())
