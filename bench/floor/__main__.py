"""The write path beside its floor and an unprotected disk, where no party is in another's way.

    ninja -C build write-floor && /usr/bin/python3 -m bench.floor

The floor is a minimal program with Varve's hops, cipher and syncs: see floor.h. Hosts, each node, and etcd
with the store get cores of their own. Every file is a disk of its own: it is in memory, and each sync takes
--sync-us. That is a model, so never give its figures as a real disk's, and run --one-disk beside it.

The subjects take turns in one warm lab, which has its default settings and ships. In the end every volume of
Varve's is restored from the store, and compared. The job `steady` is the load of bench.sustained, and the
others are those of bench.peers. The defaults need 32 cores, 60 GB in /dev/shm, Linux 6.10, and root for
pgbench.
"""

import os
import random
import statistics
import sys
from argparse import Namespace
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from bench.common import MB, Scorecard, cpu_seconds, parser_for
from bench.floor.site import Cores, Site, floor, give_own_disks, on_cores, sleeps_of, varve
from bench.peers.fio import JOBS, Outcome, run_job
from bench.peers.pgbench import CLIENTS, VOLUMES, run_pgbench
from bench.peers.subjects import Served, Setting, qemu_nbd
from bench.sustained import SHAPE
from lab.harness.load import Load
from lab.harness.programs import MiB

STEADY = "steady"
SUBJECTS = ("varve", "floor", "qemu-nbd")
POLL_US = 1000  # of the floor, for commits
MOST_WRITTEN = 900 * MB  # in a turn of fio, so that the journals never fill

# For each job, what Varve's rate is set beside, and the least share of it.
GOALS = {
    "pgbench-eight": ("qemu-nbd", 0.9),
    "commit8k-log": ("qemu-nbd", 0.9),
    "commit8k": ("qemu-nbd", 0.7),
    "commit8k-eight": ("qemu-nbd", 0.85),
    "zipf8k": ("floor", 0.8),
    "seq256k": ("floor", 0.85),
}
Row = dict[str, float]
Runs = dict[str, list[Row]]  # by subject


def measure(served: Served, work: Callable[[], Outcome]) -> Row:
    """CPU includes shipping what was written."""
    parties = {"hosts": served.host_pids, "nodes": served.node_pids, "etcd": served.etcd_pids}
    before = {party: sum(map(cpu_seconds, pids)) for party, pids in parties.items()}
    sleeps = sum(map(sleeps_of, served.host_pids))
    done = work()
    sleeps = sum(map(sleeps_of, served.host_pids)) - sleeps
    served.drain()
    row = {"a second": done.per_second, "MB/s": done.mb_per_second}
    row |= {"p50 µs": done.p50_us, "p99 µs": done.p99_us}
    for party, pids in parties.items():
        if pids:
            row[f"{party} s/GB"] = (sum(map(cpu_seconds, pids)) - before[party]) / done.bytes * 1e9
    writes = done.bytes / (done.mb_per_second * MB) * done.per_second
    return row | {"hosts' wake-ups": sleeps / writes}


def take_turns(job: str, works: dict[str, tuple[Served, Callable[[], Outcome]]], rounds: int) -> Runs:
    runs: Runs = {subject: [] for subject in works}
    for _ in range(rounds):
        for subject, (served, work) in works.items():
            runs[subject].append(measure(served, work))
    for subject, rows in runs.items():
        figures = (
            f"{name} " + "/".join(f"{row[name]:.{0 if row[name] >= 100 else 1}f}" for row in rows)
            for name in rows[0]
        )
        print(f"{job}, {subject}:", ", ".join(figures), flush=True)
    return runs


def ratio(runs: Runs, figure: str, peer: str) -> float:
    own, others = (statistics.median(row[figure] for row in runs[each]) for each in ("varve", peer))
    return own / others if others else float("inf")


def closed_job(job: str, served: Served, site: Site, seconds: float) -> Outcome:
    if job in CLIENTS:
        return run_pgbench(served.uris[:VOLUMES], CLIENTS[job], seconds)
    uris = served.uris[: JOBS[job].volumes]
    return run_job(JOBS[job], uris, site.new_folder(), site.volume_size, seconds, MOST_WRITTEN)


def closed_loops(jobs: list[str], args: Namespace, score: Scorecard) -> None:
    """One host and three nodes. The peers ship nothing, so the uplink is not to be the limit."""
    cores, volumes = Cores.of(3, args.shared_cores), [f"g{number}/data" for number in range(4)]
    with ExitStack() as stack, on_cores(cores.hosts):
        site = Site(stack, args.scratch, cores, [volumes], (args.volume_size or 512) * MiB)
        served = {"varve": varve(site, journal_size=args.journal_size, store_bandwidth="10GB/s")}
        for _ in range(args.warm_up // 5):
            closed_job("seq256k", served["varve"], site, 5)
            closed_job("zipf8k", served["varve"], site, 5)
            served["varve"].drain()
        if "qemu-nbd" in args.subjects:
            served["qemu-nbd"] = qemu_nbd(Setting(stack, site.new_folder(), VOLUMES, 0, False, ""))
            served["qemu-nbd"].host_pids = served["qemu-nbd"].pids
        for job in jobs:
            peer, least = GOALS[job]
            with ExitStack() as own:
                subjects = {name: served[name] for name in ("varve", peer) if name in served}
                if "floor" in args.subjects and job not in CLIENTS:
                    alone = Site(own, site.scratch, cores, site.hosts, site.volume_size)
                    subjects["floor"] = floor(alone, 2, POLL_US if job.startswith("commit") else 0)
                seconds = args.seconds * (2 if job in CLIENTS else 1)
                works: dict[str, tuple[Served, Callable[[], Outcome]]] = {
                    name: (one, partial(closed_job, job, one, site, seconds))
                    for name, one in subjects.items()
                }
                runs = take_turns(job, works, args.rounds)
            if peer in runs:
                score.add(f"{job}, beside {peer}", ratio(runs, "a second", peer), least=least)
        served["varve"].verify()


def steady_job(served: Served, site: Site, args: Namespace, seconds: float) -> Outcome:
    """Its waits are those of writes up to 64 KiB, from when each was due."""
    pace = {"rate": f"{args.rate}MB/s", "duration": f"{seconds * 1000:.0f}ms", "threads": 8}
    with Load(
        site.new_folder() / "record", served.uris, seed=random.getrandbits(30), **pace, **SHAPE
    ) as load:
        done = load.wait()
    took, waits = max(seconds, done["seconds"]), done["latency_up_to_64k_ms"]
    return Outcome(
        done["bytes"],
        done["bytes"] / took / MB,
        waits["p50"] * 1e3,
        waits["p99"] * 1e3,
        done["writes"] / took,
    )


def steady(args: Namespace, score: Scorecard) -> None:
    cores = Cores.of(args.nodes, args.shared_cores)
    volumes = [f"g{group}/{name}" for group in range(args.groups) for name in ("data", "log")]
    hosts = [volumes[host :: args.hosts] for host in range(args.hosts)]
    with ExitStack() as stack, on_cores(cores.hosts):
        site = Site(stack, args.scratch, cores, hosts, (args.volume_size or 32) * MiB)
        served = {"varve": varve(site, journal_size=args.journal_size)}
        if args.warm_up:
            steady_job(served["varve"], site, args, args.warm_up)
            served["varve"].drain()
        if "floor" in args.subjects:
            served["floor"] = floor(site, args.nodes, 0)
        works: dict[str, tuple[Served, Callable[[], Outcome]]] = {
            name: (one, partial(steady_job, one, site, args, args.steady_seconds if name == "varve" else 3))
            for name, one in served.items()
        }
        runs = take_turns(STEADY, works, args.rounds)
        served["varve"].verify()
    score.add(
        "steady, the lowest rate", min(r["MB/s"] for r in runs["varve"]), "MB/s", least=0.98 * args.rate
    )
    score.add("steady, the worst p99", max(r["p99 µs"] for r in runs["varve"]) / 1e3, "ms", most=5)
    if "floor" in runs:
        score.add("steady, splitters' CPU beside the floor's", ratio(runs, "hosts s/GB", "floor"), most=1.4)


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--jobs", nargs="+", choices=[*GOALS, STEADY], default=[*GOALS, STEADY])
    parser.add_argument("--subjects", nargs="+", choices=SUBJECTS, default=SUBJECTS, help="Varve always runs")
    parser.add_argument("--one-disk", action="store_true", help="all share the real disk of --scratch")
    parser.add_argument("--sync-us", type=int, default=100, help="on a disk of its own (100)")
    parser.add_argument("--shared-cores", action="store_true", help="all share all cores")
    parser.add_argument("--rounds", type=int, default=3, help="(3)")
    parser.add_argument("--seconds", type=float, default=2, help="of a turn; pgbench takes twice as long (2)")
    parser.add_argument("--warm-up", type=int, default=15, help="seconds, to write the journals once (15)")
    parser.add_argument("--journal-size", default="2GiB", help="(2GiB)")
    parser.add_argument("--volume-size", type=int, help="MiB (512; for `steady`, 32)")
    load = parser.add_argument_group("steady")
    load.add_argument("--steady-seconds", type=float, default=20, help="of a turn of Varve's (20)")
    load.add_argument("--rate", type=int, default=600, help="MB/s (600)")
    load.add_argument("--nodes", type=int, default=6, help="(6)")
    load.add_argument("--groups", type=int, default=12, help="each has two volumes (12)")
    load.add_argument("--hosts", type=int, default=16, help="(16)")
    args = parser.parse_args()
    if not args.one_disk:
        if tuple(map(int, os.uname().release.split("-")[0].split(".")[:2])) < (6, 10):
            parser.error("disks of their own need Linux 6.10: add --one-disk")
        args.scratch = Path("/dev/shm")
        give_own_disks(args.sync_us)
    score = Scorecard()
    if closed := [job for job in args.jobs if job != STEADY]:
        closed_loops(closed, args, score)
    if STEADY in args.jobs:
        steady(args, score)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
