"""A host can be given up after its volume was retired, or the bucket was adopted."""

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
        alone = ("--to", lab.fresh_path("alone"), "--from-store", lab.kit, "--give-up", name)
        wait_until(
            lambda: not lab.varve("restore", moment, *alone, expect=None).returncode, "shipping", 180, 1
        )
        lab.kill(*lab.names("node"))
        lab = make_lab(kit=lab.kit)
        lab.varve("adopt", "--yes")

    assert f"varve give-up {name}" in lab.try_restore(moment, lab.fresh_path("refused"), expect=4).stderr
    lab.varve("give-up", name, "--yes")
    assert lab.json("restore", moment, "--to", lab.dir / "out")["unproven"]
    assert (lab.dir / "out/db.img").read_bytes().startswith(b"wanted")
