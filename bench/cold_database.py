"""pgbench on a moment that `varve serve` has just opened from the store alone, or that is being filled.

    /usr/bin/python3 -m bench.cold_database [--scale 200] [--ways serve fill]

PostgreSQL is loaded with rows that each hold a random key, runs pgbench for a while, and makes a checkpoint.
Then a second one recovers from that moment and runs pgbench, whose rows are chosen evenly. Its sums must
agree afterwards. It needs root, and 60 MB of disk for each unit of --scale.
"""

import shutil
import sys
import time
from pathlib import Path

import psutil

from bench.aged import PATIENCE
from bench.common import MB, Scorecard, open_lab, parser_for
from lab.harness.estate import Lab
from lab.harness.postgres import Postgres, postgres
from lab.harness.programs import MiB

VOLUMES = ("data", "wal")
WAL_SEGMENT_MIB = 16
ROWS = """
insert into pgbench_branches select n, 0 from generate_series(1, {scale}) n;
insert into pgbench_tellers select n, (n - 1) / 10 + 1, 0 from generate_series(1, 10 * {scale}) n;
insert into pgbench_accounts
    select n, (n - 1) / 100000 + 1, 0, md5(n::text) from generate_series(1, 100000 * {scale}) n
"""
SUMS = ("abalance) from pgbench_accounts", "bbalance) from pgbench_branches", "delta) from pgbench_history")


def pgbench(database: Postgres, clients: int, seconds: int, every: int) -> list[float]:
    """The transactions a second in each period."""
    options = ("--no-vacuum", f"--client={clients}", f"--time={seconds}", f"--progress={every}")
    with database.start_tool("pgbench", *options) as bench:
        if bench.process.wait(PATIENCE) != 0:
            raise AssertionError(bench.log.read_text()[-2000:])
        lines = bench.log.read_text().splitlines()
    return [float(line.split()[3]) for line in lines if line.startswith("progress:")]


def make_history(lab: Lab, score: Scorecard, scale: int, clients: int, seconds: int, size: int = 0) -> None:
    lab.create_group("pg")
    sizes = {"data": max(size, (256 + 24 * scale) * MiB), "wal": min(512 + 16 * scale, 2048) * MiB}
    hosts = [lab.protect(f"pg/{name}", size=sizes[name]) for name in VOLUMES]
    data, wal = (host.uris()[0] for host in hosts)
    with postgres(data, wal, create=True, wal_segment_mib=WAL_SEGMENT_MIB) as database:
        database.tool("pgbench", "--initialize", "--init-steps=dt")
        database.sql(ROWS.format(scale=scale))
        database.tool("pgbench", "--initialize", "--init-steps=vp")
        score.add("the database", int(database.sql("select pg_database_size('postgres')")) // MB, "MB")
        rates = pgbench(database, clients, seconds, 1)
        score.add("  pgbench on its own volumes", sum(rates) / seconds, "a second")
        database.sql("checkpoint")
        lab.varve("bookmark", "create", "pg", "then")
    lab.wait("pg", "shipped", PATIENCE)
    for host in hosts:
        host.stop()
    shutil.rmtree(lab.dir / "primary")


def run_on_moment(lab: Lab, score: Scorecard, way: str, clients: int, seconds: int, every: int) -> None:
    folder = lab.fresh_path(way)
    folder.mkdir()
    before, start = lab.status()["store"]["downloaded_bytes"], time.monotonic()
    if way == "fill":
        server = lab.protect(*(f"pg/{name}" for name in VOLUMES), holds="pg@then", fill=True, wait=False)
    else:
        server = lab.serve("pg@then", "--from-store", lab.kit, "--writable", f"--scratch={folder}")
    with server:
        data, wal = (server.uri(f"pg/{name}") for name in VOLUMES)
        with postgres(data, wal, wal_segment_mib=WAL_SEGMENT_MIB) as database:
            score.add(f"{way}: PostgreSQL has recovered after", time.monotonic() - start, "s")
            for period, rate in enumerate(pgbench(database, clients, seconds, every)):
                score.add(f"  pgbench from {period * every} s", rate, "a second")
            score.add("  downloaded", (lab.status()["store"]["downloaded_bytes"] - before) // MB, "MB")
            memory = psutil.Process(server.pid).memory_info()
            score.add("  memory, without the scratch file's pages", (memory.rss - memory.shared) // MB, "MB")
            if len({database.sql(f"select sum({column}") for column in SUMS}) != 1:
                raise AssertionError("the sums differ")
    shutil.rmtree(folder)
    shutil.rmtree(lab.dir / "primary", ignore_errors=True)


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--scale", type=int, default=200, help="pgbench's: 15 MB each (200)")
    parser.add_argument("--clients", type=int, default=8, help="(8)")
    parser.add_argument("--seconds", type=int, default=60, help="of each pgbench (60)")
    parser.add_argument("--every", type=int, default=10, help="seconds in each figure (10)")
    parser.add_argument("--ways", nargs="*", choices=("serve", "fill"), default=["serve", "fill"])
    parser.add_argument("--keep", type=Path, help="keep the history here, or use the one that was kept")
    args = parser.parse_args()
    score, is_kept = Scorecard(), args.keep and args.keep.exists()
    with open_lab(args.scratch, args.keep, nodes=2, set="node.upload_cache=0") as lab:
        if not is_kept:
            make_history(lab, score, args.scale, args.clients, args.seconds)
        score.add("the store", lab.status()["store"]["stored_bytes"] // MB, "MB")
        for way in args.ways:
            run_on_moment(lab, score, way, args.clients, args.seconds, args.every)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
