"""etcd members come back on their own, an old or an empty disk, and no change is lost."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from lab.harness.programs import VARVE, Background, wait_until

MEMBERS = ("etcd1", "etcd2", "etcd3")


def copy_disk(lab, member):
    lab.pause(member)
    copy = shutil.copytree(lab.data_dir(member), lab.fresh_path("disk"))
    lab.resume(member)
    return copy


def swap_disk(lab, member, copy=None):
    shutil.rmtree(lab.data_dir(member))
    if copy:
        shutil.copytree(copy, lab.data_dir(member))


def start_together(lab, *members):
    with ThreadPoolExecutor() as pool:
        list(pool.map(lab.start, members))


def groups_in_etcd(lab):
    wait_until(lambda: lab.json("status")["etcd"] == "up", "a quorum")
    return [group["name"] for group in lab.json("status")["groups"]]


def test_each_member_in_turn_loses_its_disk(lab):
    old = copy_disk(lab, "etcd2")
    for member, disk in zip(MEMBERS, ("own", old, None)):
        lab.kill(member)
        lab.create_group(f"without-{member}")
        if disk != "own":
            swap_disk(lab, member, disk)
        lab.start(member)
    lab.kill("etcd1")
    assert groups_in_etcd(lab) == [f"without-{member}" for member in MEMBERS]


def test_an_old_disk_and_a_lagging_member_do_not_outvote_the_only_fresh_one(lab):
    old = copy_disk(lab, "etcd1")
    lab.kill("etcd2")
    lab.create_group("only-on-1-and-3")
    lab.kill("etcd1", "etcd3")
    swap_disk(lab, "etcd1", old)
    start_together(lab, *MEMBERS)
    assert groups_in_etcd(lab) == ["only-on-1-and-3"]
    lab.kill("etcd3")
    lab.create_group("later")


def test_two_members_restart_while_the_third_stays_dead(lab):
    lab.create_group("g")
    lab.kill(*MEMBERS)
    lab.start("etcd1")
    lab.start("etcd2")
    assert groups_in_etcd(lab) == ["g"]


def test_a_second_copy_of_a_running_member_changes_nothing(lab):
    config = lab.process("etcd1")["config"]
    assert "in use" in lab.varve("etcd", config=config, expect=1).stderr
    lab.kill("etcd2")
    lab.create_group("g")


def test_the_last_disk_recovers_alone_and_the_others_rejoin(lab):
    lab.create_group("g")
    lab.kill(*MEMBERS)
    swap_disk(lab, "etcd2")
    swap_disk(lab, "etcd3")
    config = lab.process("etcd1")["config"]
    lab.varve("etcd", "--recover-alone", config=config, expect=2)
    with Background(
        VARVE, "etcd", "--config", config, "--recover-alone", "--yes", log=lab.dir / "alone.log"
    ) as alone:
        assert groups_in_etcd(lab) == ["g"]
        alone.stop()
    start_together(lab, *MEMBERS)
    wait_until(
        lambda: lab.varve("doctor", config=lab.root / "cluster.toml", expect=None).returncode == 0, "health"
    )
    lab.kill("etcd1")
    assert groups_in_etcd(lab) == ["g"]
