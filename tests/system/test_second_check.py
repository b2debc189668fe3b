"""The second checker earns trust: it passes right answers, and reports each kind of wrong one.

No part of Varve runs here.
"""

import sys
from pathlib import Path

from lab.harness.programs import run

CHECKER = Path(__file__).parents[1] / "second_check"


def test_its_judge_catches_wrong_reads_and_images():
    run(sys.executable, "-B", CHECKER / "selftest.py")


def test_its_verdict_reports_each_planted_answer_and_keeps_each_excuse_in_bounds():
    run(sys.executable, "-B", CHECKER / "plant.py")
