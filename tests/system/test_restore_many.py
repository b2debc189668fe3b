"""One command restores many groups: in order, to one time, and going on where it was stopped."""

import filecmp
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from lab.harness.points import SECOND, Point, parse_time, violations
from lab.harness.programs import MiB, wait_until
from lab.harness.relay import Relay


def ship(lab, groups):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda group: lab.wait(group, "shipped"), groups))


def fill(lab, groups, size, **options):
    for group in groups:
        lab.create_group(group)
    host = lab.protect(*(f"{group}/v" for group in groups), size=size)
    lab.load(host, bytes=size * len(groups), sizes="64KiB", sequential=1, **options).wait()
    ship(lab, groups)
    return host


def assert_equal_to_primaries(lab, to, groups):
    assert sorted(path.name for path in to.iterdir()) == sorted(groups)
    for group in groups:
        assert filecmp.cmp(to / group / "v.img", lab.primary(f"{group}/v"), shallow=False), group


def test_all_groups_come_back_to_one_time_with_the_named_ones_first(lab):
    groups = [f"g{number:02}" for number in range(52)]  # more than are open at once
    for group in [*groups, "deleted", "empty"]:
        lab.create_group(group)
    lab.varve("group", "delete", "deleted", "--yes")
    host = lab.protect(*(f"{group}/v" for group in groups), "g07/w", size=MiB)
    load = lab.load(host, rate="4MB/s", sizes="4KiB,32KiB")
    time.sleep(4)
    through_cluster, from_store = lab.fresh_path("many"), lab.fresh_path("many")
    result = lab.json("restore", "g40", "g07", "--all", "--at", "-2s", "--to", through_cluster)["groups"]
    load.finish()
    assert [row["group"] for row in result] == ["g40", "g07", *(g for g in groups if g not in ("g40", "g07"))]
    assert sorted(result, key=lambda row: row["seconds"]) == result
    (moment,) = {row["time"] for row in result}
    assert time.time_ns() - parse_time(moment) > 2 * SECOND

    lab.load(host, bytes="4MB", sizes="4KiB").wait()
    ship(lab, groups)
    lab.varve("gc")
    lab.kill(*lab.names("node"))
    lab.varve("restore", "--all", "--at", moment, "--to", from_store, "--from-store", lab.kit)
    for to in (through_cluster, from_store):
        assert sorted(path.name for path in to.iterdir()) == groups
        for group in groups:
            assert not violations(Point.at(group, parse_time(moment)), to / group, lab.records, None)


def test_all_has_the_groups_that_a_node_without_etcd_has_not_heard_of(lab):
    node, to = lab.process("node1"), lab.fresh_path("many")
    restore = ("restore", "--all", "--at", "latest", "--set", f"cluster.nodes={node['address']}", "--to")
    with ExitStack() as stack:
        relays, config = [], Path(node["config"])
        for member in lab.processes("etcd"):
            relays.append(stack.enter_context(Relay(member["address"])))
            config.write_text(config.read_text().replace(member["address"], relays[-1].address))
        lab.kill("node1")
        lab.start("node1")
        lab.varve("node", "drain", "node1")
        fill(lab, ["old"], MiB)
        fill(lab, ["gone"], MiB).stop()
        lab.varve("group", "delete", "gone", "--yes")
        for relay in relays:
            relay.answer = b""
        fill(lab, ["new"], MiB)
        lab.varve(*restore, to)
        assert_equal_to_primaries(lab, to, ["new", "old"])

        lab.kill(*lab.names("etcd"))
        lab.varve(*restore, to := lab.fresh_path("many"))
        assert_equal_to_primaries(lab, to, ["new", "old"])


def test_all_leaves_out_a_deleted_group_while_etcd_and_a_node_are_down(lab):
    lab.varve("node", "drain", "node1")
    fill(lab, ["gone"], MiB).stop()
    lab.varve("group", "delete", "gone", "--yes")
    fill(lab, ["kept"], MiB)  # Its leader has heard of the deletion, which came first.
    lab.kill("node1", *lab.names("etcd"))
    lab.varve("restore", "--all", "--at", "latest", "--to", to := lab.fresh_path("many"))
    assert_equal_to_primaries(lab, to, ["kept"])


def test_a_group_that_is_refused_stops_no_other_and_is_tried_again_alone(shared_lab):
    lab, groups = shared_lab, ["first", "odd", "last"]
    fill(lab, groups, 2 * MiB)
    for group in ("first", "last"):
        lab.varve("bookmark", "create", group, "good")
    to = lab.fresh_path("many")
    failed = lab.varve("--json", "restore", *groups, "--at", "good", "--to", to, expect=1)
    assert [row["restored"] for row in json.loads(failed.stdout)["groups"]] == [True, False, True]
    assert "odd has no bookmark good" in failed.stderr and not (to / "odd").exists()
    # Images of another point are never passed off as this one's.
    assert "exists" in lab.varve("restore", "first", "--at", "latest", "--to", to, expect=1).stderr

    result = lab.json("restore", "first", "odd@latest", "last", "--at", "good", "--to", to)["groups"]
    assert [row["by_earlier_run"] for row in result] == [True, False, True]
    assert_equal_to_primaries(lab, to, groups)
    lab.varve("restore", "first@2020-01-01T00:00:00Z", "last@good", "--to", lab.fresh_path("many"), expect=5)


def test_it_goes_on_with_the_same_moments_after_a_kill(lab):
    groups = ["a", "b", "c"]
    host = fill(lab, groups, 8 * MiB, data="random")
    expected, to = lab.fresh_path("expected"), lab.fresh_path("many")
    shutil.copytree(lab.dir / "primary", expected)
    command = ("restore", *groups, "--at", "latest", "--to", to, "--from-store", lab.kit, "--cache", "64MiB")
    lab.set_store(bandwidth="2MB/s")
    first_run = lab.start_varve(*command)
    wait_until((to / "a" / "v.img").exists, "the first group")
    first_run.kill()
    assert not (to / "c" / "v.img").exists()

    lab.set_store(bandwidth="400MB/s")
    lab.load(host, bytes="2MB").wait()
    ship(lab, groups)
    assert lab.json(*command)["groups"][0]["by_earlier_run"]
    for group in groups:
        assert filecmp.cmp(to / group / "v.img", expected / group / "v.img", shallow=False), group


def test_what_groups_share_is_fetched_once_although_it_outgrows_the_cache(make_lab):
    lab = make_lab(nodes=2, store_errors=0)
    groups = ["original", "clone1", "clone2"]
    fill(lab, groups[:1], 64 * MiB, data="random")
    for clone in groups[1:]:
        lab.create_group(clone)
        lab.varve("group", "move", clone, *lab.group("original")["journal_nodes"])
        shutil.copy(lab.primary("original/v"), lab.primary(f"{clone}/v"))
        lab.protect(f"{clone}/v")
        lab.wait(clone, "shipped")
    lab.kill(*lab.names("node"))
    before, to = lab.status()["store"], lab.fresh_path("many")
    assert before["stored_bytes"] < 80 * MiB
    lab.varve("restore", *groups, "--at", "latest", "--to", to, "--from-store", lab.kit, "--cache", "64MiB")
    assert (
        lab.status()["store"]["downloaded_bytes"] - before["downloaded_bytes"] < 1.2 * before["stored_bytes"]
    )
    assert_equal_to_primaries(lab, to, groups)


@pytest.mark.parametrize(
    "arguments",
    [
        (),
        ("--all",),
        ("a", "b"),
        ("a", "a", "--at=latest"),
        ("../a", "--at=latest"),
        ("a", "--at=25:00"),
        ("a@latest", "b@latest", "--volume=v"),
    ],
)
def test_a_wrong_choice_of_groups_makes_nothing(shared_lab, arguments):
    to = shared_lab.fresh_path("many")
    shared_lab.varve("restore", *arguments, "--to", to, expect=2)
    assert not to.exists()
