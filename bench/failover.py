"""How long writes wait when a node fails, alone or with etcd's leader.

    /usr/bin/python3 -m bench.failover
"""

import os
import random
import signal
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from bench.common import ELSEWHERE, Scorecard, parser_for, scratch_lab
from lab.harness.points import format_time
from lab.harness.programs import MiB
from lab.promises.victims import Victims

GROUPS = [f"g{number}" for number in range(8)]


def node_then_leader(v: Victims) -> Iterator[str]:
    """etcd's leader goes silent in the midst of the failover, so that a change may be on its way to it."""
    node, member = v.node(), v.lab.etcd_leader()
    victims = {process["name"]: process["pid"] for process in v.lab.processes()}
    v.lab.stopped.add(node)
    os.kill(victims[node], signal.SIGKILL)
    time.sleep(v.rng.uniform(0, 0.06))
    os.kill(victims[member], signal.SIGSTOP)
    yield node
    v.lab.resume(member)
    v.start(node)


# Each with the longest wait that it may cause, in ms.
FAULTS: dict[str, tuple[Callable[[Victims], Iterator[str]], int]] = {
    "killed": (lambda v: v.down(v.node()), 1000),
    "killed with etcd's leader": (lambda v: v.down(v.node(), v.lab.etcd_leader()), 1000),
    "killed, then etcd's leader silent": (node_then_leader, 1000),
    "silent": (lambda v: v.paused(v.node()), 2000),
    "silent with etcd's leader": (lambda v: v.paused(v.node(), v.lab.etcd_leader()), 2000),
}


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--each", type=int, default=20, help="faults of each kind (20)")
    parser.add_argument("--calm", type=float, default=30, help="seconds of load before the first (30)")
    parser.add_argument("--rate", default="50MB/s")
    args = parser.parse_args()
    score = Scorecard()
    with scratch_lab(args.scratch, ELSEWHERE, nodes=4) as lab:
        for group in GROUPS:
            lab.create_group(group)
        host = lab.protect(*(f"{group}/v" for group in GROUPS), size=16 * MiB)
        victims = Victims(lab, [host], random.Random(), partitions=False)
        load = lab.load(host, rate=args.rate)
        term = int(lab.etcd_status("etcd1")["raftTerm"])
        time.sleep(args.calm)
        score.add("elections in etcd with no fault", int(lab.etcd_status("etcd1")["raftTerm"]) - term)
        windows: dict[str, list[tuple[int, int]]] = {name: [] for name in FAULTS}
        for name, (fault, _) in [*FAULTS.items()] * args.each:
            began = time.time_ns()
            with contextmanager(fault)(victims):
                time.sleep(2)
            time.sleep(1)
            windows[name].append((began, time.time_ns()))
        load.finish()
        writes = load.writes()
        due, waits = writes["due"], (writes["ended"] - writes["due"]) / 1e6
        for name, (_, limit) in FAULTS.items():
            longest = [float(waits[(due >= began) & (due < ended)].max()) for began, ended in windows[name]]
            worst = windows[name][longest.index(max(longest))][0]
            print(f"The worst began at {format_time(worst)}.", file=sys.stderr)
            score.add(f"{name}: median", statistics.median(longest), "ms")
            score.add(f"{name}: longest", max(longest), "ms", most=limit)
        images = {group: lab.restore(f"{group}@latest") / "v.img" for group in GROUPS}
        differ = sum(image.read_bytes() != lab.primary(f"{g}/v").read_bytes() for g, image in images.items())
        score.add_errors("volumes that restore wrongly", differ)
        slowed = sum(log.read_text().count("slowing its hosts") for log in lab.root.rglob("node*.log"))
        score.add("times that a full journal slowed a group", slowed)
        if score.missed:
            sys.exit(f"A limit was missed, so the logs are kept in {lab.dir}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
