"""A short run of scripts/check-promises: each kind of fault once."""

import sys
from pathlib import Path

import pytest

from lab.harness.points import Point
from lab.harness.programs import run
from lab.promises.editor import PAGE, digest_of, wrong_state
from lab.promises.events import Edit
from lab.promises.faults import KINDS

SHARES = 3


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("share", range(SHARES))
def test_every_promise_holds_under_faults(share):
    """Writes must go on while a single fault lasts. How soon is for a run on a quiet machine to judge."""
    kinds = [f"--only={kind.name}" for kind in KINDS[share::SHARES]]
    options = (f"--seed={share}", "--rate=2MB/s", "--journal-size=512MiB", "--slack=inf", "--calm=0")
    result = run(
        sys.executable,
        "-m",
        "lab.promises",
        "run",
        *options,
        *kinds,
        *(["--no-aftermath"] if share else []),
        cwd=Path(__file__).parents[2],
        timeout=1700,
    )
    assert "Every promise held" in result.stdout


def test_the_editors_judge_takes_only_a_state_of_the_moment(tmp_path):
    one, two, nothing = b"1" * PAGE, b"2" * PAGE, bytes(PAGE)
    states = [nothing + nothing, one + nothing, one + two]
    edits = [Edit(10 * index, 10 * index + 5, digest_of(state)) for index, state in enumerate(states)]

    def times_of(state):
        (image := tmp_path / "a.img").write_bytes(state)
        return [at for at in (7, 12, 17, 22, 27) if not wrong_state(Point.at("g", at), image, edits, 0)]

    assert [times_of(state) for state in states] == [[7, 12], [12, 17, 22], [22, 27]]
    assert times_of(nothing + two) == times_of(two + one) == []
