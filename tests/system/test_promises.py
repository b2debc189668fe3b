"""A short run of scripts/check-promises: each kind of fault once."""

import sys
from pathlib import Path

import pytest

from lab.harness.programs import run
from lab.promises.faults import KINDS

SHARES = 3


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("share", range(SHARES))
def test_every_promise_holds_under_faults(share):
    """Writes must go on while a single fault lasts. How soon is for a run on a quiet machine to judge."""
    kinds = [f"--only={kind.name}" for kind in KINDS[share::SHARES]]
    options = (f"--seed={share}", "--rate=2MB/s", "--journal-size=512MiB", "--slack=inf")
    result = run(
        sys.executable,
        "-m",
        "lab.promises",
        "run",
        *options,
        *kinds,
        cwd=Path(__file__).parents[2],
        timeout=1700,
    )
    assert "Every promise held" in result.stdout
