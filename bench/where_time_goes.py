"""Makes tables of where the time went in one run of bench.estate on separate machines.

    /usr/bin/python3 -m bench.where_time_goes FOLDER...

Each folder is one machine's. It has `role` (node, host, store or any other word) and `use.jsonl`, from
bench.machine_use. A host's also has `hosts.json`, the output of `bench.estate hosts`. One also has
`statuses.json`, from `bench.estate observe --statuses`. The machines' clocks must agree.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

from bench.common import MB
from lab.harness.points import SECOND

Sample = dict[str, Any]
Finishes = dict[str, float]  # When each machine was done.


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_head(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*("---" for _ in cells))


def spread(values: list[float], digits: int = 0) -> str:
    """The median, and the highest."""
    return f"{np.median(values):.{digits}f} ({max(values):.{digits}f})"


def when_nodes_had_shipped(statuses: list[tuple[int, Sample]], saved: float) -> Finishes:
    """The first look after the last write at which none of the groups that a node leads has a backlog."""
    finishes: Finishes = {}
    for asked, status in statuses:
        behind = {group["leader"] for group in status["groups"] if group["backlog_bytes"] != 0}
        for leader in {group["leader"] for group in status["groups"]} - behind:
            if asked / SECOND >= saved:
                finishes.setdefault(leader, asked / SECOND)
    return finishes


def rates_between(samples: list[Sample], begin: float, end: float) -> dict[str, float]:
    """Shares of the machine in percent, bytes in MB/s, and threads in cores."""
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - time)) for time in (begin, end))
    took = last["time"] - first["time"]

    def rate(kind: str, *names: str) -> float:
        return float(sum(last[kind].get(name, 0) - first[kind].get(name, 0) for name in names) / took)

    share = 100 / last["cores"]
    rates = {
        "in programs, %": share * rate("cpu", "user", "nice"),
        "in the kernel, %": share * rate("cpu", "system", "irq", "softirq"),
        "idle, %": share * rate("cpu", "idle"),
        "idle for the disk, %": share * rate("cpu", "iowait"),
        "stolen, %": share * rate("cpu", "steal"),
        "disk busy, %": 100 * (last["disk_busy"] - first["disk_busy"]) / took,
    }
    for name in ("disk_written", "disk_read", "sent", "received"):
        rates[f"{name.replace('_', ' ')}, MB/s"] = (last[name] - first[name]) / took / MB
    for name in last["ran"]:
        rates[f"`{name}` ran, cores"] = rate("ran", name)
        rates[f"`{name}` queued, cores"] = rate("queued", name)
    return rates


def print_use(use: dict[str, list[list[Sample]]], begin: float, end: float) -> None:
    cells: dict[str, dict[str, str]] = defaultdict(dict)
    for role, machines in use.items():
        rates = [rates_between(samples, begin, end) for samples in machines if samples[-1]["time"] >= end]
        for name in {name: None for each in rates for name in each}:
            values = [each.get(name, 0) for each in rates]
            if not name.endswith("cores") or np.median(values) >= 0.1:
                cells[name][role] = spread(values, 2 if name.endswith("cores") else 0)
    print_head("Median (highest)", *use)
    for name, row in cells.items():
        print_row(name, *(row.get(role, "") for role in use))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+")
    use: dict[str, list[list[Sample]]] = defaultdict(list)
    hosts: dict[str, Sample] = {}
    statuses: list[tuple[int, Sample]] = []
    for folder in parser.parse_args().folders:
        samples = list(map(json.loads, (folder / "use.jsonl").read_text().splitlines()))
        use[(folder / "role").read_text().strip()].append(samples)
        if (folder / "hosts.json").exists():
            hosts[str(folder)] = json.loads((folder / "hosts.json").read_text())
        if (folder / "statuses.json").exists():
            statuses = json.loads((folder / "statuses.json").read_text())

    loads = list(zip(*(host["phases"] for host in hosts.values())))
    began = [min(each["began"] for each in load) for load in loads]
    phases: list[tuple[str, float, Finishes]] = []
    print_head("Writes", "GB", "MB/s", "p50, ms", "p99, ms", "The network's p50", "Its p99", "Longest, ms")
    for number, load in enumerate(loads, 1):
        phases.append(
            (f"Saving load {number}", began[number - 1], dict(zip(hosts, (e["saved"] for e in load))))
        )
        waits = ("p50_ms", "p99_ms", "network_p50_ms", "network_p99_ms", "longest_wait_ms")
        totals = (sum(each["bytes"] for each in load) / 1e9, sum(each["MB/s"] for each in load))
        print_row(
            number, *(f"{total:.1f}" for total in totals), *(spread([e[w] for e in load], 1) for w in waits)
        )

    saved = max(phases[-1][2].values())
    phases.append(("Shipping the rest", saved, when_nodes_had_shipped(statuses, saved)))
    restored = {name: host["restored"] for name, host in hosts.items()}
    phases.append(("Restoring", min(host["shipped"] for host in hosts.values()), restored))
    print_head("Seconds", "Began", "Half were done", "90%", "The last", "Which")
    for name, begin, finishes in phases:
        times = np.percentile(list(finishes.values()), [50, 90, 100], method="inverted_cdf")
        print_row(
            name,
            *(f"{time - began[0]:.1f}" for time in (begin, *times)),
            max(finishes, key=finishes.__getitem__),
        )
    for name, begin, finishes in phases:
        print(f"\n{name}, until 90% were done:")
        print_use(use, begin, float(np.percentile(list(finishes.values()), 90, method="inverted_cdf")))


if __name__ == "__main__":
    main()
