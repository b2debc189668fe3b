"""What the commands do after the nodes' clocks have stepped."""

import time

from lab.harness.programs import MiB, wait_until


def test_a_restore_of_many_groups_does_not_count_back_across_a_step(lab, folder):
    step_clocks = lab.restart_nodes_with_one_clock()
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    before = time.time()
    time.sleep(2)
    step_clocks(600)
    wait_until(
        lambda: "stepped" in lab.try_restore("g@-1m", lab.fresh_path("x")).stderr, "the step", 120, 0.5
    )
    lab.wait("g", "shipped")
    ago = f"--at=-{int((time.time() - before) * 1000)}ms"
    refusal = lab.varve("restore", "--all", ago, "--to", folder / "out", "--from-store", lab.kit, expect=5)
    assert "stepped" in refusal.stdout + refusal.stderr
