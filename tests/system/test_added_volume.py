"""While an added volume is first copied, the group's other volumes can be restored by name."""

import os

from lab.harness.programs import MiB, wait_until


def test_latest_is_refused_for_the_group_and_exact_for_the_other_volumes(lab, folder):
    lab.create_group("g")
    client = lab.protect("g/old", size=MiB).client("g/old")
    lab.primary("g/added").write_bytes(os.urandom(32 * MiB))
    slowly = ("--copy-rate", "10KB/s", "--state", folder / "state", "--listen", f"unix:{folder}/s")
    lab.start_varve("--config", lab.host_config, "protect", *slowly, f"g/added={lab.primary('g/added')}")
    wait_until(lambda: len(lab.json("volume", "list", "g")) == 2, "the added volume")
    client.pwrite(saved := os.urandom(MiB), 0)

    refusal = lab.try_restore("g@latest", folder / "all", expect=5).stderr
    assert "--volume old" in refusal and "The nearest point is" in refusal and not (folder / "all").exists()
    assert lab.json("restore", "g@latest", "--volume", "old", "--to", folder / "old")["warnings"] == []
    assert (folder / "old/old.img").read_bytes() == saved
    (target := folder / "target").touch()
    lab.varve("restore", "g@latest", "--onto", f"old={target}", "--yes")
    assert target.read_bytes() == saved
