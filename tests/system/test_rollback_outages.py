"""A rollback that an outage prevents says which one, and one that it holds up keeps its history."""

import os

from lab.harness.api import Api
from lab.harness.programs import MiB, wait_until


def test_a_rollback_without_etcd_blames_etcd(lab):
    lab.create_group("g")
    lab.protect("g/v")
    point = lab.bookmark("g", "b")
    lab.kill(*lab.names("etcd"))
    said = lab.varve("rollback", point, expect=3, timeout=300).stderr
    assert "needs etcd" in said and "--no-undo-check" not in said


def test_a_group_is_not_deleted_while_it_is_half_rolled_back(make_lab):
    lab = make_lab(set="node.upload_cache=0", store_latency="2ms-10ms")
    lab.create_group("g")
    lab.primary("g/v").write_bytes(content := os.urandom(8 * MiB))
    host = lab.protect("g/v")
    point = lab.bookmark("g", "b")
    client = host.client("g/v")
    client.zero(len(content), 0)
    client.shutdown()
    lab.wait("g", "shipped")
    lab.set_store(bandwidth="200KB/s")
    api = Api(lab)
    planned_before = api("DELETE", "groups/g", expect=428)["confirm"]
    lab.start_varve("rollback", point)
    wait_until(lambda: lab.group("g")["state"] == "rolling-back", "it to begin")
    assert "half rolled back" in lab.varve("group", "delete", "g", "--yes", expect=1).stderr
    for path in ("groups/g", f"groups/g?confirm={planned_before}"):
        assert "half rolled back" in api("DELETE", path, expect=409)["error"]
    lab.set_store(bandwidth="400MB/s")
    lab.wait("g", "protected")
    assert lab.primary("g/v").read_bytes() == content
