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


def test_a_position_that_only_a_lost_catalogue_has_is_damage(make_lab, bucket_of):
    lab = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    lab.create_group("g")
    client = lab.protect("g/v", size=MiB).client("g/v")
    lab.wait("g", "shipped")
    client.pwrite(b"newest", 0)
    moment = lab.json("restore", "g@latest", "--to", lab.fresh_path("x"))
    lab.wait("g", "shipped")
    lab.kill(*lab.names("node"))

    def code_of(point):
        code = lab.try_restore(f"g@{point}", to := lab.fresh_path("x"), from_store=True).returncode
        assert code == 6 or (code == 0 and (to / "v.img").read_bytes().startswith(b"newest"))
        return code

    objects = [one for one in bucket_of(lab).objects.filter(Prefix="catalogues/") if "roster" not in one.key]
    # The write may have been shipped before that time, in a catalogue of its own.
    while 0 in (codes := (code_of(moment["time"]), code_of(f"position:{moment['position']}"))):
        objects.pop().delete()
    assert codes == (6, 6)
