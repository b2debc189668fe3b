"""How long one slow node keeps writes waiting, under a small, skewed load.

    /usr/bin/python3 -m bench.grey disk|link|processor|none [--all]

The node's journal is frozen for 100 ms at a time, its link is held to 8 Mbit/s, or it is stopped for 80 ms in
each 100. With --all every node is, and nothing should move. The first two need root, and run in mount and
network namespaces of their own. All files are in memory. Restores are judged as by bench.storm.
"""

import argparse
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path

import numpy as np
import psutil

from bench.common import Scorecard, parser_for, scratch_lab
from bench.storm import count_epochs, count_wrong_restores, put_in_racks, say, start_load
from lab.harness.estate import Lab
from lab.harness.load import Writes
from lab.harness.points import SECOND, Point
from lab.harness.programs import run

IN_NAMESPACES = "VARVE_BENCH_IN_NAMESPACES"
RECOVERY_LIMIT = 5


@contextmanager
def alternating(stop: Callable[[], object], go: Callable[[], object], stopped: float) -> Iterator[None]:
    done = threading.Event()

    def alternate() -> None:
        while not done.wait(0.02):
            stop()
            time.sleep(stopped)
            go()

    thread = threading.Thread(target=alternate)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def process_of(lab: Lab, node: str) -> psutil.Process:
    return psutil.Process(lab.process(node)["pid"])


@contextmanager
def own_disk(lab: Lab, node: str) -> Iterator[None]:
    """Gives the node, which has no data yet, a file system that can be frozen."""
    image, folder = lab.dir / f"{node}.img", lab.data_dir(node) / "journal"
    lab.kill(node)
    run("mkfs.ext4", "-q", image, "400M")
    run("mount", "-o", "loop", image, folder)
    try:
        (folder / "lost+found").rmdir()
        lab.start_together(node)
        yield
    finally:
        run("umount", "--lazy", folder)


def stalling_disk(lab: Lab, node: str) -> AbstractContextManager[None]:
    folder = lab.data_dir(node) / "journal"
    assert folder.is_mount()
    return alternating(lambda: run("fsfreeze", "-f", folder), lambda: run("fsfreeze", "-u", folder), 0.1)


def starved_processor(lab: Lab, node: str) -> AbstractContextManager[None]:
    send = process_of(lab, node).send_signal
    return alternating(lambda: send(signal.SIGSTOP), lambda: send(signal.SIGCONT), 0.08)


@contextmanager
def thin_link(lab: Lab, node: str) -> Iterator[None]:
    """Of its listening ports, and of the connections that it has now."""
    ports = {connection.laddr.port for connection in process_of(lab, node).connections("tcp4")}
    first = 10 + 2 * lab.names("node").index(node)
    classes = {f"1:{first}": "sport", f"1:{first + 1}": "dport"}
    commands = lab.dir / "tc"
    with commands.open("w") as file:
        for name, end in classes.items():
            print(f"class add dev lo parent 1: classid {name} htb rate 8mbit", file=file)
            for port in ports:
                print(
                    f"filter add dev lo parent 1: prio 1 u32 match ip {end} {port} 0xffff flowid {name}",
                    file=file,
                )
    run("tc", "-batch", commands)
    yield
    for name in classes:
        run(*f"tc class change dev lo parent 1: classid {name} htb rate 10gbit".split())


FAULTS: dict[str, Callable[[Lab, str], AbstractContextManager[None]]] = {
    "disk": stalling_disk,
    "link": thin_link,
    "processor": starved_processor,
    "none": lambda lab, node: nullcontext(),
}


def p99_ms(writes: Writes, begin: int, seconds: float) -> float:
    chosen = writes[(writes["sent"] >= begin) & (writes["sent"] < begin + seconds * SECOND)]
    return float(np.percentile(chosen["ended"] - chosen["sent"], 99)) / 1e6 if len(chosen) else np.inf


def measure(lab: Lab, slow: list[str], args: argparse.Namespace) -> Scorecard:
    score = Scorecard()
    groups = [f"g{number}" for number in range(args.groups)]
    load, busiest = start_load(lab, groups, args)
    with load:
        time.sleep(args.calm)
        epochs = count_epochs(lab)
        with ExitStack() as faults:
            for node in slow:
                faults.enter_context(FAULTS[args.fault](lab, node))
            began = time.time_ns()
            time.sleep(args.seconds)
            status = lab.json("status")
        load.finish()
    writes = load.writes()
    usual = p99_ms(writes, began - args.calm * SECOND, args.calm)
    each = [p99_ms(writes, began + second * SECOND, 1) for second in range(args.seconds)]
    say("p99 in each second, ms: " + " ".join(f"{p99:.0f}" for p99 in each))
    say("status says: " + " ".join(status["warnings"]))
    slow_seconds = next((second for second, p99 in enumerate(each) if p99 < 2 * usual), args.seconds)
    score.add("usual p99", usual, "ms")
    score.add("worst p99 of a second", max(each), "ms")
    score.add(
        "until it is under twice the usual", slow_seconds, "s", most=None if args.all else RECOVERY_LIMIT
    )
    score.add("p99 from then on", p99_ms(writes, began + slow_seconds * SECOND, args.seconds), "ms")
    aside = sum(bool(node.get("slow_part")) for node in status["nodes"])
    score.add("nodes that step aside", aside, most=0 if args.all or args.fault == "none" else 1)
    score.add("epoch changes", count_epochs(lab) - epochs)
    moments = [Point.at(group, began + args.seconds * SECOND // 4) for group in busiest]
    score.add_errors("wrong restores", count_wrong_restores(lab, groups, moments, load))
    return score


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--all", action="store_true", help="on every node")
    parser.add_argument("--nodes", type=int, default=12, help="in three racks (12)")
    parser.add_argument("--groups", type=int, default=200, help="(200)")
    parser.add_argument("--volumes", type=int, default=1, help="in each group (1)")
    parser.add_argument("--hosts", type=int, default=10, help="(10)")
    parser.add_argument("--rate", default="10MB/s", help="of all hosts (10MB/s)")
    parser.add_argument("--calm", type=int, default=10, help="seconds of load before the fault (10)")
    parser.add_argument("--seconds", type=int, default=15, help="that the fault lasts (15)")
    parser.add_argument("--patience", type=float, default=180, help="seconds to wait for first copies (180)")
    args = parser.parse_args()
    needs_root = args.fault in ("disk", "link")
    if needs_root and not os.environ.get(IN_NAMESPACES):
        os.execvpe(
            "unshare", ["unshare", "--mount", "--net", *sys.orig_argv], os.environ | {IN_NAMESPACES: "1"}
        )
    if needs_root:
        run("ip", "link", "set", "lo", "up")
    if args.fault == "link":
        run(*"tc qdisc add dev lo root handle 1: htb".split())
    options = {
        "nodes": args.nodes,
        "journal_size": "256MiB",
        "set": ["node.disk_cache=0", "node.upload_cache=0"],
    }
    with scratch_lab(args.scratch or Path("/dev/shm"), (), **options) as lab, ExitStack() as disks:
        put_in_racks(lab)
        slow = lab.names("node") if args.all else lab.names("node")[-1:]
        for node in slow if args.fault == "disk" else []:
            disks.enter_context(own_disk(lab, node))
        score = measure(lab, slow, args)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
