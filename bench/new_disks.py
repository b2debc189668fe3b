"""How soon PostgreSQL commits on new disks with `protect --from`, and what that costs the bucket.

    /usr/bin/python3 -m bench.new_disks [--scale 20] [--size 40]

It makes a history as bench.cold_database does, on two splitters. That is first cloned. Then the site is lost
twice: the next one starts on restored disks, as from a standby, and the last on empty ones. Each time the
database's sums must agree, and it must have every transaction that was shipped. It needs root.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from bench.aged import PATIENCE
from bench.cold_database import SUMS, VOLUMES, WAL_SEGMENT_MIB, make_history, pgbench
from bench.common import MB, Scorecard, open_lab, parser_for
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.postgres import postgres

COUNT = "select count(*) from pgbench_history"


def protect(lab: Lab, group: str, fill: bool, point: str = "pg@latest") -> list[NbdServer]:
    def start(name: str) -> NbdServer:
        return lab.protect(f"{group}/{name}", holds=point, fill=fill, wait=False)

    with ThreadPoolExecutor() as pool:
        return list(pool.map(start, VOLUMES))


def clone(lab: Lab, score: Scorecard) -> None:
    lab.create_group("copy")
    lab.bookmark("pg", "cloned")
    before, start = lab.status()["store"]["stored_bytes"], time.monotonic()
    hosts = protect(lab, "copy", fill=True, point="pg@cloned")
    hosts[0].client("copy/data").pwrite(b"first", 0)
    score.add("a clone: its first write is saved after", time.monotonic() - start, "s")
    lab.wait("copy", "filled", PATIENCE)
    score.add("  it is filled and has points after", time.monotonic() - start, "s")
    lab.wait("copy", "shipped", PATIENCE)
    score.add("  the bucket has grown by", 100 * (lab.status()["store"]["stored_bytes"] / before - 1), "%")
    for host in hosts:
        host.stop()
    shutil.rmtree(lab.dir / "primary")


def fail_over(first: Lab, old: Lab, new: Lab, score: Scorecard, fill: bool, seconds: int) -> tuple[str, str]:
    """Returns how many transactions it found, and how many it has left. `first` has the store."""
    if not fill:
        new.varve("restore", "pg@latest", "--to", new.primary("pg/data").parent, "--from-store", first.kit)
    old.kill(*old.names("node"), *old.names("etcd"))
    before, start = first.status()["store"], time.monotonic()
    new.varve("adopt", "--yes")
    score.add(f"{'empty' if fill else 'restored'} disks: adopted after", time.monotonic() - start, "s")
    hosts = protect(new, "pg", fill)
    score.add("  served after", time.monotonic() - start, "s")
    with postgres(hosts[0].uris()[0], hosts[1].uris()[0], wal_segment_mib=WAL_SEGMENT_MIB) as database:
        database.sql("update pgbench_branches set filler = 'moved' where bid = 1")
        score.add("  PostgreSQL has committed after", time.monotonic() - start, "s")
        found = database.sql(COUNT)
        score.add("  pgbench", sum(pgbench(database, 8, seconds, 1)) / seconds, "a second")
        new.wait("pg", "filled", PATIENCE)
        score.add("  the disks are whole by", time.monotonic() - start, "s")
        if len({database.sql(f"select sum({column}") for column in SUMS}) != 1:
            raise AssertionError("the sums differ")
        left = database.sql(COUNT)
    new.wait("pg", "shipped", PATIENCE)
    for way in ("downloaded", "uploaded"):
        score.add(f"  {way}", (first.status()["store"][f"{way}_bytes"] - before[f"{way}_bytes"]) / MB, "MB")
    for host in hosts:
        host.kill()
    shutil.rmtree(new.dir / "primary")
    return found, left


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--scale", type=int, default=20, help="pgbench's: 15 MB each (20)")
    parser.add_argument(
        "--size", type=int, default=40, help="of the data volume, in GB, most of it holes (40)"
    )
    parser.add_argument("--seconds", type=int, default=10, help="of each pgbench (10)")
    args = parser.parse_args()
    score = Scorecard()
    with ExitStack() as labs:

        def make_site(**options: object) -> Lab:
            return labs.enter_context(
                open_lab(args.scratch, None, journal_size="512MiB", set="node.upload_cache=0", **options)
            )

        first = old = make_site()
        make_history(first, score, args.scale, 8, args.seconds, args.size * 1000 * MB)
        score.add("the bucket", first.status()["store"]["stored_bytes"] / MB, "MB")
        clone(first, score)
        shipped = None
        for fill in (False, True):
            new = make_site(kit=first.kit)
            found, left = fail_over(first, old, new, score, fill, args.seconds)
            if shipped not in (None, found):
                raise AssertionError(f"{shipped} transactions were shipped, and {found} are there")
            for node in old.names("node"):
                shutil.rmtree(old.data_dir(node))
            old, shipped = new, left
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
