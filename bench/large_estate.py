"""What an estate of many groups and volumes costs while it is idle, and with every group busy.

    /usr/bin/python3 -m bench.large_estate [--groups 2000]

A host has half of the volumes of each of its groups. The load is small and skewed. All files are in memory,
unless --scratch is given. At the end every group is restored and compared with its primaries.
"""

import argparse
import json
import math
import random
import sys
import time
from base64 import b64decode, b64encode
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.request import urlopen

from bench.common import Sampler, Scorecard, cpu_seconds, parser_for, scratch_lab
from bench.etcd_load import etcd_requests, reach_etcd
from bench.storm import count_wrong_restores, say, time_until_protected
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.load import Load
from lab.harness.programs import KiB, wait_until
from lab.harness.web import get
from lab.harness.seals import without_seal

DAYS_KEPT = 400


def start_hosts(lab: Lab, groups: list[str], args: argparse.Namespace) -> list[NbdServer]:
    halves = (range(0, args.volumes, 2), range(1, args.volumes, 2))
    volumes = [f"{group}/v{number}" for half in halves for group in groups for number in half]
    shares = [volumes[first : first + args.on_host] for first in range(0, len(volumes), args.on_host)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lab.create_group, groups))
        say("the groups exist")
        hosts = list(pool.map(lambda share: lab.protect(*share, size=16 * KiB, wait=False), shares))
    if time_until_protected(lab, len(groups), args.patience) == math.inf:
        sys.exit("MISSED: the groups were never all protected")
    return hosts


def measure_costs(lab: Lab, hosts: list[NbdServer], seconds: float, score: Scorecard, phase: str) -> None:
    nodes = [process["pid"] for process in lab.processes("node")]
    members = [process["pid"] for process in lab.processes("etcd")]
    counters: dict[str, Callable[[], float]] = {
        "% of a core for a node": lambda: 100 * sum(map(cpu_seconds, nodes)) / len(nodes),
        "% of a core for a host": lambda: 100 * sum(cpu_seconds(host.pid) for host in hosts) / len(hosts),
        "% of a core for all of etcd": lambda: 100 * sum(map(cpu_seconds, members)),
        "requests to etcd a second": lambda: etcd_requests(lab.root / "config" / "node1.toml"),
        "requests to the store a second": lambda: float(lab.status()["store"]["requests"]),
    }
    before = {name: (count(), time.monotonic()) for name, count in counters.items()}
    time.sleep(seconds)
    for name, (first, began) in before.items():
        score.add(f"{phase}: {name}", (counters[name]() - first) / (time.monotonic() - began))


def age_the_record(lab: Lab) -> None:
    """Copies today's sums of the protection record to all the earlier days that are kept."""
    members, context = reach_etcd(lab.root / "config" / "node1.toml")
    today = int(time.time()) // 86400

    def call(method: str, day: int, **fields: str) -> Any:
        key = b64encode(f"varve/protection-sums/{day:06}".encode()).decode()
        body = json.dumps({"key": key} | fields).encode()
        return json.load(urlopen(f"https://{members[0]}/v3/kv/{method}", body, context=context))

    wait_until(lambda: "kvs" in call("range", today), "the record of today")
    sums = b64encode(without_seal(b64decode(call("range", today)["kvs"][0]["value"]))).decode()
    for age in range(1, DAYS_KEPT):
        call("put", today - age, value=sums)


def time_questions(lab: Lab, score: Scorecard) -> None:
    token = lab.varve("token").stdout.strip()

    def scrape() -> None:
        assert get(lab, "/metrics", token)[0] == 200

    questions: dict[str, Callable[[], object]] = {
        "status": lambda: lab.varve("status"),
        "status --json": lambda: lab.varve("status", "--json"),
        "a scrape": scrape,
        "report": lambda: lab.varve("report", "--from", "-400d"),
    }
    for name, ask in questions.items():
        times = []
        for _ in range(3):
            began = time.monotonic()
            ask()
            times.append(time.monotonic() - began)
        score.add(f"{name}, the median of 3", sorted(times)[1], "s", most=1)


def worst_lag(lab: Lab) -> float:
    lags = [group["lag_seconds"] for group in lab.json("status")["groups"]]
    return math.inf if None in lags else float(max(lags))


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--nodes", type=int, default=12, help="at least 3 (12)")
    parser.add_argument("--groups", type=int, default=2000, help="(2000)")
    parser.add_argument("--volumes", type=int, default=12, help="in each group (12)")
    parser.add_argument("--on-host", type=int, default=60, help="volumes on each host (60)")
    parser.add_argument("--rate", default="3MB/s", help="of all hosts (3MB/s)")
    parser.add_argument("--seconds", type=float, default=20, help="of each warm-up and measurement (20)")
    parser.add_argument("--patience", type=float, default=300, help="seconds to wait for protection (300)")
    parser.add_argument("--young", action="store_true", help="do not fill the protection record")
    args = parser.parse_args()
    score = Scorecard()
    groups = [f"g{number}" for number in range(args.groups)]
    settings = ["node.disk_cache=0", "node.upload_cache=0"]
    options = {"nodes": args.nodes, "journal_size": "512MiB", "set": settings}
    with scratch_lab(args.scratch or Path("/dev/shm"), (), **options) as lab:
        hosts = start_hosts(lab, groups, args)
        time.sleep(args.seconds / 2)
        measure_costs(lab, hosts, args.seconds / 2, score, "idle")
        if not args.young:
            age_the_record(lab)
        time_questions(lab, score)
        uris = [host.uri(volume) for host in hosts for volume in host.volumes if volume.endswith("/v0")]
        random.Random(1).shuffle(uris)
        with Load(lab.dir / "load.record", uris, rate=args.rate, sizes="4KiB", volume_skew=0.5) as load:
            time.sleep(args.seconds)
            with Sampler(lambda: worst_lag(lab), 7) as lags:
                measure_costs(lab, hosts, args.seconds, score, "busy")
            score.add("busy: worst lag", max(lag for _, lag in lags.samples), "s", most=30)
            load.finish()
        score.add_errors("wrong restores", count_wrong_restores(lab, groups, [], load))
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
