"""A host can be given up after a retirement, an adoption, or a step of the clocks."""

import json
import time

import pytest

from lab.harness.points import Point
from lab.harness.programs import MiB, wait_until


@pytest.mark.parametrize("ending", ["retire", "adopt"])
def test_the_other_hosts_writes_wait_for_that(make_lab, ending):
    lab = make_lab(store_list_delay="0s")
    lab.create_group("g", on_overload="gap")
    lost, healthy = (lab.protect(f"g/{name}", size=MiB) for name in ("app", "db"))
    name = lab.json("volume", "list", "g")[0]["host"]
    lost.kill()
    healthy.client("g/db").pwrite(b"wanted", 0)
    moment = Point.at("g", time.time_ns())
    healthy.client("g/db").pwrite(b"covers", 0)

    if ending == "retire":
        assert f"varve give-up {name}" in lab.varve("volume", "retire", "g/app", "--yes").stderr
    else:
        alone = ("--to", lab.fresh_path("alone"), "--from-store", lab.kit, "--unproven")
        wait_until(
            lambda: not lab.varve("restore", moment, *alone, expect=None).returncode, "shipping", 180, 1
        )
        lab.kill(*lab.names("node"))
        lab = make_lab(kit=lab.kit)
        lab.varve("adopt", "--yes")

    assert name in lab.try_restore(moment, lab.fresh_path("refused"), expect=4).stderr
    lab.varve("give-up", name, "--yes")
    assert "--unproven" in lab.try_restore(moment, lab.fresh_path("refused"), expect=4).stderr
    assert lab.json("restore", moment, "--to", lab.dir / "out", "--unproven")["unproven"]
    assert (lab.dir / "out/db.img").read_bytes().startswith(b"wanted")


def test_a_dead_host_shows_and_can_be_given_up_while_the_logs_time_stands_still(lab):
    step_clocks = lab.restart_nodes_with_one_clock(lead=3600)
    lab.create_group("g", on_overload="gap")
    lost, healthy = (lab.protect(f"g/{name}", size=MiB) for name in ("app", "db"))
    step_clocks(0)
    wait_until(
        lambda: "stepped" in lab.try_restore("g@-1ms", lab.fresh_path("x")).stderr, "the step", 120, 0.5
    )
    lost.kill()
    healthy.client("g/db").pwrite(b"saved", 0)

    def warnings_from_the_store():
        result = lab.varve(
            "--json", "restore", "g@latest", "--to", lab.fresh_path("x"), "--from-store", lab.kit, expect=None
        )
        return json.loads(result.stdout).get("warnings")

    wait_until(lambda: lab.group("g")["gaps"], "the silence to be listed", 120, 0.5)
    assert "last proven moment" in wait_until(warnings_from_the_store, "shipping", 180, 1)[0]
    (group,) = lab.json("give-up", lab.json("volume", "list", "g")[0]["host"], "--yes")["groups"]
    lab.try_restore(f"g@{group['newest_point']}", lab.dir / "out", unproven=True, expect=0)
    assert (lab.dir / "out/db.img").read_bytes().startswith(b"saved")
