"""`varve mirror`: restoring from it alone, healing from it, and moving a cluster onto it."""

import random
import re
import shutil
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import boto3
import pytest
from botocore.config import Config

from lab.harness.load import AWKWARD
from lab.harness.programs import MiB, run, wait_until

ROOT = Path(__file__).parents[2]
QUICK = {"store_latency": "2ms-10ms", "store_list_delay": "0s"}
LISTED_AT_ONCE = pytest.mark.parametrize("other_store", [{"store_list_delay": "0s"}], indirect=True)


@pytest.fixture
def lab(make_lab):
    return make_lab(**QUICK)


def store_in(config):
    return tomllib.loads(config.read_text())["store"]


@pytest.fixture
def other_store(request, make_lab):
    """Another lab's store, which has other keys."""
    other = make_lab(nodes=2, store_latency="2ms-10ms", **getattr(request, "param", {}))
    other.kill(*other.names("node"), *other.names("etcd"))
    store = store_in(other.kit)
    keys = {"AWS_ACCESS_KEY_ID": store["access_key"], "AWS_SECRET_ACCESS_KEY": store["secret_key"]}
    return {"store": store["url"] + "/second", "env": keys}


def words(lab, second):
    lab.env |= second["env"]
    return ("mirror", "--from-store", lab.kit, "--to", second["store"], "--kit", lab.dir / "mirror.toml")


def write(lab, host, name):
    lab.load(host, bytes="3MB", **AWKWARD).wait()
    point = lab.bookmark("g", name, "--pin")
    lab.wait("g", "shipped")
    return point


def point_at_mirror(lab):
    first, second = store_in(lab.kit), store_in(lab.dir / "mirror.toml")
    for node in lab.names("node"):
        lab.kill(node)
        config = lab.root / "config" / f"{node}.toml"
        for setting in ("url", "access_key", "secret_key"):
            config.write_text(config.read_text().replace(f'"{first[setting]}"', f'"{second[setting]}"'))
        lab.start(node)


def mirrored_packs(lab):
    store = store_in(lab.dir / "mirror.toml")
    endpoint, bucket, prefix = store["url"].rsplit("/", 2)
    session = boto3.Session(store["access_key"], store["secret_key"], region_name="us-east-1")
    config = Config(proxies={}, retries={"mode": "standard", "max_attempts": 10})
    s3 = session.resource("s3", endpoint_url=endpoint, config=config)
    return list(s3.Bucket(bucket).objects.filter(Prefix=f"{prefix}/packs/"))


@pytest.mark.parametrize("target", ["other_store", "plain_minio"])
def test_a_whole_history_outlives_kills_and_the_first_bucket(request, target, lab):
    command = words(lab, request.getfixturevalue(target))
    lab.create_group("g", keep_all="1s", keep="none")
    host = lab.protect("g/a", "g/b", size=2 * MiB)
    points = [write(lab, host, "first")]
    metrics = lab.dir / "mirror.prom"
    service = (*command, "--every=100ms", "--delete-after=1s", "--metrics", metrics)
    for life in range(2):
        mirror = lab.start_varve(*service)
        wait_until(lambda log=mirror.log: "keeping a mirror" in log.read_text(), "the mirror")
        for step in range(2):
            lab.varve("gc")
            points.append(write(lab, host, f"p{life}{step}"))
        time.sleep(random.random() / 2)
        mirror.kill()
    first_kit, lab.kit = lab.kit, lab.dir / "mirror.toml"
    lab.varve("check", "--read-data", "--from-store", lab.kit)

    mirror = lab.start_varve(*service)
    wait_until(lambda: "keeping a mirror" in mirror.log.read_text(), "the mirror")
    assert mirror.stop() == 0
    assert lab.json(*command, "--once")["groups"][0]["state"] == "following"
    run("sh", "-c", "promtool check metrics < mirror.prom", cwd=lab.dir)
    run("promtool", "test", "rules", ROOT / "packaging/mirror/alerts_test.yml")
    used = re.findall(r"varve_\w+", (ROOT / "packaging/mirror/alerts.yml").read_text())
    assert set(used) <= set(re.findall(r"varve_\w+", metrics.read_text()))

    lab.kill(*lab.names(""))
    shutil.rmtree(lab.data_dir("store"))
    first_kit.unlink()
    for point in points:
        lab.assert_exact(point, from_store=True)


def test_a_check_heals_from_it_and_mistakes_change_nothing(lab, other_store, bucket_of):
    command = (*words(lab, other_store), "--once")
    kit, new_kit, first = lab.dir / "mirror.toml", lab.dir / "new.toml", store_in(lab.kit)["url"]
    lab.create_group("g")
    point = write(lab, lab.protect("g/a", size=2 * MiB), "p")
    assert lab.json(*command)["copied_bytes"] > 0
    kits = kit.read_text(), lab.kit.read_text()
    for source, to, file, code, why in (
        (lab.kit, other_store["store"], lab.kit, 2, "never overwritten"),
        (lab.kit, other_store["store"] + "2", kit, 2, "never overwritten"),
        (lab.kit, first + "/inside", new_kit, 2, "outside"),
        (kit, first, lab.kit, 1, "swapped"),
    ):
        mistake = ("mirror", "--from-store", source, "--to", to, "--kit", file)
        assert why in lab.varve(*mistake, expect=code).stderr
    assert kits == (kit.read_text(), lab.kit.read_text())
    assert not new_kit.exists()

    bucket = bucket_of(lab)
    for source in (("--from-store", lab.kit), ("--config", lab.root / "cluster.toml")):
        for pack in bucket.objects.filter(Prefix="packs/"):
            content = pack.get()["Body"].read()
            pack.put(Body=content[:40] + bytes([content[40] ^ 1]) + content[41:])
        for timeline in list(bucket.objects.filter(Prefix="timelines/")):
            timeline.delete()
        lab.varve("check", "--from-store", lab.kit, expect=6)
        assert len(lab.json("check", "--read-data", "--heal-from", kit, *source)["healed"]) >= 2
        lab.assert_exact(point, from_store=True)


def test_a_bucket_that_has_gone_back_is_not_called_sound_and_is_healed_in_one_run(
    lab, other_store, bucket_of
):
    lab.create_group("g")
    host = lab.protect("g/a", size=2 * MiB)
    write(lab, host, "early")
    bucket = bucket_of(lab)
    old = {}
    for each in bucket.objects.all():
        with suppress(bucket.meta.client.exceptions.NoSuchKey):
            old[each.key] = each.get()["Body"].read()
    late = write(lab, host, "late")
    host.stop()
    lab.forget_shipped_writes("g")
    lab.varve(*words(lab, other_store), "--once")
    lab.kill(*lab.names("node"))
    for key in {each.key for each in bucket.objects.all()} - set(old):
        bucket.Object(key).delete()
    for key, content in old.items():
        bucket.Object(key).put(Body=content)

    heal = ("check", "--heal-from", lab.dir / "mirror.toml")
    assert "older than its mirror's" in lab.varve(*heal, "--from-store", lab.kit, expect=6).stderr
    lab.start_together(*lab.names("node"))
    lab.varve(*heal, "--config", lab.root / "cluster.toml")
    lab.assert_exact(late, from_store=True)


def test_a_running_cluster_moves_onto_its_mirror(lab, other_store):
    command = words(lab, other_store)
    lab.create_group("g")
    host = lab.protect("g/a", size=2 * MiB)
    points = [write(lab, host, "early")]
    lab.varve(*command, "--once")
    points.append(write(lab, host, "late"))

    load = lab.load(host, rate="100kB/s", **AWKWARD)
    point_at_mirror(lab)
    assert "let `varve mirror` catch up" in lab.varve("adopt", "--yes", expect=1).stderr
    lab.varve(*command, "--once")
    assert lab.json("adopt", "--yes")["losses"] == {}
    load.finish()
    points.append(write(lab, host, "moved"))
    assert "has moved onto" in lab.varve(*command, expect=1).stderr

    lab.kill("store")
    lab.kit = lab.dir / "mirror.toml"
    lab.varve("gc")
    lab.varve("check", "--read-data")
    assert lab.group("g")["gaps"] == []
    for point in points:
        lab.assert_exact(point, from_store=True)


@LISTED_AT_ONCE
def test_a_move_gives_up_only_what_it_names(lab, other_store):
    command = (*words(lab, other_store), "--once")
    for group in ("g", "gone"):
        lab.create_group(group)
    host = lab.protect("g/a", size=2 * MiB)
    mirrored = write(lab, host, "mirrored")
    lab.varve(*command)
    write(lab, host, "lost")
    lab.varve("group", "delete", "gone", "--yes")
    lab.kill("store")
    point_at_mirror(lab)

    packs = [(pack, pack.get()["Body"].read()) for pack in mirrored_packs(lab)]
    for pack, _ in packs:
        pack.delete()
    assert "such as packs/" in lab.varve("adopt", "--yes", expect=1).stderr
    for pack, content in packs:
        pack.put(Body=content)
    accepting = ("adopt", "--yes", "--accept-loss", "g")
    assert "gone: it was deleted" in lab.varve(*accepting, expect=1).stderr
    lab.varve(*accepting, "--accept-loss", "gone")
    lab.kit = lab.dir / "mirror.toml"
    lab.assert_exact(mirrored, from_store=True)


@LISTED_AT_ONCE
def test_a_rotten_pack_is_healed_from_its_hollowed_version(lab, other_store):
    content = random.Random(1).randbytes(12 * MiB)
    for group in ("gone", "g"):
        lab.create_group(group)
    host = lab.protect("gone/a", "g/a")
    for group, size in (("gone", 12 * MiB), ("g", 2 * MiB)):
        client = host.client(f"{group}/a")
        client.pwrite(content[:size], 0)
        client.shutdown()
        lab.wait(group, "shipped")
    lab.varve("group", "delete", "gone", "--yes")
    lab.varve(*words(lab, other_store), "--once")
    lab.varve("gc")
    for pack in mirrored_packs(lab):
        rotten = bytearray(pack.get()["Body"].read())
        rotten[40] ^= 1
        pack.put(Body=bytes(rotten))
    check = ("check", "--read-data", "--from-store", lab.dir / "mirror.toml")
    lab.varve(*check, "--heal-from", lab.kit)
    lab.varve(*check)
    assert any(pack.key.endswith(".1") for pack in mirrored_packs(lab))
