"""pgbench on two exports, one for PostgreSQL's data and one for its WAL, through nbdfuse."""

import statistics

from bench.cold_database import SUMS
from bench.peers.fio import Outcome
from lab.harness.postgres import postgres

CLIENTS = {"pgbench": 1, "pgbench-eight": 8}
VOLUMES = 2
SCALE = 10
WAL_SEGMENT_MIB = 16


def run_pgbench(uris: list[str], clients: int, seconds: float) -> Outcome:
    """Its bytes are those of the WAL. The accounts must balance afterwards."""
    data, wal = uris
    whole_seconds = max(1, round(seconds))
    with postgres(data, wal, create=True, wal_segment_mib=WAL_SEGMENT_MIB) as database:
        database.tool("pgbench", "--initialize", f"--scale={SCALE}")
        database.sql("checkpoint")
        start = database.sql("select pg_current_wal_lsn()")
        logging = ("--log", f"--log-prefix={database.folder}/transactions")
        database.tool("pgbench", "--no-vacuum", f"--client={clients}", f"--time={whole_seconds}", *logging)
        written = int(database.sql(f"select pg_current_wal_lsn() - '{start}'"))
        if len({database.sql(f"select sum({column}") for column in SUMS}) != 1:
            raise AssertionError("the sums differ")
        (log,) = database.folder.glob("transactions.*")
        waits = [int(line.split()[2]) for line in log.read_text().splitlines()]
    percentiles = statistics.quantiles(waits, n=100)
    rate = len(waits) / whole_seconds
    return Outcome(written, written / whole_seconds / 1e6, percentiles[49], percentiles[98], rate)
