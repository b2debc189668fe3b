"""A position of the log is a point."""

import os
import re

from lab.harness.programs import MiB


def test_a_position_gives_the_same_bytes_from_the_journals_and_from_the_store(lab):
    lab.create_group("g")
    client = lab.protect("g/v", size=MiB).client("g/v")
    lab.wait("g", "protected")
    images = {}
    for round_ in range(3):
        if round_ > 0:  # The first point's last change is of the first copy.
            client.pwrite(os.urandom(4096), 0)
        position = lab.json("restore", "g@latest", "--to", lab.fresh_path("x"))["position"]
        images[position] = lab.primary("g/v").read_bytes()
    assert len(images) == 3
    for from_store in (False, True):
        for position, image in images.items():
            assert (lab.restore(f"g@position:{position}", from_store) / "v.img").read_bytes() == image
        lab.wait("g", "shipped")

    future = lab.try_restore("g@2200-01-01T00:00:00Z", lab.fresh_path("x"), expect=5).stderr
    assert re.findall(r"position:(\d+)", future) == [str(max(images))]
    assert (
        "the log ends at" in lab.try_restore(f"g@position:{2**64 - 1}", lab.fresh_path("x"), expect=5).stderr
    )
    assert "first copy" in lab.try_restore("g@position:0", lab.fresh_path("x"), expect=5).stderr
    for bad in ("", "-1", "+1", "1x", " 1", str(2**64)):
        lab.try_restore(f"g@position:{bad}", lab.fresh_path("x"), expect=2)
