"""Whether a cluster with many groups recovers from a shortage of CPU in which a node, or a rack, is lost.

    /usr/bin/python3 -m bench.storm [--lose rack]

Under a small, skewed load the nodes are held to a few cores, and some are killed for good. Then the rest get
their cores back. The hosts, etcd and the store run on the cores that the nodes do not have, and need about as
many. A group's volumes are on different hosts. All files are in memory, unless --scratch is given.
At the end every group is restored and compared with its primaries, and the busiest are also restored at a
moment of the shortage, which is judged against the record of the load.
"""

import argparse
import filecmp
import math
import os
import random
import re
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from subprocess import TimeoutExpired

import numpy as np
import psutil

from bench.common import Scorecard, cpu_seconds, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.load import ACKNOWLEDGED, Load
from lab.harness.points import SECOND, Point, violations
from lab.harness.programs import KiB

RACKS = 3
GROUPS_TO_JUDGE = 20
RECOVERY_LIMIT = 60
SLOW_IS_DOWN = r" is down: .* did not answer in time"


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


def put_in_racks(lab: Lab) -> list[list[str]]:
    nodes = lab.names("node")
    lab.kill(*nodes)
    for number, node in enumerate(nodes):
        config = lab.root / "config" / f"{node}.toml"
        config.write_text(config.read_text().replace("[node]\n", f'[node]\nzone = "rack{number % RACKS}"\n'))
    lab.start_together(*nodes)
    return [nodes[rack::RACKS] for rack in range(RACKS)]


def hold_to(pids: list[int], cores: list[int]) -> None:
    for pid in pids:
        for thread in psutil.Process(pid).threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)


def count_protected(lab: Lab) -> int:
    """Those that have all their copies, and hear from all their splitters."""
    with suppress(AssertionError, TimeoutExpired):
        listing = lab.varve("status", timeout=RECOVERY_LIMIT).stdout
        return len(re.findall(r"^g\d+ +protected\b", listing, re.MULTILINE))
    return 0


def time_until_protected(lab: Lab, groups: int, patience: float) -> float:
    """To the end of the first `status` that shows all so, or infinity."""
    began = time.monotonic()
    while time.monotonic() - began < patience:
        protected = count_protected(lab)
        say(f"{protected} of {groups} groups are protected")
        if protected == groups:
            return time.monotonic() - began
        time.sleep(2)
    return math.inf


def count_in_logs(lab: Lab, pattern: str) -> int:
    return sum(len(re.findall(pattern, log.read_text())) for log in lab.root.glob("logs/node*.log"))


def count_epochs(lab: Lab) -> int:
    return count_in_logs(lab, r": epoch \d+ on ")


def start_load(lab: Lab, groups: list[str], args: argparse.Namespace) -> tuple[Load, list[str]]:
    """Returns it with the groups of the busiest volumes."""
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lab.create_group, groups))
        say("the groups exist")
        volumes = [f"{group}/v{number}" for group in groups for number in range(args.volumes)]
        shares = [volumes[first :: args.hosts] for first in range(args.hosts)]
        hosts = list(pool.map(lambda share: lab.protect(*share, size=64 * KiB, wait=False), shares))
    say("the splitters run")
    if time_until_protected(lab, len(groups), args.patience) == math.inf:
        sys.exit("MISSED: the groups were never all protected, with no fault")
    uris = [(volume, host.uri(volume)) for host in hosts for volume in host.volumes]
    random.Random(1).shuffle(uris)
    shape = {"sizes": "4KiB:3,8KiB:1", "volume_skew": 0.9, "skew": 0.3, "patience": "10m"}
    load = Load(lab.dir / "load.record", [uri for _, uri in uris], rate=args.rate, **shape)
    return load, [volume.split("/")[0] for volume, _ in uris[:GROUPS_TO_JUDGE]]


@dataclass(frozen=True)
class Kill:
    done: int

    def failover_ends(self, load: Load, group: str) -> int:
        """When the group's first write after it was acknowledged."""
        writes = load.writes(f"{group}/")
        later = writes[(writes["sent"] > self.done) & (writes["outcome"] == ACKNOWLEDGED)]
        return int(later["ended"].min(initial=load.writes()["ended"].max()))


def kill(lab: Lab, nodes: list[str]) -> Kill:
    lab.kill(*nodes)
    return Kill(time.time_ns())


def count_wrong_restores(
    lab: Lab, groups: list[str], moments: list[Point], load: Load, kills: Sequence[Kill] = ()
) -> int:
    """Each group among `moments` is also restored in and just after each of its failovers."""
    images = lab.fresh_path("restore")
    lab.varve("restore", "--all", "--at", "latest", "--to", images, timeout=900)
    primaries = [path for group in groups for path in lab.primary(f"{group}/v0").parent.iterdir()]
    differ = sum(not filecmp.cmp(p, images / p.parent.name / p.name, shallow=False) for p in primaries)
    judged = sorted({point.group for point in moments})
    inside = [Point.at(group, each.done) for group in judged for each in kills]
    after = [Point.at(group, each.failover_ends(load, group) + 1) for group in judged for each in kills]
    return differ + sum(
        bool(violations(at, lab.restore(at), [load.record])) for at in moments + inside + after
    )


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--lose", choices=["node", "rack"], default="node")
    parser.add_argument("--nodes", type=int, default=12, help="in three racks (12)")
    parser.add_argument("--groups", type=int, default=2000, help="(2000)")
    parser.add_argument("--volumes", type=int, default=2, help="in each group (2)")
    parser.add_argument("--hosts", type=int, default=100, help="(100)")
    parser.add_argument("--rate", default="3MB/s", help="of all hosts (3MB/s)")
    parser.add_argument("--cores", type=int, default=5, help="that the nodes share (5)")
    parser.add_argument("--short-cores", type=int, default=3, help="in the shortage (3)")
    parser.add_argument("--shortage", type=float, default=15, help="seconds, with the loss halfway (15)")
    parser.add_argument("--calm", type=float, default=10, help="seconds of load before it (10)")
    parser.add_argument("--patience", type=float, default=180, help="seconds to wait for recovery (180)")
    args = parser.parse_args()
    score = Scorecard()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[args.cores :] or cores)
    groups = [f"g{number}" for number in range(args.groups)]
    settings = ["node.disk_cache=0", "node.upload_cache=0"]
    options = {"nodes": args.nodes, "journal_size": "512MiB", "set": settings}
    with scratch_lab(args.scratch or Path("/dev/shm"), (), **options) as lab:
        racks = put_in_racks(lab)
        lost = racks[-1] if args.lose == "rack" else racks[-1][:1]
        pids = {process["name"]: process["pid"] for process in lab.processes("node")}
        survivors = [pid for name, pid in pids.items() if name not in lost]
        hold_to(list(pids.values()), cores[: args.cores])
        load, busiest = start_load(lab, groups, args)
        with load:
            score.add("epoch changes before the load", count_epochs(lab) - len(groups))
            cpu = sum(map(cpu_seconds, survivors))
            time.sleep(args.calm)
            calm_cpu = (sum(map(cpu_seconds, survivors)) - cpu) / args.calm / len(survivors)
            score.add("CPU of a node before the shortage", 100 * calm_cpu, "%")

            say("the shortage begins")
            epochs = count_epochs(lab)
            hold_to(list(pids.values()), cores[: args.short_cores])
            time.sleep(args.shortage / 2)
            killed = kill(lab, lost)
            time.sleep(args.shortage / 2)
            hold_to(survivors, cores[: args.cores])
            ended = time.time_ns()
            say("the cores are back")

            took = time_until_protected(lab, len(groups), args.patience)
            score.add("until all groups are protected", took, "s", most=RECOVERY_LIMIT)
            score.add("epoch changes for each group", (count_epochs(lab) - epochs) / len(groups))
            score.add("times that a slow node was called down", count_in_logs(lab, SLOW_IS_DOWN))
            if took == math.inf:
                return 1
            load.finish()
        os.sched_setaffinity(0, cores)
        writes = load.writes()
        score.add("longest wait of a write", float(np.max(writes["ended"] - writes["sent"])) / SECOND, "s")
        moments = [Point.at(group, ended - SECOND) for group in busiest]
        score.add_errors("wrong restores", count_wrong_restores(lab, groups, moments, load, [killed]))
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
