"""The cluster of a burst: nodes with cores of their own, and caches that are scaled to the data."""

import os
import re
import signal
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager

from bench.common import scratch_lab
from lab.harness.estate import Lab
from lab.harness.programs import MiB, run

LEADER, FOLLOWER = "node1", "node2"
DATA_FOR_FLASH = 15
LEAST_CACHE = 16 * MiB


def flash_for(data: int, nodes: int) -> int:
    return max(LEAST_CACHE, data // DATA_FOR_FLASH // nodes)


def cache_settings(data: int, args: Namespace) -> list[str]:
    if args.warm:
        return ["node.disk_cache=32GiB", "node.cache_size=auto"]  # as outside a lab
    flash = flash_for(data, args.nodes)
    caches = ("disk_cache", "cache_size", "index_memory")
    return [*(f"node.{cache}={flash // MiB}MiB" for cache in caches), "node.upload_cache=0"]


def take_disk_cache(lab: Lab, node: str) -> None:
    """An idle node would mirror the leader's slices and lend them back, which doubles the leader's flash."""
    config = lab.root / "config" / f"{node}.toml"
    text, count = re.subn(r"(?m)^disk_cache = .*$", 'disk_cache = "0"', config.read_text())
    if count != 1:
        raise AssertionError(f"{config} sets no disk cache")
    config.write_text(text)


def give_cores(lab: Lab, nodes: list[str], count: int) -> None:
    """Starts each node on its own cores, while any are left. All else shares the rest."""
    rest = sorted(os.sched_getaffinity(0))
    own: dict[str, list[int]] = {}
    for node in nodes:
        if len(rest) > count:
            own[node], rest = rest[:count], rest[count:]
    for node in nodes:
        os.sched_setaffinity(0, own.get(node, rest))
        lab.start(node)
        print(
            f"{node} has {count} cores" if node in own else f"{node} shares {len(rest)} cores with the hosts"
        )
    os.sched_setaffinity(0, rest)
    for process in lab.processes("etcd") + lab.processes("store"):
        run(
            "taskset",
            "--all-tasks",
            "--pid",
            "--cpu-list",
            ",".join(map(str, rest)),
            process["pid"],
            expect=None,
        )


@contextmanager
def open_site(groups: list[str], data: int, args: Namespace) -> Iterator[Lab]:
    """With one node to measure, that one leads every group.

    The balancer would share the groups out. So of three nodes one is dead, and one is being drained: it takes
    the second copies for want of another, and leads nothing.
    """
    options = {"nodes": max(3, args.nodes), "journal_size": args.journal_size}
    with scratch_lab(
        args.scratch, args.in_memory, set=cache_settings(data, args) + args.set, **options
    ) as lab:
        nodes = lab.names("node")
        if args.nodes == 1:
            lab.varve("node", "drain", FOLLOWER)
        lab.kill(*nodes, how=signal.SIGTERM)
        if args.nodes == 1 and not args.warm:
            take_disk_cache(lab, FOLLOWER)
        give_cores(lab, [LEADER, FOLLOWER] if args.nodes == 1 else nodes, args.cores)
        for group in groups:
            lab.create_group(group)
        yield lab
