"""What the harness does when a test runs out of time, and what CI says when one fails."""

import json
import os
import shutil
import sys
from pathlib import Path

import psutil
import pytest

from lab.harness.programs import run

ROOT = Path(__file__).parents[2]

OWNER = """
import json, os, signal, sys, time
from pathlib import Path
from lab.harness.estate import Lab

with Lab(Path(sys.argv[1]), journal_size="64MiB") as lab:
    lab.create_group("g")
    pids = [lab.protect("g/v").pid, *(process["pid"] for process in lab.processes())]
    Path(sys.argv[2]).write_text(json.dumps(pids))
    print("stuck here", flush=True)
    if sys.argv[3] == "killed":
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.kill(os.getppid(), signal.SIGALRM)  # As if the test's time were up.
    time.sleep(900)
"""

STUCK = """
import sys
from lab.harness.programs import run_family

def test_stuck(folder):
    run_family(sys.executable, "-c", {owner!r}, folder, {pids!r}, {end!r}, timeout=900)
"""


def runs(pid):
    return psutil.pid_exists(pid) and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE


@pytest.mark.parametrize("end", ["interrupted", "killed"])
def test_a_test_that_times_out_stops_its_lab_and_keeps_only_logs(folder, end):
    pids, left = folder / "pids", folder / "left"
    left.mkdir()
    (test := folder / "test_stuck.py").write_text(STUCK.format(owner=OWNER, pids=str(pids), end=end))
    env = os.environ | {"TMPDIR": str(left), "PYTHONDONTWRITEBYTECODE": "1"}
    shutil.copy(ROOT / "tests/system/conftest.py", folder)
    options = ("-p", "no:cacheprovider", "--timeout=800")
    result = run(sys.executable, "-m", "pytest", *options, test, cwd=ROOT, env=env, expect=1)
    assert "stuck here" in result.stdout.partition("E  ")[2]
    assert not any(map(runs, json.loads(pids.read_text())))
    assert {path.suffix for path in left.rglob("*") if path.is_file()} == {".log"}


STAGES = """
set -euo pipefail
. scripts/lib/stages.sh
fails() {
  echo "[gw1] [ 50%] FAILED tests/x.py::test_a "
  until grep -q "^tests: .*test_a" "$1/out"; do sleep 0.1; done
  echo "FAILED tests/x.py::test_a - why"
  return 1
}
begin_stages "$1/logs"
start tests fails "$1"
start silent sh -c "echo last words; exit 3"
start_after tests later echo went on
conclude
"""


def test_ci_names_a_failure_at_once_and_last_and_goes_on(folder):
    (script := folder / "run").write_text(STAGES)
    run("sh", "-c", f"bash {script} {folder} >{folder}/out", cwd=ROOT, expect=1)
    meanwhile, _, verdict = (folder / "out").read_text().partition("== The verdict")
    assert "== later passed" in meanwhile and "went on" in meanwhile
    assert "FAILED tests/x.py::test_a - why" in verdict and "last words" in verdict
    assert verdict.endswith("FAILED: tests silent\n")
