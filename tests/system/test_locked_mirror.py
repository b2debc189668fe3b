"""A cluster with Object Lock moves onto its mirror, whose objects have no lock."""

from lab.harness.programs import wait_until


def test_the_mirrored_history_is_locked_at_the_move(locking_minio, make_lab, bucket_of):
    # With this period, no pass falls due by itself.
    first, second = locking_minio["store"], locking_minio["store"] + "-second"
    lab = make_lab(store=first, env=locking_minio["env"] | {"VARVE_STORE_LOCK": "1d"})
    bucket = bucket_of(lab)
    bucket.meta.client.create_bucket(Bucket=f"{bucket.name}-second", ObjectLockEnabledForBucket=True)
    lab.create_group("g")
    lab.load(lab.protect("g/v"), bytes="1MB").wait()
    lab.wait("g", "shipped")
    wait_until(lambda: (lab.json("status")["object_lock"] or {}).get("renewed_at"), "a pass")
    lab.kill(*lab.names("node"))
    lab.varve("mirror", "--from-store", lab.kit, "--to", second, "--kit", lab.dir / "mirror.toml", "--once")
    for node in lab.names("node"):
        config = lab.root / "config" / f"{node}.toml"
        config.write_text(config.read_text().replace(first, second))
    lab.start_together(*lab.names("node"))
    lab.varve("adopt", "--yes")
    lab.kit = lab.dir / "mirror.toml"
    packs = list(bucket_of(lab).objects.filter(Prefix="packs/"))
    assert packs
    wait_until(lambda: all(pack.Object().object_lock_mode for pack in packs), "the locks")
