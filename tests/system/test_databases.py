"""Real databases recover at any moment, with just the transactions that had committed.

Each tries VARVE_TEST_MOMENTS random moments: 3 unless it is set.
"""

import os
import random
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from lab.harness.mounts import CAN_MOUNT, mounted
from lab.harness.points import Point, parse_time
from lab.harness.postgres import PROGRAMS, postgres
from lab.harness.programs import MiB, wait_until

MOMENTS = int(os.environ.get("VARVE_TEST_MOMENTS", 3))

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="mounting needs root and FUSE")


def commit_for(seconds, commit):
    """Calls commit(1), commit(2) and so on. Returns when each began and ended."""
    times, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        began = time.time_ns()
        commit(len(times) + 1)
        times.append((began, time.time_ns()))
    return times


def check_moments(lab, group, times, recover):
    """`recover` gives the count and the highest of the numbers that a served moment holds."""
    lab.wait(group, "shipped")

    def check(index):
        moment = random.Random(index).randrange(times[0][1], times[-1][1])
        way = ("--from-store", lab.kit) if index % 2 else ()
        with lab.serve(Point.at(group, moment), "--writable", *way) as server:
            count, highest = recover(server)
            assert server.stop() == 0
        assert count == highest
        assert sum(ended < moment for _, ended in times) <= count <= sum(began < moment for began, _ in times)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(check, range(MOMENTS)))


def protect_postgres(lab, group):
    lab.create_group(group)
    return [lab.protect(f"{group}/{name}", size=256 * MiB).uri(f"{group}/{name}") for name in ("data", "wal")]


@pytest.mark.skipif(not PROGRAMS, reason="PostgreSQL is not installed")
def test_postgresql_recovers_at_random_moments_under_pgbench(shared_lab):
    lab = shared_lab
    with postgres(*protect_postgres(lab, "pg"), create=True) as database:
        database.tool("pgbench", "--initialize")
        database.sql("create extension amcheck; create table ledger (number int primary key)")
        with database.start_tool("pgbench", "--client=4", "--time=600") as pgbench, database.session() as ask:

            def commit(number):
                assert ask(f"insert into ledger values ({number}) returning number") == str(number)

            times = commit_for(2 + MOMENTS, commit)
            assert pgbench.running()

    def recover(server):
        with postgres(server.uri("pg/data"), server.uri("pg/wal")) as copy:
            copy.tool("pg_amcheck", "--heapallindexed", "--parent-check", "--jobs=4")
            sums = (
                "abalance) from pgbench_accounts",
                "bbalance) from pgbench_branches",
                "delta) from pgbench_history",
            )
            assert len({copy.sql(f"select sum({column}") or "0" for column in sums}) == 1
            return map(int, copy.sql("select count(*), max(number) from ledger").split("|"))

    check_moments(lab, "pg", times, recover)


@pytest.mark.skipif(not PROGRAMS, reason="PostgreSQL is not installed")
def test_bisect_finds_a_dropped_table_and_rollback_brings_it_back(lab):
    uris = protect_postgres(lab, "shop")
    with postgres(*uris, create=True) as database, database.session() as ask:
        database.sql("create table orders (number int); create table noise (number int)")
        lab.bookmark("shop", "opened")
        for number in range(20):
            ask(f"insert into orders values ({number}) returning number")
        began = time.time_ns()
        database.sql("drop table orders")
        ended = time.time_ns()
        for number in range(10):
            ask(f"insert into noise values ({number}) returning number")
        lab.bookmark("shop", "noticed")

    check = (sys.executable, "-m", "lab.harness.postgres", "orders")
    repository = Path(__file__).parents[2]
    found = lab.json("bisect", "shop", "--good", "opened", "--bad", "noticed", "--", *check, cwd=repository)
    assert began < parse_time(found["first_bad"]) < ended

    point = f"shop@{found['last_good']}"
    wait_until(lambda: lab.varve("rollback", point, expect=None).returncode == 0, "the clients to be gone")
    with postgres(*uris) as database:
        assert database.sql("select count(*) from orders") == "20"


def test_sqlite_on_xfs_recovers_at_random_moments(shared_lab, folder):
    lab = shared_lab
    lab.create_group("lite")
    with mounted(lab.protect("lite/v", size=320 * MiB).uri("lite/v"), folder, "xfs", "nouuid") as files:
        with closing(sqlite3.connect(files / "db", isolation_level=None)) as database:
            database.execute("pragma synchronous = extra")
            database.execute("create table ledger (number integer primary key, note text unique)")
            insert = "insert into ledger values (?, hex(randomblob(700)))"
            times = commit_for(2 + MOMENTS / 2, lambda number: database.execute(insert, (number,)))

    def recover(server):
        with mounted(server.uri("lite/v"), lab.fresh_path("copy"), options="nouuid") as files:
            with closing(sqlite3.connect(files / "db")) as copy:
                assert copy.execute("pragma integrity_check").fetchall() == [("ok",)]
                return copy.execute("select count(*), max(number) from ledger").fetchone()

    check_moments(lab, "lite", times, recover)
