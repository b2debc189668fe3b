"""History on MinIO with Object Lock, against someone who has the nodes' own keys."""

import os
import re
import time
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from types import SimpleNamespace

import pytest
from botocore.exceptions import ClientError

from lab.harness.points import format_time
from lab.harness.programs import MiB, wait_until

PERIOD = 45  # seconds


def versions(bucket, prefix=""):
    """Those that are not delete markers."""
    return {
        (each.key, each.id) for each in bucket.object_versions.filter(Prefix=prefix) if each.size is not None
    }


def locked_for(bucket, key):
    return bucket.Object(key).object_lock_retain_until_date - datetime.now(timezone.utc)


def locked_until(bucket, key, version):
    return bucket.Object(key).Version(version).head()["ObjectLockRetainUntilDate"]


def rob(bucket):
    """Deletes every version that can be, writes over half of the keys and hides the others."""
    listed = list(bucket.object_versions.all())
    for version in listed:
        with suppress(ClientError):
            version.delete(BypassGovernanceRetention=True)
    for number, key in enumerate(sorted({version.key for version in listed})):
        if number % 2:
            bucket.put_object(Key=key, Body=b"pay up")
        else:
            bucket.Object(key).delete()
    bucket.put_object(Key="owners/1", Body=b"pay up")
    bucket.put_object(Key="owners/2", Body=b"pay up")


def test_history_outlives_a_thief_past_the_first_lock_and_is_adopted(locking_minio, make_lab, bucket_of):
    settings = {"VARVE_STORE_LOCK": f"{PERIOD}s"}
    old = make_lab(store=locking_minio["store"], env=locking_minio["env"] | settings)
    bucket = bucket_of(old)
    old.create_group("g")
    old.create_group("brief")
    host = old.protect("g/v", "brief/v", size=8 * MiB)
    old.load(host, volumes="brief", bytes="4MB").wait()
    old.wait("brief", "shipped")
    doomed = versions(bucket, "packs/")
    locks = {version: locked_until(bucket, *version) for version in doomed}
    old.load(host, volumes="g", bytes="8MB").wait()
    first = old.bookmark("g", "first")
    old.wait("g", "shipped")
    early = versions(bucket, "packs/") - doomed
    old.varve("group", "delete", "brief", "--yes")
    old.varve("gc")
    assert doomed and early
    assert all(locks[gone] < datetime.now(timezone.utc) for gone in doomed - versions(bucket))

    time.sleep(PERIOD)
    wait_until(lambda: not doomed & versions(bucket), "the garbage to come out of lock and go")
    old.load(host, volumes="g", bytes="2MB").wait()
    last = old.bookmark("g", "last")
    old.wait("g", "shipped")
    status = old.json("status")["object_lock"]
    assert status["period_seconds"] == PERIOD and status["renewed_at"]
    as_of = format_time(time.time_ns())

    rob(bucket)
    assert early <= versions(bucket)
    assert old.try_restore(first, old.fresh_path("to"), from_store=True).returncode != 0
    for point in (first, last):
        old.assert_exact(point, from_store=True, as_of=as_of)
    old.varve("check", "--read-data", "--from-store", old.kit, "--as-of", as_of)
    assert "stays as it is" in old.varve("adopt", "--yes", "--as-of", as_of, expect=1).stderr
    host.kill()
    old.kill(*old.names("node"), *old.names("etcd"))

    new = make_lab(kit=old.kit, env=settings)
    new.records = old.records
    new.varve("adopt", "--yes", expect=1)
    assert [group["name"] for group in new.json("adopt", "--yes", "--as-of", as_of)["groups"]] == ["g"]
    new.assert_exact(first)
    (new.restore(last) / "v.img").rename(new.primary("g/v"))
    new.load(new.protect("g/v"), bytes="1MiB").wait()
    after = new.bookmark("g", "after")
    new.wait("g", "shipped")
    new.varve("gc")
    for point in (first, last, after):
        new.assert_exact(point, from_store=True)
    new.varve("check", "--read-data")


def test_what_was_stored_without_the_signing_key_is_in_no_past_whatever_its_date(locking_minio, make_lab):
    old = make_lab(store=locking_minio["store"], env=locking_minio["env"] | {"VARVE_STORE_LOCK": "1d"})
    old.create_group("g")
    host = old.protect("g/v", size=MiB)
    old.load(host, bytes="1MB").wait()
    last = old.bookmark("g", "last")
    old.wait("g", "shipped")
    image = old.primary("g/v").read_bytes()
    host.kill()
    old.kill(*old.names("node"), *old.names("etcd"))

    stolen = old.dir / "stolen.toml"
    stolen.write_text(re.sub(r"(?m)^signing_key.*$", "", old.kit.read_text()))
    forger = make_lab(kit=stolen)
    forger.varve("adopt", "--yes", "--fence")
    forger.varve("group", "delete", "g", "--yes")
    forger.varve("gc")
    forger.kill(*forger.names("node"), *forger.names("etcd"))
    as_of = format_time(time.time_ns())  # As if all that had been dated before the attack.

    assert not old.json("group", "list", "--from-store", stolen, "--as-of", as_of)
    assert (old.restore("g@latest", from_store=True, as_of=as_of) / "v.img").read_bytes() == image
    new = make_lab(kit=old.kit)
    new.records = old.records
    new.varve("adopt", "--yes", "--as-of", as_of)
    new.assert_exact(last)
    new.assert_exact(last, from_store=True, as_of=format_time(time.time_ns()))


def test_a_pack_that_is_both_unlisted_and_hidden_keeps_its_lock(locking_minio, make_lab, bucket_of):
    lab = make_lab(store=locking_minio["store"], env=locking_minio["env"] | {"VARVE_STORE_LOCK": "24s"})
    bucket = bucket_of(lab)
    lab.create_group("g")
    lab.load(lab.protect("g/v", size=MiB), bytes="1MB").wait()
    lab.wait("g", "shipped")
    pack = max(versions(bucket, "packs/"))
    bucket.put_object(Key="packs", Body=b"")
    bucket.Object(pack[0]).delete()
    assert not versions(bucket, "packs/")
    wanted = locked_until(bucket, *pack) + timedelta(seconds=10)
    wait_until(lambda: locked_until(bucket, *pack) > wanted, "its lock to be renewed", timeout=120, pause=1)


@pytest.mark.parametrize("mode", ["COMPLIANCE", "GOVERNANCE"])
def test_the_buckets_default_lock_is_followed_and_reaches_older_objects(
    locking_minio, make_lab, bucket_of, mode
):
    lab = make_lab(**locking_minio)
    bucket = bucket_of(lab)
    lab.create_group("g")
    lab.load(lab.protect("g/v"), bytes="1MB").wait()
    lab.wait("g", "shipped")
    assert lab.json("status")["object_lock"] is None

    rule = {"DefaultRetention": {"Mode": mode, "Days": 2}}
    bucket.meta.client.put_object_lock_configuration(
        Bucket=bucket.name, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule}
    )
    lab.kill("node1")
    lab.start("node1")
    status = wait_until(lambda: lab.json("status")["object_lock"], "a pass")
    assert status["period_seconds"] == 2 * 86400 and status["renewed_at"]
    for key in ["owners/0", *(each.key for each in bucket.objects.filter(Prefix="packs/"))]:
        assert timedelta(hours=47) < locked_for(bucket, key) < timedelta(hours=49)
        assert bucket.Object(key).object_lock_mode == mode
    lab.varve("gc")
    findings = lab.json("doctor", config=lab.kit)["findings"]
    assert {finding["severity"] for finding in findings if finding["subject"] == "bucket"} == {"ok"}


def test_a_mirror_renews_its_own_locks_and_frees_its_garbage(locking_minio, make_lab, bucket_of):
    period = timedelta(seconds=12)
    lab = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    lab.env |= locking_minio["env"]
    kit = lab.dir / "mirror.toml"
    mirror = ("mirror", "--from-store", lab.kit, "--to", locking_minio["store"], "--kit", kit, "--once")
    for group in ("brief", "g"):
        lab.create_group(group)
    host = lab.protect("g/v", "brief/v", size=2 * MiB)
    lab.load(host, volumes="brief", bytes="1MB").wait()
    lab.wait("brief", "shipped")
    lab.varve(*mirror, "--to-set", "store.lock=12s", "--delete-after", "1s")
    bucket = bucket_of(SimpleNamespace(kit=kit))
    doomed = versions(bucket, "packs/")
    lab.varve("group", "delete", "brief", "--yes")
    lab.load(host, volumes="g", bytes="1MB").wait()
    lab.wait("g", "shipped")
    lab.varve("gc")
    lab.varve(*mirror)
    needed = {key for key, _ in versions(bucket, "packs/") - doomed}
    assert doomed and needed

    def is_renewed_and_freed():
        lab.varve(*mirror)
        objects = map(bucket.Object, needed)
        is_renewed = all(
            one.object_lock_retain_until_date > one.last_modified + 1.5 * period for one in objects
        )
        return is_renewed and not doomed & versions(bucket)

    wait_until(is_renewed_and_freed, "the locks to be renewed, and the garbage to go", timeout=120, pause=1)
    lab.varve("check", "--read-data", "--from-store", kit)


def test_a_store_that_ignores_locks_is_not_taken_for_a_locked_one(make_lab):
    lab = make_lab(env={"VARVE_STORE_LOCK": "14d"}, store_errors=0)
    lab.create_group("g")
    lab.protect("g/v")

    def causes():
        return [entry["cause"] for entry in lab.json("status")["attention"]]

    wait_until(lambda: "locks-not-renewed" in causes(), "the alarm", timeout=120, pause=1)
    assert lab.json("status")["object_lock"]["renewed_at"] is None


def test_a_hidden_base_keeps_its_lock_though_the_ledger_is_hidden_too(locking_minio, make_lab, bucket_of):
    period = timedelta(seconds=24)
    lab = make_lab(store=locking_minio["store"], env=locking_minio["env"] | {"VARVE_STORE_LOCK": "24s"})
    bucket = bucket_of(lab)
    lab.create_group("g", keep="none")
    disk = lab.protect("g/v", size=4 * MiB).client("g/v")
    pages = bytearray(os.urandom(MiB))
    for _ in range(2):  # The second time the pages change a little, and the rest wholly.
        disk.pwrite(bytes(pages) + os.urandom(MiB), 0)
        disk.flush()
        lab.wait("g", "shipped")
        pages[::1024] = os.urandom(1024)
    lab.bookmark("g", "kept", "--pin")
    lab.varve("group", "set", "g", "--keep-all", "5s", "--yes")

    def hollowed():
        lab.varve("gc")
        return [each.key for each in bucket.objects.filter(Prefix="packs/") if "." in each.key]

    (base,) = wait_until(hollowed, "the first pack to be only a base", pause=1)
    lab.forget_shipped_writes("g")
    lab.kill(*lab.names("node"))  # So that no node can store it again.
    ((_, version),) = versions(bucket, base)
    bucket.Object(base).delete()
    bucket.objects.filter(Prefix="ledger/").delete()
    for name in lab.names("node"):
        lab.start(name)
    wanted = datetime.now(timezone.utc) + period * 1.4

    def locked_until():
        retention = bucket.meta.client.get_object_retention(Bucket=bucket.name, Key=base, VersionId=version)
        return retention["Retention"]["RetainUntilDate"]

    wait_until(lambda: locked_until() > wanted, "its lock to be renewed", timeout=120, pause=1)
    wait_until(lambda: lab.json("status")["attention"], "the damage to need attention", timeout=120, pause=1)


def test_a_lock_that_is_turned_on_node_by_node_misses_nothing_and_an_adopter_is_told(
    locking_minio, make_lab, bucket_of
):
    lab = make_lab(**locking_minio)
    bucket = bucket_of(lab)
    lab.create_group("g")
    host = lab.protect("g/v", size=4 * MiB)

    def is_alarmed(cluster):
        return "locks-not-renewed" in [entry["cause"] for entry in cluster.json("status")["attention"]]

    def restart_locking(name):
        lab.kill(name)
        lab.start(name, env=os.environ | {"VARVE_STORE_LOCK": "14d"})

    lab.wait("g", "protected")
    first, *others = sorted(lab.names("node"), key=lambda name: name in lab.group("g")["journal_nodes"])
    restart_locking(first)
    wait_until(lambda: (lab.json("status")["object_lock"] or {}).get("renewed_at"), "a pass", pause=0.5)
    lab.load(host, bytes="1MiB").wait()
    lab.wait("g", "shipped")
    wait_until(lambda: is_alarmed(lab), "the nodes without a lock to need attention", pause=1)
    for name in others:
        restart_locking(name)

    def is_all_locked():
        packs = bucket.objects.filter(Prefix="packs/")
        return all(bucket.Object(each.key).object_lock_retain_until_date for each in packs)

    wait_until(is_all_locked, "every pack to be locked", pause=1)
    wait_until(lambda: not is_alarmed(lab), "the alarm to end", pause=1)

    host.kill()
    lab.kill(*lab.names("node"), *lab.names("etcd"))
    new = make_lab(kit=lab.kit)
    new.varve("adopt", "--yes")
    wait_until(lambda: is_alarmed(new), "the adopter to notice the locks", pause=1)
