"""The tables of a run on separate machines, from samples whose answers are known."""

import json
import subprocess
import sys
from pathlib import Path

from lab.harness.points import SECOND
from lab.harness.programs import run

ROOT = Path(__file__).parents[2]


def sample_of_this_machine():
    with subprocess.Popen(
        [sys.executable, "-m", "bench.machine_use"], cwd=ROOT, stdout=subprocess.PIPE
    ) as use:
        sample = json.loads(use.stdout.readline())
        use.kill()
    return sample


def test_each_phase_has_its_tail_and_its_shares(tmp_path):
    real = sample_of_this_machine() | {"cores": 4}
    samples = [
        real | {"time": time, "cpu": {"user": time, "idle": 3 * time}, "ran": {"busy loop": time / 2}}
        for time in range(100, 140)
    ]
    waits = dict.fromkeys(("p50_ms", "p99_ms", "network_p50_ms", "network_p99_ms", "longest_wait_ms"), 1)
    for number in range(10):
        (folder := tmp_path / f"host{number}").mkdir()
        (folder / "role").write_text("host")
        (folder / "use.jsonl").write_text("\n".join(map(json.dumps, samples)))
        load = waits | {"MB/s": 1, "bytes": 10**8, "began": 100, "saved": 110 + number}
        (folder / "hosts.json").write_text(json.dumps({"phases": [load], "shipped": 125, "restored": 130}))
    backlogs = {105: (0, 0), 120: (0, None), 122: (0, 5), 124: (0, 0)}
    statuses = [
        (
            time * SECOND,
            {"groups": [{"leader": name, "backlog_bytes": size} for name, size in zip("ab", sizes)]},
        )
        for time, sizes in backlogs.items()
    ]
    (folder / "statuses.json").write_text(json.dumps(statuses))

    tables = run(sys.executable, "-m", "bench.where_time_goes", *tmp_path.iterdir(), cwd=ROOT).stdout
    assert f"| Saving load 1 | 0.0 | 14.0 | 18.0 | 19.0 | {folder} |" in tables
    assert "| Shipping the rest | 19.0 | 20.0 | 24.0 | 24.0 | b |" in tables
    assert "| in programs, % | 25 (25) |" in tables and "| `busy loop` ran, cores | 0.50 (0.50) |" in tables
