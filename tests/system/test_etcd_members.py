"""etcd members come back on their own, an old or an empty disk, and no change is lost."""

import os
import re
import shutil
import signal
import ssl
import tomllib
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from lab.harness.programs import VARVE, Background, wait_until
from tests.fixtures.capture import Etcd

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


def groups_in_etcd(lab):
    wait_until(lambda: lab.json("status")["etcd"] == "up", "a quorum")
    return [group["name"] for group in lab.json("status")["groups"]]


def create_groups(lab):
    for group in ("next", "last"):
        lab.create_group(group)


def put_key(lab, name):
    """Through etcd1, past every node."""
    identity(lab, "etcd1")
    Etcd(lab).call("put", key=b64encode(name).decode(), value=b64encode(name).decode())


def has_key(lab, name):
    identity(lab, "etcd1")
    return "kvs" in Etcd(lab).call("range", key=b64encode(name).decode())


def identity(lab, member):
    return lab.etcd_status(member)["header"]["member_id"]


def log_of(lab, member):
    return (lab.root / "logs" / f"{member}.log").read_text()


def start_until_one_waits(lab, *names):
    """Returns the member that then asks for the missing one, or None if all of them start."""
    seen = {name: len(log_of(lab, name)) for name in names if name in MEMBERS}

    def saying(words):
        return [member for member in seen if words in log_of(lab, member)[seen[member] :]]

    lab.start_together(*names)
    wait_until(lambda: saying("missing") or saying("among the freshest") == list(seen), "them to choose")
    return next(iter(saying("missing")), None)


@pytest.mark.parametrize("nodes", [3, 5])
def test_no_restart_changes_the_membership(make_lab, nodes):
    lab = make_lab(nodes=nodes)
    before = {member: identity(lab, member) for member in lab.names("etcd")}
    assert len(before) == nodes
    for how in (signal.SIGTERM, signal.SIGKILL):
        for member in (lab.etcd_leader(), *before):
            lab.kill(member, how=how)
            lab.start(member)
            assert identity(lab, member) == before[member]
    for some in (MEMBERS[:2], before):
        lab.kill(*some)
        lab.start_together(*some)
        assert {member: identity(lab, member) for member in before} == before
    lab.create_group("g")


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_disk_that_is_lost_at_any_step_of_anothers_restart_loses_nothing(lab, how):
    steps = ("waiting for a majority", "starting on its disk", None)
    for number, step in enumerate(steps):
        lab.create_group(f"g{number}")
        victim, seen = lab.process("etcd2")["pid"], len(log_of(lab, "etcd1"))
        survivors = [identity(lab, member) for member in ("etcd1", "etcd3")]
        lab.kill("etcd1", how=how)
        with ThreadPoolExecutor() as pool:
            starting = pool.submit(lab.start, "etcd1")
            wait_until(
                lambda: starting.done() or step and step in log_of(lab, "etcd1")[seen:], step, pause=0.001
            )
            os.kill(victim, signal.SIGKILL)
            lab.kill("etcd2")
            swap_disk(lab, "etcd2")
            lab.start("etcd2")
            starting.result()
        assert groups_in_etcd(lab) == [f"g{each}" for each in range(number + 1)]
        assert [identity(lab, member) for member in ("etcd1", "etcd3")] == survivors
        identity(lab, "etcd2")


@pytest.mark.parametrize("leader_runs_on", [True, False])
def test_a_copy_taken_while_its_member_was_stopped_loses_nothing(lab, leader_runs_on):
    leader = lab.etcd_leader()
    reverted, lagging = (member for member in MEMBERS if member != leader)
    lab.kill(reverted, how=signal.SIGTERM)
    old = shutil.copytree(lab.data_dir(reverted), lab.fresh_path("disk"))
    lab.start(reverted)
    identity(lab, reverted)
    lab.kill(lagging)
    lab.create_group("only-on-two")
    lab.kill(reverted)
    swap_disk(lab, reverted, old)
    if not leader_runs_on:
        lab.kill(leader)
    lab.start_together(lagging, reverted, *([] if leader_runs_on else [leader]))
    for member in MEMBERS:
        identity(lab, member)
    lab.kill(leader)
    assert groups_in_etcd(lab) == ["only-on-two"]


def test_a_member_that_lacks_what_its_leader_knows_it_had_joins_as_a_new_one(lab):
    leader = lab.etcd_leader()
    reverted, other = (member for member in MEMBERS if member != leader)
    old, before = copy_disk(lab, reverted), identity(lab, reverted)
    lab.kill(other)
    lab.create_group("g")
    lab.start(other)
    term = lab.etcd_status(other)["raftTerm"]
    lab.kill(reverted)
    swap_disk(lab, reverted, old)
    lab.start(reverted)
    assert identity(lab, reverted) != before or lab.etcd_status(reverted)["raftTerm"] != term
    lab.kill(leader)
    assert groups_in_etcd(lab) == ["g"]


def test_a_member_with_a_damaged_database_joins_as_a_new_one(lab):
    lab.create_group("g")
    before = identity(lab, "etcd1")
    lab.kill("etcd1")
    (lab.data_dir("etcd1") / "member/snap/db").write_bytes(b"damaged" * 10_000)
    lab.start("etcd1")
    assert identity(lab, "etcd1") != before
    lab.kill("etcd2")
    assert groups_in_etcd(lab) == ["g"]


def rot(lab, member, words):
    database = lab.data_dir(member) / "member/snap/db"
    wait_until(lambda: words in database.read_bytes(), "the member to store it")
    lab.kill(member)
    database.write_bytes(database.read_bytes().replace(words, bytes([words[0] ^ 1]) + words[1:]))


def test_a_member_with_a_rotten_key_joins_as_a_new_one(lab):
    lab.create_group("precious")
    before = identity(lab, "etcd1")
    put_key(lab, b"afterwards")
    wait_until(lambda: b"afterwards" in (lab.data_dir("etcd1") / "member/snap/db").read_bytes(), "a commit")
    rot(lab, "etcd1", b"groups/precious")
    lab.start("etcd1")
    assert identity(lab, "etcd1") != before
    lab.kill("etcd2")
    assert groups_in_etcd(lab) == ["precious"]


def test_a_member_that_differs_where_there_is_no_seal_stops_and_is_mended(lab):
    lab.kill(*lab.names("node"))  # They would seal it.
    before = identity(lab, "etcd1")
    for key in (b"varve/unsealed", b"afterwards"):
        put_key(lab, key)
        wait_until(lambda: key in (lab.data_dir("etcd1") / "member/snap/db").read_bytes(), "a commit")
    rot(lab, "etcd1", b"unsealed")
    lab.lab("start", "etcd1", expect=None)
    wait_until(lambda: lab.process("etcd1")["pid"] is None, "the member to stop")
    assert "differs from the others" in log_of(lab, "etcd1")
    lab.start("etcd1")
    assert identity(lab, "etcd1") != before
    assert has_key(lab, b"varve/unsealed")


def test_a_disk_from_before_etcd_was_begun_anew_never_takes_part(lab):
    lab.create_group("forgotten")
    old, before = copy_disk(lab, "etcd1"), identity(lab, "etcd1")
    lab.kill(*MEMBERS, *lab.names("node"))
    for machine in (*MEMBERS, *lab.names("node")):
        swap_disk(lab, machine)
    lab.lab("up")
    lab.kill("etcd1")
    swap_disk(lab, "etcd1", old)
    lab.start("etcd1")
    assert identity(lab, "etcd1") != before
    lab.kill("etcd2")
    assert groups_in_etcd(lab) == []


def test_five_members_outlast_one_that_was_down_one_old_disk_and_one_that_is_late(make_lab):
    lab = make_lab(nodes=5)
    late, reverted, lagging, *others = lab.names("etcd")
    lab.kill(lagging)
    lab.create_group("g")
    old = copy_disk(lab, reverted)
    lab.kill(*lab.names("node"))  # So no node notes the next commit.
    key = b64encode(b"last-commit").decode()
    Etcd(lab).call("put", key=key, value=key)
    lab.kill(late, reverted, *others)
    swap_disk(lab, reverted, old)
    lab.start_together(reverted, lagging, *others, *lab.names("node"))
    assert groups_in_etcd(lab) == ["g"]
    lab.start(late)
    identity(lab, late)
    assert Etcd(lab).call("range", key=key)["kvs"][0]["value"] == key


def test_an_etcd_that_refuses_a_flag_is_found_out_before_anything_is_changed(lab):
    """The script stands in for etcd 3.7, which knows no experimental flag, and then for a later one."""
    (script := lab.fresh_path("bin") / "etcd").parent.mkdir()
    env, before = lab.env | {"PATH": f"{script.parent}:{lab.env['PATH']}"}, identity(lab, "etcd1")

    def refuse(flag):
        script.write_text(
            f"#!/bin/bash\n[[ $* != *{flag}* ]] || exit 2\n"
            'set -- "${@/#--peer-skip/--experimental-peer-skip}"\n'
            f'exec {shutil.which("etcd")} "${{@/#--watch-progress/--experimental-watch-progress}}"\n'
        )
        script.chmod(0o755)

    lab.kill("etcd1")
    refuse("--pre-vote")
    assert "stay as they are" in lab.lab("start", "etcd1", env=env, expect=1).stderr
    refuse("--experimental-")
    lab.start("etcd1", env=env)
    assert identity(lab, "etcd1") == before


def test_a_wrong_release_of_etcd_costs_no_disk(lab):
    """The script stands in for a release that cannot run on this disk."""
    (script := lab.fresh_path("bin") / "etcd").parent.mkdir()
    env, before = lab.env | {"PATH": f"{script.parent}:{lab.env['PATH']}"}, identity(lab, "etcd1")
    wait_until(lambda: b"clusterVersion" in (lab.data_dir("etcd1") / "member/snap/db").read_bytes(), "a save")
    lab.varve("group", "create", "g")
    lab.kill("etcd1")
    for release in ("3.3.25", "3.99.0"):
        script.write_text(f'#!/bin/bash\n[[ $* == *--version ]] && echo "etcd Version: {release}"\n')
        script.chmod(0o755)
        assert f"etcd {release} cannot run on" in lab.lab("start", "etcd1", env=env, expect=1).stderr
    lab.start("etcd1")
    assert identity(lab, "etcd1") == before


def test_etcd_heeds_neither_the_environment_nor_the_address_that_a_peer_sends_from(lab):
    lab.kill("etcd1")
    lab.start("etcd1", env=lab.env | {"no_proxy": "*", "ETCD_NAME": "another"})
    identity(lab, "etcd1")
    member = lab.process("etcd1")
    assert "proxy" not in Path(f"/proc/{member['pid']}/environ").read_text()

    tls = lab.data_dir("etcd2") / "tls"
    context = ssl.create_default_context(cafile=tls / "ca.pem")
    context.load_cert_chain(tls / "member.pem")
    raft = tomllib.loads(Path(member["config"]).read_text())["etcd"]["member"]
    with closing(HTTPSConnection(raft, source_address=("127.0.0.2", 0), context=context)) as peer:
        peer.request("GET", "/members")
        assert peer.getresponse().status == 200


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
    lab.start_together(*MEMBERS)
    assert groups_in_etcd(lab) == ["only-on-1-and-3"]
    lab.kill("etcd3")
    lab.create_group("later")


def start_at_the_operators_word(lab, *names):
    waiting = start_until_one_waits(lab, *names)
    consent = lab.data_dir(waiting) / "start-without-missing"
    assert f"touch {consent}" in log_of(lab, waiting)
    consent.touch()
    identity(lab, waiting)
    assert not consent.exists()


def test_after_a_power_cut_that_kills_one_machine_of_three_the_operators_word_is_enough(lab):
    lab.create_group("g")
    lab.load(lab.protect("g/v"), bytes="1MB").wait()
    before = lab.bookmark("g", "before")
    lab.kill(*MEMBERS, *lab.names("node"))
    lab.start_together("node1", "node2")
    start_at_the_operators_word(lab, "etcd1", "etcd2")
    wait_until(lambda: lab.varve("group", "list", expect=None).returncode == 0, "the nodes")
    assert groups_in_etcd(lab) == ["g"]
    lab.wait("g", "protected")
    lab.assert_exact(before)


def test_a_lagging_member_and_a_fresh_one_start_without_the_third_at_the_operators_word(lab):
    lab.kill("etcd2")
    create_groups(lab)
    lab.kill("etcd1", "etcd3")
    (lab.data_dir("etcd2") / "start-without-missing").touch()  # Too early to count.
    start_at_the_operators_word(lab, "etcd1", "etcd2")
    assert groups_in_etcd(lab) == ["last", "next"]


def stored_marks(lab):
    return list((lab.data_dir(lab.names("store")[0]) / "objects/varve/etcd-marks").glob("*"))


def forget_stored_marks(lab):
    """As if the store had been down."""
    for mark in stored_marks(lab):
        mark.unlink()


def forget_on_disk(lab, node, *kinds):
    for kind in kinds:
        (lab.data_dir(node) / f"journal/etcd.{kind}").unlink(missing_ok=True)


def last_change_of(lab, key):
    identity(lab, "etcd1")
    return int(Etcd(lab).call("range", key=b64encode(key).decode())["kvs"][0]["mod_revision"])


@pytest.mark.parametrize("is_store_late", [False, True])
def test_the_bucket_shows_a_lost_change_that_no_returning_node_has_seen(lab, is_store_late):
    lab.kill("etcd3", "node2", "node3")
    old = copy_disk(lab, "etcd2")
    lab.create_group("forgotten")
    change = last_change_of(lab, b"varve/groups/forgotten")

    def is_stored():
        newest = [mark for mark in stored_marks(lab) if mark.name == "newest+object"]
        named = newest and re.search(rb"-([0-9a-f]{16})-[0-9a-f]{24}", newest[0].read_bytes())
        return named and int(named[1], 16) >= change

    wait_until(is_stored, "the mark")
    stores = lab.names("store") if is_store_late else []
    lab.kill("etcd1", "etcd2", "node1", *stores)
    swap_disk(lab, "etcd2", old)
    start_at_the_operators_word(lab, "etcd2", "etcd3")
    log, command = lab.fresh_path("node2"), (VARVE, "node", "--config", lab.process("node2")["config"])
    with Background(*command, log=log, env=lab.env):
        if is_store_late:
            wait_until(lambda: "is ready" in log.read_text(), "the node to go on without the store")
            lab.start(*stores)
        wait_until(lambda: "has forgotten" in log.read_text(), "a refusal")
        assert is_store_late or "is ready" not in log.read_text()


def test_a_node_misses_a_change_that_it_read_in_its_last_instant(lab):
    lab.kill("etcd3", "node2", "node3")
    old = copy_disk(lab, "etcd2")
    lab.start("node2")
    noted = lab.data_dir("node2") / "journal/etcd.read"
    lab.kill("node1")
    key = b64encode(b"varve/node-list/node3").decode()

    def has_noted_a_new_row():
        Etcd(lab).call("put", key=key, value=Etcd(lab).call("range", key=key)["kvs"][0]["value"])
        return noted.exists() and b"node-list/node3" in noted.read_bytes()

    wait_until(has_noted_a_new_row, "node2 to note what it reads")
    lab.kill("etcd1", "etcd2", "node2")
    swap_disk(lab, "etcd2", old)
    forget_on_disk(lab, "node2", "mark", "witnessed")
    forget_stored_marks(lab)
    start_at_the_operators_word(lab, "etcd2", "etcd3")
    log, command = lab.fresh_path("node2"), (VARVE, "node", "--config", lab.process("node2")["config"])
    with Background(*command, log=log, env=lab.env):
        wait_until(lambda: "has forgotten" in log.read_text(), "a refusal")


def test_no_node_uses_an_etcd_that_a_wrong_word_took_back_even_if_others_have_written_since(lab):
    lab.kill("etcd3")
    old = copy_disk(lab, "etcd2")
    lab.kill("node2", "node3")
    lab.create_group("forgotten")
    lab.kill("etcd1", "etcd2", "node1")
    swap_disk(lab, "etcd2", old)
    for node in ("node2", "node3"):
        forget_on_disk(lab, node, "mark", "witnessed", "read")
    forget_stored_marks(lab)
    start_at_the_operators_word(lab, "etcd2", "etcd3")
    lab.start_together("node2", "node3")
    for number in range(20):
        wait_until(lambda: lab.varve("group", "create", f"g{number}", expect=None).returncode == 0, "a group")
    command = (VARVE, "node", "--config", lab.process("node1")["config"])
    with Background(*command, log=lab.fresh_path("node1"), env=lab.env):
        wait_until(
            lambda: all("has forgotten" in log_of(lab, node) for node in ("node2", "node3")), "refusals"
        )
    assert lab.varve("group", "create", "late", expect=None).returncode != 0

    lab.kill("etcd2", "etcd3", *lab.names("node"))
    for member in MEMBERS:
        swap_disk(lab, member)
    lab.lab("up")
    assert groups_in_etcd(lab) == []


def test_a_node_misses_the_change_of_one_that_is_gone_and_status_says_so(lab):
    lab.kill("etcd3", "node2", "node3")
    old = copy_disk(lab, "etcd2")
    lab.create_group("forgotten")
    witnessed = lab.data_dir("node2") / "journal/etcd.witnessed"
    witnessed.unlink(missing_ok=True)
    lab.start("node2")
    wait_until(lambda: witnessed.exists() and b"marks/" in witnessed.read_bytes(), "node2 to see the change")
    lab.kill("etcd1", "etcd2", "node1", "node2")
    swap_disk(lab, "etcd2", old)
    forget_on_disk(lab, "node2", "mark", "read")  # So that only the mark which it has seen can tell.
    forget_stored_marks(lab)
    start_at_the_operators_word(lab, "etcd2", "etcd3")
    lab.start_together("node3")
    wait_until(lambda: lab.varve("group", "list", expect=None).returncode == 0, "node3 to use that etcd")
    command = (VARVE, "node", "--config", lab.process("node2")["config"])
    with Background(*command, log=lab.fresh_path("node2"), env=lab.env):
        wait_until(lambda: "has forgotten" in log_of(lab, "node3"), "a refusal")
        for asked in ("status", "doctor"):
            said = lab.varve(asked, expect=None).stdout
            assert "so no node uses it" in said
            assert "etcd does not answer" not in said


def test_after_a_power_cut_the_freshest_disk_lets_the_others_go_first_if_it_is_damaged(lab):
    lab.create_group("g")
    lab.kill("etcd3")
    lab.create_group("h")
    lab.kill("etcd1", "etcd2")
    (lab.data_dir("etcd1") / "member/snap/db").write_bytes(b"damaged" * 10_000)
    lab.start_together(*MEMBERS)
    identity(lab, "etcd1")
    assert groups_in_etcd(lab) == ["g", "h"]


def test_a_commit_outlasts_a_member_down_an_old_disk_and_a_late_one(lab):
    lab.kill("etcd3")
    create_groups(lab)
    lab.kill(*lab.names("node"))
    old = copy_disk(lab, "etcd2")
    put_key(lab, b"last-commit")
    lab.kill("etcd1", "etcd2")
    swap_disk(lab, "etcd2", old)
    assert start_until_one_waits(lab, "etcd2", "etcd3", *lab.names("node"))
    lab.start("etcd1")
    assert has_key(lab, b"last-commit")


def test_an_old_disk_does_not_start_while_a_lagging_member_that_it_could_elect_is_paused(lab):
    leader = lab.etcd_leader()
    reverted, lagging = (member for member in MEMBERS if member != leader)
    old = copy_disk(lab, reverted)
    lab.pause(lagging)
    create_groups(lab)
    lab.kill(reverted)
    swap_disk(lab, reverted, old)
    assert start_until_one_waits(lab, reverted)
    lab.resume(lagging)
    identity(lab, reverted)
    lab.kill(leader)
    assert groups_in_etcd(lab) == ["last", "next"]


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_late_members_commit_outlasts_two_disks_that_look_as_after_a_power_cut(lab, is_paused):
    """etcd2 goes back to the instant in which etcd3 and the nodes stopped, so only etcd1 knows of more."""
    nodes = lab.names("node")
    lab.create_group("g")
    lab.kill(*nodes)
    lab.kill("etcd3")
    old = copy_disk(lab, "etcd2")
    put_key(lab, b"last-commit")
    lab.kill("etcd2")
    if is_paused:
        wait_until(lambda: "leader" not in lab.etcd_status("etcd1"), "it to have no leader")
    (lab.pause if is_paused else lab.kill)("etcd1")
    swap_disk(lab, "etcd2", old)
    if not start_until_one_waits(lab, "etcd2", "etcd3", *nodes):
        create_groups(lab)
    (lab.resume if is_paused else lab.start)("etcd1")
    assert has_key(lab, b"last-commit")


def test_an_old_disk_and_a_lagging_member_wait_for_a_paused_one(lab):
    lab.kill("etcd3")
    old = copy_disk(lab, "etcd2")
    create_groups(lab)
    lab.pause("etcd1")
    lab.kill("etcd2")
    swap_disk(lab, "etcd2", old)
    assert start_until_one_waits(lab, "etcd2", "etcd3")
    # Resumed as leader, it could make the old disk's member fail, for its supervisor to start again.
    lab.kill("etcd1")
    lab.start("etcd1")
    assert groups_in_etcd(lab) == ["last", "next"]


def test_members_that_start_on_slow_disks_elect_a_leader(lab):
    slowly = (
        "strace",
        "-Dfqo/dev/null",
        "--seccomp-bpf",
        "-efdatasync",
        "-einject=fdatasync:delay_enter=600ms",
    )
    lab.kill(*MEMBERS)
    with ExitStack() as members:
        for member in MEMBERS:
            command = (*slowly, VARVE, "etcd", "--config", lab.process(member)["config"])
            members.enter_context(Background(*command, log=lab.fresh_path("etcd"), env=lab.env))

        def has_committed():
            """On such disks the command may run out of time, though its change is made."""
            lab.varve("group", "create", "g", expect=None)
            return '"name": "g"' in lab.varve("--json", "group", "list", expect=None).stdout

        wait_until(has_committed, "a commit", 180)


def test_a_member_that_is_killed_just_after_it_has_rejoined_starts_again(lab):
    for member in MEMBERS:
        for _ in range(3):
            lab.kill(member)
            lab.start(member)
        lab.create_group(f"after-{member}")


def test_a_second_copy_of_a_running_member_changes_nothing(lab):
    config = lab.process("etcd1")["config"]
    assert "in use" in lab.varve("etcd", config=config, expect=1).stderr
    lab.kill("etcd2")
    lab.create_group("g")


def test_with_a_majority_of_disks_lost_the_same_cluster_begins_empty_and_adopts_its_bucket(lab):
    lab.create_group("g")
    host = lab.protect("g/v")
    lab.load(host, bytes="1MB").wait()
    before = lab.bookmark("g", "before")
    lab.wait("g", "shipped")
    host.stop()
    machines = (*MEMBERS, *lab.names("node"))
    lab.kill(*machines)
    for machine in machines:
        swap_disk(lab, machine)
    lab.lab("up")
    lab.varve("adopt", "--yes")
    lab.assert_exact(before)
    host.start()
    lab.wait("g", "protected")
    lab.assert_exact(lab.bookmark("g", "after"))


def test_etcd_takes_what_the_adoption_of_the_widest_group_commits(lab):
    etcd, key = Etcd(lab), b64encode(b"wide").decode()
    value = b64encode(bytes(10_000_000)).decode()
    etcd.call("put", key=key, value=value)
    assert etcd.call("range", key=key)["kvs"][0]["value"] == value
