"""A rollback that an outage prevents says which one."""


def test_a_rollback_without_etcd_blames_etcd(lab):
    lab.create_group("g")
    lab.protect("g/v")
    point = lab.bookmark("g", "b")
    lab.kill(*lab.names("etcd"))
    said = lab.varve("rollback", point, expect=3, timeout=300).stderr
    assert "needs etcd" in said and "--no-undo-check" not in said
