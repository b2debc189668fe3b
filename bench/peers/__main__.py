"""The write path beside its peers: throughput, latency and CPU, with fio over NBD.

    /usr/bin/python3 -m bench.peers

The subjects take turns, each time on fresh volumes. Varve's CPU includes shipping all that was written, and
its volumes are then restored from the store and compared with the primaries.
The jobs `pgbench` and `pgbench-eight` run only when they are named. They count transactions, and no CPU.
It needs root, the packages in scripts/lib/peers-packages.txt, and 16 GB of disk.
"""

import argparse
import math
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from bench.common import MB, cpu_seconds, parser_for
from bench.peers.ceph import ceph
from bench.peers.fio import JOBS, Outcome, run_job
from bench.peers.pgbench import CLIENTS, VOLUMES, run_pgbench
from bench.peers.subjects import VOLUME_SIZE, Setting, disk, nbdkit, qemu, qemu_nbd, varve

SUBJECTS: dict[str, Callable[[Setting], Any]] = {
    "varve": varve,
    "qemu": qemu,
    "qemu-nbd": qemu_nbd,
    "ceph": ceph,
    "nbdkit": nbdkit,
    "disk": disk,
    "varve-splitter-each": partial(varve, splitter_each=True),  # as QEMU and nbdkit have a process each
    "varve-one-group": partial(varve, one_group=True),
}
Row = tuple[float, float, float, float, float]


def setting_in(
    stack: ExitStack, options: argparse.Namespace, volumes: int, most: int, reads: bool
) -> Setting:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="peers-", dir=options.scratch)))
    return Setting(stack, folder, volumes, most, reads, options.effort)


def row_of(outcome: Outcome, cpu: float) -> Row:
    cpu_per_gb = cpu / (outcome.bytes / 1e9)
    return outcome.mb_per_second, outcome.p50_us, outcome.p99_us, cpu_per_gb, outcome.per_second


def measure_database(subject: str, job_name: str, options: argparse.Namespace) -> Row:
    with ExitStack() as stack:
        served = SUBJECTS[subject](setting_in(stack, options, VOLUMES, options.megabytes * MB, False))
        outcome = run_pgbench(served.uris, CLIENTS[job_name], options.seconds)
        served.drain()
        served.verify()
    return row_of(outcome, math.nan)


def measure(subject: str, job_name: str, options: argparse.Namespace) -> Row:
    job, seconds, most = JOBS[job_name], options.seconds, options.megabytes * MB
    if job_name == "rand4k":
        most //= 10  # more than its time allows, and the peers' logs are quicker to prepare
    with ExitStack() as stack:
        setting = setting_in(stack, options, job.volumes, most, job.direction == "read")
        folder, served = setting.folder, SUBJECTS[subject](setting)
        run_job(job, served.uris, folder, VOLUME_SIZE, 1, most // 10)  # to warm up
        served.drain()
        before = sum(map(cpu_seconds, served.pids))
        outcome = run_job(job, served.uris, folder, VOLUME_SIZE, seconds, most * 9 // 10)
        served.drain()
        cpu = sum(map(cpu_seconds, served.pids)) - before
        served.verify()
    return row_of(outcome, cpu)


def span(values: tuple[float, ...]) -> str:
    if math.isnan(values[0]):
        return ""
    low, high = (f"{value:,.0f}" if value >= 100 else f"{value:.1f}" for value in (min(values), max(values)))
    return low if low == high else f"{low}–{high}"


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument(
        "--subjects", nargs="+", choices=SUBJECTS, default=["varve", "qemu", "ceph", "nbdkit"]
    )
    parser.add_argument("--jobs", nargs="+", choices=[*JOBS, *CLIENTS], default=list(JOBS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=4, help="the longest that a run takes")
    parser.add_argument("--megabytes", type=int, default=3200, help="the most that a run writes")
    parser.add_argument("--effort", default="1", help="of Varve's compression: 1 to 5, or auto")
    options = parser.parse_args()

    rows: dict[tuple[str, str], list[Row]] = defaultdict(list)
    for _ in range(options.rounds):
        for job in options.jobs:
            for subject in options.subjects:
                row = (measure_database if job in CLIENTS else measure)(subject, job, options)
                rows[job, subject].append(row)
                print(job, subject, *(f"{value:.2f}" for value in row), file=sys.stderr)

    print("| Job | Subject | MB/s | p50, µs | p99, µs | CPU s/GB | A second |\n" + "| --- " * 7 + "|")
    for key, runs in rows.items():
        print("|", " | ".join([*key, *map(span, zip(*runs))]), "|")


if __name__ == "__main__":
    main()
