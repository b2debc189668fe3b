"""While the clocks agree, a change of leader costs no time. VARVE_FAILOVERS sets how many of each kind."""

import os
import time

import pytest

from lab.harness.points import Point
from lab.harness.programs import MiB, wait_until

ROUNDS = int(os.environ.get("VARVE_FAILOVERS", "4"))


@pytest.mark.parametrize("nodes", [3, 5])
def test_kills_and_moves_of_a_leader_under_writes_leave_no_refused_time(make_lab, nodes):
    lab = make_lab(nodes=nodes)
    lab.create_group("g")
    host = lab.protect("g/v", size=4 * MiB)
    lab.wait("g", "protected")
    load = lab.load(host, rate="2MB/s", patience="10m")
    inside = []
    for _ in range(ROUNDS):
        leader = lab.group("g")["journal_nodes"][0]
        inside.append(time.time_ns())
        lab.kill(leader)
        inside.append(time.time_ns())
        lab.wait("g", "protected")
        lab.start(leader)

        copies = lab.group("g")["journal_nodes"]
        target = next(node for node in lab.names("node") if node not in copies)
        began = time.time_ns()
        wait_until(
            lambda to=(target, copies[1]): lab.varve("group", "move", "g", *to, expect=None).returncode == 0,
            "the move",
        )
        inside.append((began + time.time_ns()) // 2)
    load.finish()
    lab.wait("g", "protected")
    restorable = lab.group("g")["restorable"]
    assert len(restorable) == 1, restorable
    for moment in inside[-6:]:
        lab.assert_exact(Point.at("g", moment))
