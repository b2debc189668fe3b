"""A volume shrinks only while a point has what is cut off."""

import pytest

from lab.harness.programs import MiB


@pytest.mark.parametrize("policy", ["slow", "gap"])
def test_not_while_another_host_of_the_group_is_away(lab, policy):
    lab.create_group("g", on_overload=policy)
    host, other = lab.protect("g/a"), lab.protect("g/b")
    other.stop()
    client = host.client("g/a")
    client.pwrite(b"at the end", 15 * MiB)
    client.shutdown()
    shrink = ("volume", "resize", "g/a", "4MiB", "--yes")
    assert "not fully protected" in lab.varve(*shrink, expect=1).stderr
    assert lab.primary("g/a").stat().st_size == 16 * MiB

    other.start()
    lab.wait("g", "protected")
    before = lab.bookmark("g", "before")
    lab.varve(*shrink)
    assert (lab.restore(before) / "a.img").read_bytes()[15 * MiB :].startswith(b"at the end")
