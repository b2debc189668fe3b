"""A volume shrinks only while a point has what is cut off."""

import os

import pytest

from lab.harness.mounts import CAN_MOUNT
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


@pytest.mark.skipif(not CAN_MOUNT, reason="a namespace needs root")
def test_not_while_the_store_cannot_give_back_what_is_cut_off(lab, bucket_of):
    lab.set_store(errors=0, list_delay="0s")
    lab.create_group("g")
    host = lab.protect("g/v")
    # Beside a process that it cannot look into, a splitter compares first, which stores the bytes again.
    host.stop()
    host.command[:0] = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    host.start()
    client, data = host.client("g/v"), os.urandom(MiB)
    client.pwrite(data, 15 * MiB)
    client.shutdown()
    lab.wait("g", "shipped")
    lab.forget_shipped_writes("g")
    bucket_of(lab).objects.filter(Prefix="packs/").delete()
    lab.wait("g", "protected")
    shrink = ("volume", "resize", "g/v", "4MiB", "--yes")
    assert "verify g --repair" in lab.varve(*shrink, expect=6).stderr
    assert lab.primary("g/v").read_bytes()[15 * MiB :] == data

    lab.varve("verify", "g", "--repair", expect=None)
    lab.wait("g", "protected")
    before = lab.bookmark("g", "before")
    lab.varve(*shrink)
    assert (lab.restore(before) / "v.img").read_bytes()[15 * MiB :] == data
