"""Where etcd's members are put, and how an operator adds, moves and removes them."""

import shutil
import tomllib
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from lab.harness.exports import free_port
from lab.harness.programs import VARVE, Background, wait_until


def free_address(host):
    """With the next port free too."""
    while True:
        port = free_port(host)
        with suppress(OSError, OverflowError):
            free_port(host, port + 1)
            return f"{host}:{port}"


def start(stack, folder, role, config):
    command = (VARVE, role, "--config", config, "--data-dir", config.with_suffix(".data"))
    return stack.enter_context(Background(*command, log=folder / f"{role}-{config.parent.name}.log"))


def states(lab, cluster):
    return {member["address"]: member["state"] for member in lab.json("etcd", "list", config=cluster)}


def add_member(lab, cluster, stack, host="127.0.0.1"):
    address, config = free_address(host), lab.fresh_path("member") / "etcd.toml"
    config.parent.mkdir()
    lab.varve("etcd", "add", address, "--out", config, config=cluster)
    assert states(lab, cluster)[address] == "invited"
    member = start(stack, lab.dir, "etcd", config)
    wait_until(lambda: states(lab, cluster)[address] == "up", "the new member")
    return address, member


def create_group_soon(lab, name):
    wait_until(lambda: "already" in lab.varve("group", "create", name, expect=None).stderr, "a commit", 120)


def test_no_rack_of_three_gets_half_of_the_members(lab):
    racks = {f"127.0.1.{n + 1}": f"rack{n // 2}" for n in range(6)}
    nodes = (f"node{n}={host},{rack}" for n, (host, rack) in enumerate(racks.items()))
    # With a kit it calls none of these addresses.
    lab.varve("cluster", "create", lab.dir / "site", "--kit", lab.kit, "--journal-size", "128MiB", *nodes)
    members = tomllib.loads((lab.dir / "site/cluster.toml").read_text())["etcd"]["endpoints"]
    assert sorted(Counter(racks[member.split(":")[0]] for member in members).values()) == [1, 2, 2]


def test_doctor_names_a_rack_that_holds_half_of_the_members_until_one_is_moved(lab):
    site, hosts = lab.dir / "site", [f"127.0.0.{n}" for n in (1, 2, 3, 4)]
    nodes = [f"n{n}={free_address(host)},{rack}" for n, (host, rack) in enumerate(zip(hosts, "aabc"))]
    members = [free_address(host) for host in hosts[:3]]
    options = ("--kit", lab.kit, "--journal-size", "128MiB", *(f"--etcd={member}" for member in members))
    assert "a holds 2 of etcd's 3" in lab.varve("cluster", "create", site, *options, *nodes).stderr
    cluster = site / "cluster.toml"

    def doctor():
        return lab.varve("doctor", config=cluster, expect=None).stdout

    with ExitStack() as stack:
        for config in site.glob("*/*/*.toml"):
            start(stack, lab.dir, config.stem, config)
        wait_until(lambda: "a holds 2 of etcd's 3" in doctor(), "the warning")
        address, _ = add_member(lab, cluster, stack, hosts[3])
        lab.varve("etcd", "remove", members[0], config=cluster)
        report = doctor()
        assert "accepts these credentials" in report and "of etcd's" not in report
        assert address in report and members[0] not in report


def test_every_member_is_moved_and_the_nodes_follow(lab):
    cluster, old = lab.root / "cluster.toml", lab.processes("etcd")
    (stale := lab.fresh_path("cluster")).write_text(cluster.read_text())
    stale.chmod(0o600)
    lab.create_group("before")
    assert (
        "first add another" in lab.varve("etcd", "remove", old[0]["address"], config=cluster, expect=1).stderr
    )
    lab.varve("etcd", "add", old[0]["address"], "--out", lab.fresh_path("no"), config=cluster, expect=1)
    lab.varve("etcd", "list", expect=2)
    with ExitStack() as stack:
        new = dict(add_member(lab, cluster, stack) for _ in range(2))
        assert list(states(lab, stale).values()) == ["up"] * 5

        # Five outlast two, and a member that is dead can be removed.
        lab.kill("etcd1", "etcd2")
        create_group_soon(lab, "with-two-down")
        assert (
            "no majority" in lab.varve("etcd", "remove", old[2]["address"], config=cluster, expect=1).stderr
        )
        for member in old[:2]:
            lab.varve("etcd", "remove", member["address"], config=cluster)
        assert "no member" in lab.varve("etcd", config=old[0]["config"], expect=2).stderr
        new |= [add_member(lab, cluster, stack)]
        lab.stopped.add("etcd3")
        lab.varve("etcd", "remove", old[2]["address"], config=cluster)
        assert states(lab, cluster) == dict.fromkeys(new, "up")
        create_group_soon(lab, "moved")
        wait_until(lambda: lab.json("status")["silent_etcd_members"] == [], "the old ones to be forgotten")

        # No config names these three together, and the nodes' name none of them.
        notes = [lab.data_dir(node) / "journal/etcd.seen" for node in lab.names("node")]
        notes += [Path(member.command[-1]) / "members" for member in new.values()]
        wait_until(lambda: not any(old[2]["address"].encode() in n.read_bytes() for n in notes), "the notes")
        lab.kill(*lab.names("node"))
        for member in new.values():
            member.kill()
        for member in new.values():
            member.start()
        lab.start_together(*lab.names("node"))
        wait_until(lambda: lab.varve("status", expect=None).returncode == 0, "the nodes")
        create_group_soon(lab, "restarted")
        assert len(lab.json("status")["groups"]) == 4


def test_a_dead_member_of_three_is_removed_before_its_successor_joins(lab):
    cluster, dead, config = lab.root / "cluster.toml", lab.process("etcd1")["address"], lab.dir / "etcd.toml"
    lab.kill("etcd1")
    lab.varve("etcd", "add", address := free_address("127.0.0.1"), "--out", config, config=cluster)
    with ExitStack() as stack:
        member = start(stack, lab.dir, "etcd", config)
        wait_until(lambda: f"remove the member at {dead}" in member.log.read_text(), "it to wait")
        lab.varve("etcd", "remove", dead, config=cluster)
        wait_until(lambda: states(lab, cluster)[address] == "up", "the new member")
        lab.kill("etcd2")
        create_group_soon(lab, "g")


@pytest.mark.parametrize("is_list_old", [False, True], ids=["invited", "unheard-of"])
def test_two_voters_do_not_start_without_a_third_that_has_joined(lab, is_list_old):
    """They have a list from before it became a voter. It may have made commits with either."""
    cluster, voters, config = lab.root / "cluster.toml", ("etcd2", "etcd3"), lab.dir / "etcd.toml"
    notes = [lab.data_dir(voter) / "members" for voter in voters]

    def noted(address, is_listed):
        def is_so():
            return all(
                note.exists() and (address.encode() in note.read_bytes()) == is_listed for note in notes
            )

        wait_until(is_so, "the notes")
        return notes[0].read_bytes()

    dead = lab.process("etcd1")["address"]
    lab.kill("etcd1")
    lab.varve("etcd", "remove", dead, config=cluster)
    without = noted(dead, False)
    lab.varve("etcd", "add", address := free_address("127.0.0.1"), "--out", config, config=cluster)
    invited = noted(address, True)
    with ExitStack() as stack:
        third = start(stack, lab.dir, "etcd", config)
        wait_until(lambda: states(lab, cluster)[address] == "up", "the new member")
        third.kill()
        create_group_soon(lab, "g")  # Both voters have all that came before.
        lab.kill(*voters)
        for note in notes:
            note.write_bytes(without if is_list_old else invited)
        logs = [lab.root / "logs" / f"{voter}.log" for voter in voters]
        lab.start_together(*voters)
        wait_until(lambda: any("start-without-missing" in log.read_text() for log in logs), "the question")
        third.start()
        create_group_soon(lab, "h")
        assert [group["name"] for group in lab.json("status")["groups"]] == ["g", "h"]


def test_the_founders_are_never_so_few_that_the_rest_have_a_quorum(lab):
    def invite(**expect):
        words = ("etcd", "add", free_address("127.0.0.1"), "--out", lab.fresh_path("etcd"))
        return lab.varve(*words, config=lab.root / "cluster.toml", **expect)

    for _ in range(3):
        invite()
    assert "which is the most" in invite(expect=1).stderr


def test_nodes_trust_no_etcd_that_removed_members_found_anew(lab):
    cluster, founders, nodes = lab.root / "cluster.toml", lab.processes("etcd"), lab.names("node")
    lab.create_group("g")
    with ExitStack() as stack:
        for member in founders:
            address, _ = add_member(lab, cluster, stack)
            lab.stopped.add(member["name"])
            lab.varve("etcd", "remove", member["address"], config=cluster)
        notes = [lab.data_dir(node) / "journal/etcd.seen" for node in nodes]
        wait_until(lambda: all(address.encode() in note.read_bytes() for note in notes), "the notes")
        lab.kill(*nodes, *lab.names("etcd"))
        for member in lab.names("etcd"):
            shutil.rmtree(lab.data_dir(member))
        lab.start_together(*lab.names("etcd"))
        for member in lab.names("etcd"):
            lab.etcd_status(member)
        lab.start_together(*nodes)  # Their configs name only the founders.
        create_group_soon(lab, "h")
        assert [group["name"] for group in lab.json("status")["groups"]] == ["g", "h"]


def test_a_member_that_has_lost_its_disk_hears_where_the_others_have_moved(lab):
    cluster = lab.root / "cluster.toml"
    with ExitStack() as stack:
        for member in lab.processes("etcd")[1:]:
            add_member(lab, cluster, stack)
            lab.stopped.add(member["name"])
            lab.varve("etcd", "remove", member["address"], config=cluster)
        add_member(lab, cluster, stack)  # One of four is no voter while it joins anew.
        lab.kill("etcd1")
        shutil.rmtree(lab.data_dir("etcd1"))
        lab.start_together("etcd1")
        wait_until(lambda: list(states(lab, cluster).values()) == ["up"] * 4, "it to join")
