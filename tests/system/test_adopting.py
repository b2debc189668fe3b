"""What a new cluster takes over with a bucket, and from whom."""

import pytest

from lab.harness.programs import MiB, wait_until

FAST_STORE = {"store_latency": "1ms-5ms", "store_errors": 0, "store_list_delay": "0s"}


def lose_site(lab):
    lab.kill(*lab.names("node"), *lab.names("etcd"))


def test_a_live_clusters_bucket_is_adopted_only_with_fence(make_lab, bucket_of):
    live = make_lab(**FAST_STORE)
    live.create_group("g")
    host = live.protect("g/v", size=MiB)
    live.wait("g", "shipped")
    trial = make_lab(kit=live.kit)
    refusal = trial.varve("adopt", "--yes", expect=1).stderr
    assert "is alive" in refusal and "--fence" in refusal
    # A second node's answer can arrive after the adopter has tidied up. It answers no later question.
    assert {each.key for each in bucket_of(live).objects.filter(Prefix="roll-call/")} <= {"roll-call/answer"}
    host.client("g/v").pwrite(b"after the rehearsal", 0)
    live.wait("g", "shipped")
    assert (live.restore("g@latest", from_store=True) / "v.img").read_bytes().startswith(b"after the")

    assert trial.json("adopt", "--yes", "--fence")["adopted"]
    host.client("g/v").pwrite(b"after the adoption", 0)
    assert live.varve("wait", "g", "--shipped", "--timeout", "40s", expect=None).returncode != 0


@pytest.mark.parametrize("store_is_down", [False, True])
def test_a_deleted_group_stays_deleted_after_an_adoption(make_lab, store_is_down):
    old = make_lab(**FAST_STORE)
    for group in ("kept", "gone"):
        old.create_group(group)
        host = old.protect(f"{group}/v", size=MiB)
        old.wait(group, "shipped")
        host.stop()
    if store_is_down:
        old.set_store(errors=1)
        assert "varve gc" in old.varve("group", "delete", "gone", "--yes", expect=3).stderr
        old.set_store(errors=0)
        old.varve("gc")
    else:
        old.varve("group", "delete", "gone", "--yes")
    lose_site(old)

    new = make_lab(kit=old.kit)
    assert [group["name"] for group in new.json("adopt", "--yes")["groups"]] == ["kept"]
    new.varve("group", "show", "gone", expect=1)
    status = new.varve("status", "--json", expect=None).stdout
    assert '"kept"' in status and '"gone"' not in status
    for source in ((), ("--from-store", old.kit)):
        new.varve("restore", "--all", "--at", "latest", "--to", to := new.fresh_path("all"), *source)
        assert [path.name for path in to.iterdir()] == ["kept"]


def test_a_cluster_stores_no_mark_of_etcd_in_a_bucket_until_it_has_adopted_it(make_lab, bucket_of):
    old = make_lab(**FAST_STORE)
    old.create_group("g")
    old.protect("g/v", size=MiB)
    old.wait("g", "shipped")
    lose_site(old)
    new = make_lab(kit=old.kit)
    cluster = new.etcd_status("etcd1")["header"]["cluster_id"]

    def marks():
        return [each for each in bucket_of(old).objects.filter(Prefix="etcd-marks/") if cluster in each.key]

    new.kill("etcd3")
    new.varve("token")
    wait_until(lambda: new.json("status")["silent_etcd_members"], "the member to be missed")
    new.varve("token")
    assert not marks()
    new.varve("adopt", "--yes")
    wait_until(marks, "a mark")
