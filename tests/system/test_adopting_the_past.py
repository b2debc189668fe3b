"""`adopt --as-of` changes a bucket only if it can put all of it back, and only while it is adopting."""

import os
import signal
import time

import pytest

from lab.harness.points import format_time
from lab.harness.programs import MiB, wait_until


def a_moment():
    """With a whole second on each side, since a store's times may count no finer."""
    time.sleep(1.5)
    moment = format_time(time.time_ns())
    time.sleep(1.5)
    return moment


def shown(bucket):
    return {each.key for each in bucket.objects.all() if not each.key.startswith("doctor/")}


def write_and_pin(lab, host, name):
    lab.load(host, bytes="1MiB").wait()
    point = lab.bookmark("g", name, "--pin")
    lab.wait("g", "shipped")
    return point


def lose_site(lab, host):
    host.kill()
    lab.kill(*lab.names("node"), *lab.names("etcd"))


def test_a_bucket_that_was_put_back_is_adopted_only_if_that_is_accepted(locking_minio, make_lab, bucket_of):
    old = make_lab(store=locking_minio["store"], env=locking_minio["env"] | {"VARVE_STORE_LOCK": "1h"})
    bucket = bucket_of(old)
    old.create_group("g")
    host = old.protect("g/v")
    old.wait("g", "shipped")
    old.kill(*old.names("node"))
    earlier = {each.key: each.get()["Body"].read() for each in bucket.objects.filter(Prefix="catalogues/")}
    old.start_together(*old.names("node"))
    old.load(host, bytes="1MB").wait()
    old.wait("g", "shipped")
    host.kill()
    old.kill(*old.names("node"), *old.names("etcd"))
    for each in bucket.objects.filter(Prefix="catalogues/"):
        each.delete()
    for key, content in earlier.items():
        bucket.put_object(Key=key, Body=content)

    new = make_lab(kit=old.kit)
    assert "newest catalogue" in new.varve("adopt", "--yes", expect=6).stderr
    new.varve("adopt", "--yes", "--accept-loss", "g")
    new.varve("check", "--from-store", new.kit)


def test_a_bucket_that_keeps_no_versions_stays_as_it_is(plain_minio, make_lab, bucket_of):
    old = make_lab(**plain_minio)
    bucket = bucket_of(old)
    old.create_group("g")
    host = old.protect("g/v", size=4 * MiB)
    before = write_and_pin(old, host, "before")
    as_of = a_moment()
    after = write_and_pin(old, host, "after")
    lose_site(old, host)
    keys = shown(bucket)

    new = make_lab(kit=old.kit)
    for _ in ("never on", "suspended"):
        assert "keeps versions" in new.varve("adopt", "--yes", "--as-of", as_of, expect=2).stderr
        assert shown(bucket) == keys
        bucket.Versioning().enable()
        bucket.Versioning().suspend()
    new.varve("adopt", "--yes")
    for point in (before, after):
        old.assert_exact(point, from_store=True)


@pytest.mark.parametrize("erased", ["catalogues/", "packs/"])
def test_a_past_that_has_lost_objects_is_adopted_only_if_that_is_accepted(
    plain_minio, make_lab, bucket_of, erased
):
    old = make_lab(**plain_minio)
    bucket = bucket_of(old)
    bucket.Versioning().enable()
    old.create_group("g")
    host = old.protect("g/v", size=4 * MiB)
    write_and_pin(old, host, "first")
    earlier = shown(bucket)
    write_and_pin(old, host, "second")
    doomed = [key for key in shown(bucket) - earlier if key.startswith(erased)]
    as_of = a_moment()
    write_and_pin(old, host, "third")
    lose_site(old, host)
    # As a collection does, where there is no lock.
    for key in doomed + [key for key in earlier if key.endswith("-copy") and "roster" not in key]:
        bucket.object_versions.filter(Prefix=key).delete()
    for version in bucket.object_versions.filter(Prefix="catalogues/"):
        if erased == "catalogues/" and version.size is None:
            bucket.object_versions.filter(Prefix=version.key).delete()
    keys = shown(bucket)

    new = make_lab(kit=old.kit)
    assert "--accept-loss g" in new.varve("adopt", "--yes", "--as-of", as_of, expect=6).stderr
    assert shown(bucket) == keys
    assert list(new.json("adopt", "--yes", "--as-of", as_of, "--accept-loss", "g")["losses"]) == ["g"]


def test_an_attempt_that_was_overtaken_hides_nothing_of_the_new_cluster(
    locking_minio, make_lab, bucket_of, folder
):
    settings = {"VARVE_STORE_LOCK": "1d"}
    old = make_lab(store=locking_minio["store"], env=locking_minio["env"] | settings)
    bucket = bucket_of(old)
    old.create_group("g")
    host = old.protect("g/v", size=4 * MiB)
    first = write_and_pin(old, host, "first")
    lose_site(old, host)
    as_of = a_moment()
    bucket.objects.all().delete()

    new = make_lab(kit=old.kit, env=settings)
    new.records = old.records
    adopt = ("adopt", "--yes", "--as-of", as_of, "--set")
    slow, other = (f"cluster.nodes={new.process(name)['address']}" for name in ("node3", "node1"))
    pid = new.process("node3")["pid"]
    attempt = new.start_varve(*adopt, slow)
    wait_until((folder / "minio/varve/owners/1").exists, "the new label", pause=0.0005)
    os.kill(pid, signal.SIGSTOP)
    attempt.kill()
    new.varve(*adopt, other)
    (new.restore(first) / "v.img").rename(new.primary("g/v"))
    last = write_and_pin(new, new.protect("g/v"), "last")
    packs = {key for key in shown(bucket) if key.startswith("packs/")}

    new.resume("node3")
    new.varve(*adopt, slow, expect=1)  # It takes its turn after the first attempt.
    assert packs <= shown(bucket)
    for point in (first, last):
        new.assert_exact(point, from_store=True)
