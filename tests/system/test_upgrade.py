"""The changelog's steps from each earlier release, with its real programs. scripts/upgrade builds them."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from lab.harness.load import AWKWARD
from lab.harness.programs import VARVE, Background, run, wait_until

# Tries upgrades from real earlier programs. Off, since those must be built first, as scripts/upgrade does.
# Set it before a release, or after a change of format. The gain is no figure, and it has no journal entry.
RELEASES = [Path(each) for each in os.environ.get("VARVE_RELEASED_BIN", "").split(":") if each]
pytestmark = pytest.mark.skipif(not RELEASES, reason="scripts/upgrade runs it")


@pytest.fixture(params=RELEASES, ids=str)
def released(request):
    """The folder of an earlier release's programs."""
    return request.param


@pytest.fixture
def install(released, folder, monkeypatch):
    """Chooses the `varve` that the lab starts from now on, as a package would. At first it is the old one."""
    programs = folder / "bin"
    programs.mkdir()
    monkeypatch.setattr("lab.harness.estate.VARVE_LAB", shutil.copy(released / "varve-lab", programs))
    for module in ("estate", "cluster"):
        monkeypatch.setattr(f"lab.harness.{module}.VARVE", programs / "varve")

    def switch_to(program):
        (programs / "varve").unlink(missing_ok=True)
        (programs / "varve").symlink_to(program)

    switch_to(released / "varve")
    return switch_to


def write_for_a_while(lab, host, bookmark):
    load = lab.load(host, rate="8MB/s", **AWKWARD)
    time.sleep(1)
    point = lab.bookmark("g", bookmark)
    time.sleep(1)
    load.finish()
    return point


def assert_refused(lab, program):
    """A command of the other release says why, and so does its splitter, which serves no new volume."""
    refusal = run(program, "group", "show", "g", env=lab.env_with(lab.admin_config), expect=None)
    assert refusal.returncode != 0 and "of the protocol" in refusal.stderr
    state = lab.fresh_path("stranger")
    primary = state.with_suffix(".img")
    primary.write_bytes(bytes(4096))
    command = (
        program,
        "protect",
        "--state",
        state,
        f"--listen=unix:{lab.sockets}/stranger",
        f"g/w={primary}",
    )
    with Background(*command, log=state.with_suffix(".log"), env=lab.env_with(lab.host_config)) as splitter:
        wait_until(lambda: "of the protocol" in splitter.log.read_text(), "the splitter to say why")


def test_one_planned_stop_opens_no_gap_and_copies_nothing(released, install, make_lab):
    lab = make_lab()
    lab.create_group("g")
    host = lab.protect("g/data", "g/log")
    points = [write_for_a_while(lab, host, "shipped")]
    lab.wait("g", "shipped")
    lab.set_store(errors=1)
    points.append(write_for_a_while(lab, host, "unshipped"))
    assert_refused(lab, VARVE)

    assert host.stop() == 0
    assert lab.group("g")["backlog_bytes"] > 1e6
    host.log.write_text("")
    lab.kill(*lab.names("node"), how=signal.SIGTERM)
    install(VARVE)
    for name in lab.names("etcd"):
        lab.kill(name, how=signal.SIGTERM)
        lab.start(name)
    for name in lab.names("node"):
        lab.start(name)
    assert_refused(lab, released / "varve")
    host.start()
    host.client("g/data").pwrite(host.client("g/data").pread(512, 0), 0)

    lab.set_store(errors=0)
    lab.wait("g", "protected")
    points.append(write_for_a_while(lab, host, "upgraded"))
    lab.wait("g", "shipped")
    group = lab.group("g")
    assert group["gaps"] == [] and len(group["volumes"]) == 2
    assert "copied" not in host.log.read_text()
    for point in points:
        lab.assert_exact(point)
        lab.assert_exact(point, from_store=True)
    lab.varve("check", "--read-data")


def test_a_node_that_is_left_on_the_old_release_ends_and_counts_as_down(released, install, make_lab):
    lab = make_lab()
    lab.create_group("g")
    host = lab.protect("g/data")
    points = [write_for_a_while(lab, host, "old")]
    for number in range(40):  # 0.1.0 cannot read so long a list as later releases store it.
        lab.varve("bookmark", "create", "g", f"b{number}")
    forgotten = lab.group("g")["leader"]
    others = [name for name in lab.names("node") if name != forgotten]
    assert host.stop() == 0
    lab.kill(*others, how=signal.SIGTERM)

    install(VARVE)
    lab.stopped.add(forgotten)
    for name in others:
        lab.start(name)
    wait_until(lambda: not next(p["pid"] for p in lab.processes() if p["name"] == forgotten), "it to end")
    install(released / "varve")
    assert "was removed" in lab.lab("start", forgotten, expect=1).stderr
    install(VARVE)
    host.start()
    lab.wait("g", "protected")
    points.append(write_for_a_while(lab, host, "new"))
    lab.wait("g", "shipped")
    assert {node["name"]: node["state"] for node in lab.json("status")["nodes"]}[forgotten] == "down"
    assert len(lab.json("bookmark", "list", "g", "--from-store", lab.kit)) == 42

    lab.start(forgotten)
    lab.varve("group", "move", "g", forgotten, others[0])
    points.append(write_for_a_while(lab, host, "all"))
    lab.wait("g", "shipped")
    assert lab.group("g")["gaps"] == []
    for point in points:
        lab.assert_exact(point, from_store=True)


def test_one_node_that_is_upgraded_early_waits_and_leaves_the_cluster_alone(released, install, make_lab):
    lab = make_lab()
    lab.create_group("g")
    host = lab.protect("g/data")
    early = next(name for name in lab.names("node") if name not in lab.group("g")["journal_nodes"])
    lab.kill(early, how=signal.SIGTERM)
    config = lab.root / "config" / f"{early}.toml"
    with Background(VARVE, "node", log=lab.dir / "early.log", env=lab.env_with(config)) as node:
        wait_until(lambda: "run an older release" in node.log.read_text(), "the node to say why it waits")
        point = write_for_a_while(lab, host, "still")
        lab.wait("g", "shipped")
    lab.start(early)
    lab.assert_exact(point, from_store=True)


def test_a_stop_that_was_shipped_opens_a_gap_only_for_a_primary_that_was_changed(install, make_lab):
    lab = make_lab()
    lab.create_group("kept")
    lab.create_group("changed")
    host = lab.protect("kept/v", "changed/v")
    assert host.stop() == 0
    lab.wait("kept", "shipped")
    lab.wait("changed", "shipped")
    lab.kill(*lab.names("node"), how=signal.SIGTERM)
    install(VARVE)
    for name in lab.names("node"):
        lab.start(name)
    with lab.primary("changed/v").open("r+b") as file:
        file.write(b"foreign")
    time.sleep(1)
    meanwhile = lab.bookmark("changed", "meanwhile")
    host.start()
    lab.wait("kept", "protected")
    lab.wait("changed", "protected")
    assert lab.group("kept")["gaps"] == []
    lab.try_restore(meanwhile, lab.fresh_path("refused"), expect=4)
