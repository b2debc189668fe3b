"""A short run of scripts/check-promises: each kind of fault once."""

import sys
from pathlib import Path

import pytest

from lab.harness.points import Point
from lab.harness.programs import run_family
from lab.promises.clocks import MILLISECOND, Clocks
from lab.promises.editor import PAGE, digest_of, wrong_state
from lab.promises.events import ClockReading, Edit
from lab.promises.faults import KINDS

SHARES = 4


@pytest.mark.long(first=True)
@pytest.mark.timeout(3100)
@pytest.mark.parametrize("share", range(SHARES))
def test_every_promise_holds_under_faults(share, folder):
    """Writes must go on while a single fault lasts. How soon is for a run on a quiet machine to judge."""
    kinds = [f"--only={kind.name}" for kind in KINDS[share::SHARES]]
    options = (f"--seed={share}", "--rate=2MB/s", "--journal-size=512MiB", "--slack=inf", "--calm=0")
    result = run_family(
        sys.executable,
        "-m",
        "lab.promises",
        "run",
        *options,
        *kinds,
        f"--scratch={folder}",
        *(["--no-aftermath"] if share > 1 else []),
        cwd=Path(__file__).parents[2],
        timeout=3000,
    )
    assert "Every promise held" in result.stdout


def test_the_editors_judge_takes_only_a_state_of_the_moment(tmp_path):
    one, two, nothing = b"1" * PAGE, b"2" * PAGE, bytes(PAGE)
    states = [nothing + nothing, one + nothing, one + two]
    edits = [Edit(10 * index, 10 * index + 5, digest_of(state)) for index, state in enumerate(states)]

    def times_of(state):
        (image := tmp_path / "a.img").write_bytes(state)
        return [at for at in (7, 12, 17, 22, 27) if not wrong_state(Point.at("g", at), image, edits)]

    assert [times_of(state) for state in states] == [[7, 12], [12, 17, 22], [22, 27]]
    assert times_of(nothing + two) == times_of(two + one) == []


def clocks_ahead_by(*offsets):
    """In milliseconds. Each reading is one millisecond wide."""
    return Clocks(
        [
            ClockReading(f"machine{index}", 0, ahead * MILLISECOND, (ahead + 1) * MILLISECOND)
            for index, ahead in enumerate(offsets)
        ]
    )


def test_a_time_is_judged_by_the_clocks_that_agree():
    clocks, at = clocks_ahead_by(98, 120, 135, 3_600_000, -5000), 1000 * MILLISECOND
    here = clocks.here(Point.at("g", at))
    assert (here.earliest, here.latest) == (at - 136 * MILLISECOND, at - 98 * MILLISECOND)
    bookmark = Point("g", "mark", at, at + 5)
    assert clocks.here(bookmark) == bookmark
    assert clocks_ahead_by().here(Point.at("g", at)) == Point.at("g", at)


def test_clocks_that_disagree_excuse_nothing():
    with pytest.raises(AssertionError, match="not seen to agree"):
        clocks_ahead_by(0, 500, 1000).here(Point.at("g", 0))
