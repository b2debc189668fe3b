"""Each case shows a bug of docs/known-issues.md, so it is expected to fail, and no outcome fails the run.

Those in fixed/ showed bugs that are gone. They run instead with --fixed, and must pass.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

HERE = Path(__file__).parent
LOGS = HERE.parents[1] / "build/known-issues"
KINDS = ["loss", "wrong", "access", "hangs", "truth"]  # The worst first, in case the budget runs out.
CASES = [case for kind in KINDS for case in sorted(HERE.glob(f"{kind}/*.py"))]
SECONDS_FOR_A_CASE = 600
SECONDS_TO_CLEAN_UP = 20
ROOM_FOR_A_CASE = 1 << 30  # Of disk, and of memory.
UNSHARE = "unshare --mount --propagation private --net --pid --mount-proc --kill-child".split()


def run(case, deadline):
    """Returns the last word of the case, or of the attempt to run it."""
    seconds = min(SECONDS_FOR_A_CASE, deadline - time.monotonic())
    if seconds <= 0:
        return "not run: the budget was used up"
    log = LOGS / f"{case.stem}.log"
    folder = os.path.realpath(tempfile.mkdtemp(prefix="k"))  # Short, since it holds Unix sockets.
    try:
        os.chmod(folder, 0o755)
        with log.open("w") as output:
            sandbox = subprocess.Popen(
                [*UNSHARE, sys.executable, HERE / "sandbox.py", str(seconds), case],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, "TMPDIR": folder, "PYTHONPATH": str(HERE)},
            )
        with contextlib.suppress(subprocess.TimeoutExpired):
            sandbox.wait(seconds + SECONDS_TO_CLEAN_UP)
        sandbox.kill()
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    lines = log.read_text(errors="replace").splitlines()
    for line in reversed(lines):
        if line.startswith(("the bug shows:", "the bug does not show:")):
            return line
    if sandbox.returncode in (None, 124):
        return f"no verdict after {seconds:.0f} s"
    return "could not be set up: " + "".join([line for line in lines if line != "could not be set up"][-1:])


@pytest.fixture(scope="session")
def verdicts(request):
    """Starts every selected case, as many at once as the machine has room for."""
    LOGS.mkdir(parents=True, exist_ok=True)
    room = min(shutil.disk_usage(tempfile.gettempdir()).free, psutil.virtual_memory().available)
    pool = ThreadPoolExecutor(max(1, min(request.config.getoption("jobs"), room // ROOM_FOR_A_CASE)))
    deadline = time.monotonic() + request.config.getoption("budget")
    cases = [item.callspec.params["case"] for item in request.session.items]
    yield {case: pool.submit(run, case, deadline) for case in cases}
    pool.shutdown(cancel_futures=True)


@pytest.mark.timeout(0)
@pytest.mark.xfail(strict=False)
@pytest.mark.parametrize("case", CASES, ids=lambda case: case.stem)
def test_known_issue(case, verdicts):
    verdict = verdicts[case].result()[:300]
    if verdict.startswith("the bug shows:"):
        pytest.xfail(verdict)
    if not verdict.startswith("the bug does not show:"):
        pytest.skip(f"{case.stem}: {verdict}")


@pytest.mark.timeout(0)
@pytest.mark.parametrize("case", sorted(HERE.glob("fixed/*.py")), ids=lambda case: case.stem)
def test_fixed(case, verdicts):
    assert verdicts[case].result().startswith("the bug does not show:")
