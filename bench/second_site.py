"""PostgreSQL on two hosts loses its site, goes on from a standby at a second, and comes back.

    /usr/bin/python3 -m bench.second_site [--scale 20] [--seconds 60]

The second site's cluster is running and empty. Every numbered transaction that had been shipped must survive
the failover, with none missing before the last, and all must survive the way back. It needs root, and 150 MB
of disk for each unit of --scale.
"""

import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from bench.cold_database import ROWS, SUMS, VOLUMES
from bench.common import MB, Scorecard, parser_for, scratch_lab
from bench.counting_relay import CountingRelay
from bench.restore_many import PATIENCE
from bench.standby import catch_up
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.postgres import Postgres, postgres
from lab.harness.programs import KiB, MiB


@contextmanager
def database_on(hosts: list[NbdServer], create: bool = False) -> Iterator[Postgres]:
    data, wal = (host.uris()[0] for host in hosts)
    with postgres(data, wal, create, wal_segment_mib=16) as database:
        yield database


def work(database: Postgres, seconds: int) -> None:
    with database.start_tool("pgbench", "--no-vacuum", "--client=4", f"--time={seconds}") as bench:
        while bench.running():
            database.sql("insert into numbered select count(*) + 1 from numbered")


def count_checked(database: Postgres) -> int:
    if len({database.sql(f"select sum({column}") or "0" for column in SUMS}) != 1:
        raise AssertionError("the sums differ")
    count, last = database.sql("select count(*), coalesce(max(n), 0) from numbered").split("|")
    if count != last:
        raise AssertionError("a transaction is missing before the last")
    return int(count)


def protect_from(lab: Lab, standby: Any) -> list[NbdServer]:
    """One host for each of the disks that a standby has reported."""
    (group,) = standby["groups"]
    for volume in group["volumes"]:
        lab.primary(f"pg/{volume['name']}").symlink_to(volume["path"])
    point = f"pg@position:{group['position']}"
    with ThreadPoolExecutor() as pool:
        return list(pool.map(lambda name: lab.protect(f"pg/{name}", holds=point, wait=False), VOLUMES))


def differing_bytes(one: Path, other: Path) -> int:
    with one.open("rb") as first, other.open("rb") as second:
        return sum(
            len(page) for page in iter(lambda: first.read(4 * KiB), b"") if page != second.read(4 * KiB)
        )


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--scale", type=int, default=20, help="pgbench's: 15 MB each (20)")
    parser.add_argument("--seconds", type=int, default=60, help="of pgbench at the first site (60)")
    parser.add_argument("--unshipped", type=int, default=2, help="more seconds, which are lost (2)")
    args = parser.parse_args()
    score = Scorecard()
    with ExitStack() as stack:

        def site(**options: object) -> Lab:
            return stack.enter_context(
                scratch_lab(args.scratch, (), nodes=2, journal_size="256MiB", **options)
            )

        first = site()
        relay = stack.enter_context(CountingRelay(first))
        first.create_group("pg")
        sizes = {"data": (256 + 24 * args.scale) * MiB, "wal": 1024 * MiB}
        hosts = [first.protect(f"pg/{name}", size=sizes[name]) for name in VOLUMES]
        there, home = first.dir / "standby", first.dir / "primary"
        standby = first.start_varve("standby", "pg", "--to", there, "--from-store", relay.kit)
        second = site(kit=first.kit)
        with database_on(hosts, create=True) as database:
            database.tool("pgbench", "--initialize", "--init-steps=dt")
            database.sql(ROWS.format(scale=args.scale) + "; create table numbered (n int)")
            database.tool("pgbench", "--initialize", "--init-steps=vp")
            database.sql("checkpoint")
            score.add("the database", int(database.sql("select pg_database_size('postgres')")) // MB, "MB")
            first.wait("pg", "shipped", PATIENCE)
            catch_up(first, there)
            downloaded, uploaded = relay.downloaded, first.status()["store"]["uploaded_bytes"]
            work(database, args.seconds)
            shipped = count_checked(database)
            if not args.unshipped:
                database.sql("checkpoint")
            first.wait("pg", "shipped", PATIENCE)
            catch_up(first, there)
            uploaded = first.status()["store"]["uploaded_bytes"] - uploaded
            score.add("pgbench: uploaded", uploaded / MB, "MB")
            score.add(
                "  the standby downloads", (relay.downloaded - downloaded) / uploaded, "times", most=1.3
            )
            first.set_store(errors=1)
            if args.unshipped:
                work(database, args.unshipped)
        for host in hosts:
            host.kill()
        first.kill(*first.names("node"), *first.names("etcd"))
        first.set_store(errors=0.01)

        lost = time.monotonic()
        second.varve("adopt", "--yes")
        score.add("failover: the bucket is adopted after", time.monotonic() - lost, "s")
        hosts = protect_from(second, first.json("standby", "pg", "--to", there, "--release"))
        with database_on(hosts) as database:
            database.sql("insert into numbered select count(*) + 1 from numbered")
            score.add("  PostgreSQL has committed after", time.monotonic() - lost, "s")
            second.wait("pg", "protected", PATIENCE)
            score.add("  and is protected after", time.monotonic() - lost, "s", most=60)
            if int(database.sql("select count(*) from numbered")) <= shipped:
                raise AssertionError("the failover has lost shipped transactions")
            standby.stop()

            database.sql(f"update pgbench_accounts set filler = md5(filler) where aid <= {300 * args.scale}")
            database.sql("checkpoint")
            second.wait("pg", "shipped", PATIENCE)
            downloaded = relay.downloaded
            whole = first.json("restore", "pg@latest", "--to", first.dir / "all", "--from-store", relay.kit)
            everything, downloaded = relay.downloaded - downloaded, relay.downloaded
            score.add("a full restore downloads", everything / MB, "MB")
            changed = sum(
                differing_bytes(home / f"pg/{name}.img", there / f"pg/{name}.img") for name in VOLUMES
            )
            back = ("standby", "pg", "--once", "--to", home, "--from-store", relay.kit)
            moved = first.json(*back, timeout=PATIENCE)["groups"][0]["moved_bytes"]
            score.add("failing back: of the data, there differs", 100 * changed / whole["bytes"], "%")
            score.add("  and is written", 100 * moved / whole["bytes"], "%")
            score.add(
                "  of a restore's download, it takes",
                100 * (relay.downloaded - downloaded) / everything,
                "%",
                most=round(300 * changed / whole["bytes"], 1),
            )
            downloaded = relay.downloaded
            first.varve(*back, timeout=PATIENCE)
            score.add(
                "  and verifying the disks takes", 100 * (relay.downloaded - downloaded) / everything, "%"
            )
            third = site(kit=first.kit)
            work(database, 2)
            count = count_checked(database)
            stopped = time.monotonic()
        for host in hosts:
            host.stop()
        second.wait("pg", "shipped", PATIENCE)
        second.kill(*second.names("node"), *second.names("etcd"))
        caught_up = first.json(*back, "--verify-within", "7d")
        third.varve("adopt", "--yes", "--fence")
        with database_on(protect_from(third, caught_up)) as database:
            score.add("  PostgreSQL is stopped for", time.monotonic() - stopped, "s", most=30)
            if count_checked(database) != count:
                raise AssertionError("the way back has lost transactions")
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
