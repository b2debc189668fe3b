"""What the commands do after the nodes' clocks have stepped."""

import struct
import time

from lab.harness.programs import BIN, MiB, wait_until


def test_a_restore_of_many_groups_does_not_count_back_across_a_step(lab, folder):
    (step := folder / "step").write_bytes(bytes(8))
    nodes = lab.names("node")
    lab.kill(*nodes)
    for node in nodes:
        lab.start(
            node, env=lab.env | {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)}
        )
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    before = time.time()
    time.sleep(2)
    with step.open("r+b") as file:
        file.write(struct.pack("q", 600))
    wait_until(
        lambda: "stepped" in lab.try_restore("g@-1m", lab.fresh_path("x")).stderr, "the step", 120, 0.5
    )
    lab.wait("g", "shipped")
    ago = f"--at=-{int((time.time() - before) * 1000)}ms"
    refusal = lab.varve("restore", "--all", ago, "--to", folder / "out", "--from-store", lab.kit, expect=5)
    assert "stepped" in refusal.stdout + refusal.stderr
