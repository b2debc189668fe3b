"""Each benchmark still works. A run this small means nothing, so a missed speed is no failure here."""

import os
import random
import re
import struct
import sys
from pathlib import Path

import pytest

from bench.common import WRONG, Scorecard
from bench.streams.writes import MAGIC
from lab.harness.mounts import CAN_MOUNT
from lab.harness.postgres import PROGRAMS
from lab.harness.programs import BIN, VARVE, MiB, run, run_family

ROOT = Path(__file__).parents[2]
API = ROOT / "docs/api.md"

SHORT_RUNS = [
    "aged --sizes 16 32 --only restore",
    "attention --groups 22",
    "bases --size 4 --seconds 1",
    "bill --groups 3 --rate 1 --warm-up 0 --seconds 5 --journal-size 64MiB",
    "burst {captures} --streams rows --parts 2 --journal-size 256MiB --calm 1",
    "burst {captures} --streams rows --first-copy --warm --journal-size 256MiB --calm 1",
    "burst {captures} --streams rows --parts 4 --nodes 3 --rate 1 --journal-size 256MiB --calm 1",
    "caches {captures} rows --events nothing failover --pause 0 --disk-cache 64MiB --journal 1GiB",
    "cold_database --scale 1 --seconds 2 --every 1 --clients 2",
    "new_disks --scale 1 --size 1 --seconds 2",
    "collection idle --groups 8 --seconds 1",
    "collection scale --writes 1000",
    "estate here --schedule 2s:1MB/s --hosts 2 --nodes 3 --journal-size 64MiB",
    "failover --each 1 --calm 1 --rate 1MB/s",
    "features --sizes small --runs 1 --store-latency 2ms-10ms",
    "first_read --writes 2000 --moments 1",
    "floor --jobs commit8k-log steady burst --subjects floor --one-disk --shared-cores --rounds 1 "
    "--warm-up 0 --journal-size 64MiB --volume-size 8 --steady-seconds 1 --rate 2 --nodes 3 --groups 2 "
    "--hosts 2 --seconds 0.5 --burst-rate 2",
    "grey processor --nodes 3 --groups 4 --hosts 2 --rate 0.5MB/s --calm 1 --seconds 2",
    "lag --rounds 1",
    "large_estate --nodes 3 --groups 5 --volumes 2 --rate 0.2MB/s --seconds 1",
    "long_lists changes --millions 0.04 0.08",
    "losses --lose node all --nodes 3 --groups 4 --hosts 2 --rate 0.2MB/s --calm 1",
    "many_volumes --volumes 4 --written 0 2 --kills 1",
    "moves --moves 1 --rate 1MB/s",
    "neighbours --seconds 1 --journal-size 256MiB",
    "night ample --uplink 0.5 --burst 10 --moments 2 --out {folder}/night.json",
    "overhead --bytes 2MB",
    "peers --subjects varve nbdkit --jobs read8k --rounds 1 --seconds 0.5 --megabytes 8",
    "rechecks --volumes 2 --size 1 --rate 0.2MB/s --unaligned",
    "replacing --volumes 4 --rate 1MB/s --rounds 1",
    "restarts --faults 2 --hosts 2",
    "restore fresh --size 16",
    "restore_many --groups 5 --size 20",
    "second_site --scale 1 --seconds 1",
    "soak --minutes 0.1 --rate 1MB/s",
    "standby --groups 3 --size 2 --rate 1 --seconds 2",
    "steady even --minutes 4 --round 5 --rate 0.5",
    "storm --nodes 3 --groups 4 --hosts 2 --rate 0.2MB/s --calm 1 --shortage 2",
    "streams {captures} rows --set node.disk_cache=64MiB",
    "streams.alarm {captures} rows",
    "streams.patch README.md --size 1 --groups 2 --nodes 3",
    "sustained --rate 2 --seconds 2 --groups 2 --hosts 2 --volume-size 8 --journal-size 64MiB",
    "upkeep even --minutes 12 --round 1 --rate 0.5 --upkeep-node",
]


@pytest.fixture
def captures(tmp_path):
    """The stream `rows`, as bench/streams/capture.sh leaves one: text, and later versions of its pages."""
    rng, size, page, sector = random.Random(1), 16 * MiB, 8192, 512
    base = b"".join(b"row %12d of %11d\n" % (row, rng.randrange(1000)) for row in range(size // 32))
    (tmp_path / "rows.base").write_bytes(base)
    with (tmp_path / "rows.log").open("wb") as log:
        log.write(struct.pack("<QQQI", MAGIC, 1, 500, sector).ljust(sector, b"\0"))
        for offset in rng.sample(range(0, size, page), 500):
            log.write(struct.pack("<3Q", offset // sector, page // sector, 0).ljust(sector, b"\0"))
            log.write(b"new" + base[offset + 3 : offset + page])
    return tmp_path


def test_each_benchmark_has_a_short_run():
    programs = {
        ".".join(path.relative_to(ROOT / "bench").with_suffix("").parts).removesuffix(".__main__")
        for path in ROOT.glob("bench/**/*.py")
        if "parser_for(__doc__)" in path.read_text()
    }
    assert programs == {command.split()[0] for command in SHORT_RUNS}


def commands_under(*family):
    listed = run(VARVE, *family, "--help").stdout.partition("\nCommands")[2].partition("\nExamples")[0]
    for name in re.findall(r"^  ([a-z-]+)  ", listed, re.MULTILINE):
        yield from list(commands_under(*family, name)) or [" ".join((*family, name))]


def test_each_command_and_route_has_a_figure_or_a_reason_why_not():
    page = (ROOT / "docs/performance/features.md").read_text()
    rows = re.findall(
        r"^\| `([A-Z]+) (?:/api/v1/)?([\w/]+).*`.*\| (?:viewer|operator|admin) ", API.read_text(), re.M
    )
    routes = [" ".join(row) for row in rows]
    assert "GET hosts" in routes and "etcd list" in (commands := list(commands_under()))
    assert [name for name in (*commands, *routes) if f"`{name}" not in page] == []


@pytest.mark.parametrize("errors", [0, 1])
def test_a_scorecard_tells_wrong_data_from_a_missed_speed(errors, capsys):
    score = Scorecard()
    score.add("wait", 2, most=1)
    score.add_errors("wrong restores", errors)
    assert (WRONG in capsys.readouterr().out) == bool(errors)


def test_a_sync_on_a_disk_of_its_own_takes_its_time():
    timing = "import os, time; began = time.monotonic(); os.fdatasync(0); print(time.monotonic() - began)"
    slowed = {"LD_PRELOAD": str(BIN / "own-disks.so"), "OWN_DISKS_SYNC_US": "200000"}
    assert float(run(sys.executable, "-c", timing, env=slowed).stdout) >= 0.2


def test_the_reducer_alone(captures):
    assert "rows" in run(BIN / "reducer-bench", captures, "rows").stdout


def test_the_collector_alone():
    shape = ("--nodes=2", "--writers=1", "--packs-in-hour=4", "--pieces-in-pack=4")
    assert "requests" in run(BIN / "collector-bench", *shape, timeout=800).stdout


def test_aging_in_the_simulated_world():
    assert "retained" in run(BIN / "aging-bench", "--rate=1", "--minutes=1", timeout=800).stdout


@pytest.mark.long
@pytest.mark.parametrize("command", SHORT_RUNS, ids=lambda command: command.split()[0])
def test_a_short_run_reaches_its_end(command, folder, captures):
    module, *arguments = (word.format(folder=folder, captures=captures) for word in command.split())
    if module == "restarts" and not (os.geteuid() == 0 and os.path.exists("/dev/loop-control")):
        pytest.skip("needs root and loop devices")
    if module in ("cold_database", "new_disks", "second_site") and not (CAN_MOUNT and PROGRAMS):
        pytest.skip("needs root, FUSE and PostgreSQL")
    arguments += ["--scratch", folder]
    result = run_family(
        sys.executable, "-m", f"bench.{module}", *arguments, cwd=ROOT, expect=None, timeout=800
    )
    assert "Traceback" not in result.stderr, result.stderr
    assert result.returncode == 0 or (result.returncode == 1 and "MISSED" in result.stdout), result.stderr
    assert re.search(r"\d", result.stdout)
    assert WRONG not in result.stdout, result.stdout + result.stderr
