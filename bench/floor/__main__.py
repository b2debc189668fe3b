"""The write path beside its floor and an unprotected disk, where no party is in another's way.

    ninja -C build write-floor && /usr/bin/python3 -m bench.floor

The floor is a minimal program with Varve's hops, cipher and syncs: see floor.h. Hosts, each node, and etcd
with the store get cores of their own. Every file is a disk of its own: it is in memory, and each sync takes
--sync-us. That is a model, so never give its figures as a real disk's, and run --one-disk beside it.

The subjects take turns in one warm lab, which has its default settings and ships. In the end every volume of
Varve's is restored from the store, and compared. The job `steady` is the load of bench.sustained, and `burst`
times a quiet group beside large writes. The others are those of bench.peers.
The defaults need 32 cores, 60 GB in /dev/shm, Linux 6.10, and root for pgbench.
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
from bench.floor.site import (
    Cores,
    Site,
    floor,
    give_own_disks,
    on_cores,
    queued_seconds,
    sleeps_of,
    stolen_seconds,
    varve,
)
from bench.peers.fio import JOBS, Outcome, run_job
from bench.peers.pgbench import CLIENTS, VOLUMES, run_pgbench
from bench.peers.subjects import Served, Setting, qemu_nbd
from bench.sustained import SHAPE
from lab.harness.load import Load
from lab.harness.programs import MiB

STEADY, BURST = "steady", "burst"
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
    """CPU includes shipping what was written. A queued loop could have run, but had no core."""
    parties = {"hosts": served.host_pids, "nodes": served.node_pids, "etcd": served.etcd_pids}

    def read(gauge: Callable[[int], float]) -> Row:
        return {party: sum(map(gauge, pids)) for party, pids in parties.items() if pids}

    def since(before: Row, gauge: Callable[[int], float]) -> Row:
        return {party: value - before[party] for party, value in read(gauge).items()}

    cpu, sleeps, queued, stolen = read(cpu_seconds), read(sleeps_of), read(queued_seconds), stolen_seconds()
    done = work()
    sleeps, queued, stolen = (
        since(sleeps, sleeps_of),
        since(queued, queued_seconds),
        stolen_seconds() - stolen,
    )
    served.drain()
    writes = done.bytes / (done.mb_per_second * MB) * done.per_second
    row = {"a second": done.per_second, "MB/s": done.mb_per_second}
    row |= {"p50 µs": done.p50_us, "p99 µs": done.p99_us, "stolen s": stolen}
    for party, seconds in since(cpu, cpu_seconds).items():
        row[f"{party} s/GB"] = seconds / done.bytes * 1e9
        if party != "etcd":
            row[f"{party} wake-ups"] = sleeps[party] / writes
            row[f"{party} queued µs"] = queued[party] / writes * 1e6
    return row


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


def start_load(site: Site, uris: list[str], seconds: float, **shape: object) -> Load:
    record, duration = site.new_folder() / "record", f"{seconds * 1000:.0f}ms"
    return site.stack.enter_context(
        Load(record, uris, seed=random.getrandbits(30), duration=duration, **shape)
    )


def outcome_of(load: Load, timed: Load | None, seconds: float) -> Outcome:
    """The waits are those of writes up to 64 KiB, from when each was due: of `timed`, or else its own."""
    done = load.wait()
    took, waits = max(seconds, done["seconds"]), (timed.wait() if timed else done)["latency_up_to_64k_ms"]
    p50, p99 = waits["p50"] * 1e3, waits["p99"] * 1e3
    return Outcome(done["bytes"], done["bytes"] / took / MB, p50, p99, done["writes"] / took)


def steady_job(served: Served, site: Site, args: Namespace, seconds: float) -> Outcome:
    load = start_load(site, served.uris, seconds, rate=f"{args.rate}MB/s", threads=8, **SHAPE)
    return outcome_of(load, None, seconds)


def burst_job(served: Served, site: Site, args: Namespace, seconds: float) -> Outcome:
    """The rates are the loud groups', and the waits are the quiet one's."""
    quiet, *loud = served.uris
    timed = start_load(site, [quiet], seconds, rate="4MB/s", sizes="4KiB", threads=1)
    load = start_load(site, loud, seconds, rate=f"{args.burst_rate}MB/s", sizes="256KiB", sequential=0.9)
    return outcome_of(load, timed, seconds)


def burst(args: Namespace, score: Scorecard) -> None:
    cores = Cores.of(3, args.shared_cores)
    hosts = [["quiet/data"], *([f"g{group}/data"] for group in range(6))]
    with ExitStack() as stack, on_cores(cores.hosts):
        site = Site(stack, args.scratch, cores, hosts, (args.volume_size or 128) * MiB)
        served = varve(site, journal_size=args.journal_size)
        if args.warm_up:
            burst_job(served, site, args, args.warm_up)
            served.drain()
        work = partial(burst_job, served, site, args, args.steady_seconds)
        runs = take_turns(BURST, {"varve": (served, work)}, args.rounds)
        served.verify()
    score.add("burst, a quiet group's worst p99", max(r["p99 µs"] for r in runs["varve"]) / 1e3, "ms", most=5)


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
    parser.add_argument("--jobs", nargs="+", choices=[*GOALS, STEADY, BURST], default=[*GOALS, STEADY, BURST])
    parser.add_argument("--subjects", nargs="+", choices=SUBJECTS, default=SUBJECTS, help="Varve always runs")
    parser.add_argument("--one-disk", action="store_true", help="all share the real disk of --scratch")
    parser.add_argument("--sync-us", type=int, default=100, help="on a disk of its own (100)")
    parser.add_argument("--shared-cores", action="store_true", help="all share all cores")
    parser.add_argument("--rounds", type=int, default=3, help="(3)")
    parser.add_argument("--seconds", type=float, default=2, help="of a turn; pgbench takes twice as long (2)")
    parser.add_argument("--warm-up", type=int, default=15, help="seconds, to write the journals once (15)")
    parser.add_argument("--journal-size", default="2GiB", help="(2GiB)")
    parser.add_argument("--volume-size", type=int, help="MiB (512; for `steady` 32, and for `burst` 128)")
    load = parser.add_argument_group("steady and burst")
    load.add_argument("--steady-seconds", type=float, default=20, help="of a turn of Varve's (20)")
    load.add_argument("--rate", type=int, default=600, help="MB/s (600)")
    load.add_argument("--nodes", type=int, default=6, help="(6)")
    load.add_argument("--groups", type=int, default=12, help="each has two volumes (12)")
    load.add_argument("--hosts", type=int, default=16, help="(16)")
    load.add_argument("--burst-rate", type=int, default=900, help="MB/s, for three nodes (900)")
    args = parser.parse_args()
    if not args.one_disk:
        if tuple(map(int, os.uname().release.split("-")[0].split(".")[:2])) < (6, 10):
            parser.error("disks of their own need Linux 6.10: add --one-disk")
        args.scratch = Path("/dev/shm")
        give_own_disks(args.sync_us)
    score = Scorecard()
    if closed := [job for job in args.jobs if job in GOALS]:
        closed_loops(closed, args, score)
    if STEADY in args.jobs:
        steady(args, score)
    if BURST in args.jobs:
        burst(args, score)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
