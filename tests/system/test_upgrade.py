"""The steps of docs/upgrade.md, from the real programs of the last release. scripts/upgrade builds those."""

import filecmp
import json
import os
import re
import shutil
import signal
import socket
import threading
import time
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from lab.harness.load import ACKNOWLEDGED, AWKWARD
from lab.harness.mounts import CAN_MOUNT
from lab.harness.points import SECOND
from lab.harness.postgres import PROGRAMS, postgres
from lab.harness.programs import VARVE, Background, MiB, run, wait_until
from tests.fixtures.capture import Etcd, without_seal

# Tries upgrades from real earlier programs. Off, since those must be built first, as scripts/upgrade does.
# Set it before a release, or after a change of format. The gain is no figure, and it has no journal entry.
RELEASED = os.environ.get("VARVE_RELEASED_BIN", "")
OLD = Path(RELEASED) / "varve"
OLDER = Path(os.environ.get("VARVE_OLDER_BIN", "")) / "varve"  # 0.3.0
pytestmark = [pytest.mark.skipif(not RELEASED, reason="scripts/upgrade runs it"), pytest.mark.long]
from_older = pytest.mark.skipif(not OLDER.is_absolute(), reason="scripts/upgrade --older runs it")

LONGEST_WAIT = 10 * SECOND
GAP = {"on_overload": "gap", "max_stall": "1s"}


class Site:
    """A lab on the old release. Like systemd, it starts a node that has ended, as what is installed."""

    def __init__(self, lab, stack, old):
        self.lab, self.stack, self.old = lab, stack, old
        self.hosts, self.standbys, self.points = {}, {}, []
        self.installed = {name: old for name in lab.names("node")}
        self.nodes = {}
        self.desk = "node1"
        self.down = set()
        self.ending = threading.Event()

    def add_host(self, name, *volumes, size=4 * MiB, wait=True):
        config = self.lab.dir / f"{name}.toml"
        self.lab.varve("enrol", "host", name, "--out", config, config=self.lab.root / "cluster.toml")
        self.hosts[name] = self.lab.protect(*volumes, size=size, config=config, wait=wait)
        self.hosts[name].command[0] = str(self.old)
        return self.hosts[name]

    def config_of(self, node):
        return self.lab.root / "config" / f"{node}.toml"

    def log_of(self, node):
        return self.lab.dir / f"{node}.log"

    def supervise(self):
        while not self.ending.wait(0.5):
            running = {each["name"] for each in self.lab.processes("node") if each["pid"]}
            running |= {name for name, node in self.nodes.items() if node.running()}
            for name in set(self.installed) - running - self.down:
                self.lab.stopped.add(name)
                env = self.lab.env_with(self.config_of(name))
                self.nodes[name] = Background(self.installed[name], "node", log=self.log_of(name), env=env)

    def kill_node(self, name, how=signal.SIGKILL):
        if name in self.nodes:
            self.nodes[name].process.send_signal(how)
        else:
            self.lab.kill(name, how=how)

    def has_said(self, node, words):
        return self.log_of(node).exists() and words in self.log_of(node).read_text()

    def new(self, *arguments, **options):
        return run(VARVE, *arguments, env=self.lab.env_with(self.lab.admin_config), **options)

    def releases(self):
        return json.loads(self.new("--json", "status", expect=None).stdout)["releases"]

    def left_to_do(self):
        releases = self.releases()
        return {
            each["name"]: each["to_do"] for each in releases["nodes"] + releases["hosts"] if each["to_do"]
        }

    def upgrade_one_node(self):
        self.installed[self.desk] = VARVE
        self.kill_node(self.desk, signal.SIGTERM)
        wait_until(lambda: self.has_said(self.desk, "waits for `varve upgrade`"), "the node to wait")

    def start_upgrade(self, *arguments):
        log, env = self.lab.fresh_path("upgrade").with_suffix(".log"), self.lab.env_with(
            self.lab.admin_config
        )
        return self.stack.enter_context(Background(VARVE, "upgrade", *arguments, log=log, env=env))

    def begin(self):
        """Steps 1 and 2. The command has held the `gap` groups, and found that there is more to do."""
        self.upgrade_one_node()
        command = self.start_upgrade()
        wait_until(lambda: "reload varve-node" in command.log.read_text(), "the command to say what is left")
        return command

    def reload_node(self, name, program=VARVE):
        self.installed[name] = program
        pid = self.nodes[name].pid if name in self.nodes else self.lab.process(name)["pid"]
        run(program, "node", "prepare", pid, env=self.lab.env_with(self.config_of(name)))

    def reload_host(self, name, wait=True, program=VARVE):
        host = self.hosts[name]
        log = self.lab.fresh_path(f"{name}-new").with_suffix(".log")
        standby = Background(program, *host.command[1:], "--replace", "--json", log=log, **host.options)
        self.standbys[name] = self.stack.enter_context(standby)
        if wait:
            wait_until(lambda: '"exports":' in log.read_text(), f"the reload of {name}")

    def reload_all(self, but=()):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.reload_node, set(self.installed) - set(but)))
            list(pool.map(self.reload_host, set(self.hosts) - set(but)))

    def end_respawned_splitters(self):
        for log in self.lab.dir.glob("*-new*.log"):
            for pid in re.findall(r"process (\d+) takes its place", log.read_text()):
                with suppress(OSError):
                    if str(self.lab.dir) in Path(f"/proc/{pid}/cmdline").read_text():
                        os.kill(int(pid), signal.SIGKILL)

    def use_new_commands(self):
        (self.lab.dir.parent / "bin/varve").unlink()
        (self.lab.dir.parent / "bin/varve").symlink_to(VARVE)

    def finish(self, command):
        assert command.process.wait(180) == 0, command.log.read_text()
        self.use_new_commands()

    def mark(self, name, *groups):
        self.points += [self.lab.bookmark(group, name) for group in groups]

    def assert_nothing_was_lost(self, load, *groups):
        lab = self.lab
        self.mark("after", *groups)
        load.finish()
        writes = load.writes()
        longest = (writes["ended"] - writes["sent"]).max()
        print(f"{len(writes)} writes, of which the longest waited {longest / SECOND:.2f} s")
        assert set(writes["outcome"]) == {ACKNOWLEDGED} and longest <= LONGEST_WAIT
        assert self.left_to_do() == {}
        for log in lab.dir.glob("*-new*.log"):
            # It may finish a comparison that a crash of the old splitter made due, but begins none.
            assert not re.search("copy|copied|will be compared", log.read_text())
        for group in groups:
            lab.wait(group, "shipped")
            shown = lab.group(group)
            assert shown["gaps"] == [] and shown["state"] == "protected"
            assert shown["policy"]["on_overload"] == ("gap" if group.startswith("gap") else "slow")
            for image in (latest := lab.restore(f"{group}@latest")).glob("*.img"):
                assert filecmp.cmp(image, lab.primary(f"{group}/{image.stem}"), shallow=False)
            shutil.rmtree(latest)
        for point in self.points:
            lab.assert_exact(point, from_store=point.name == "before")


@pytest.fixture
def make_site(make_lab, folder, monkeypatch):
    programs = folder / "bin"
    programs.mkdir()
    monkeypatch.setattr("lab.harness.estate.VARVE_LAB", programs / "varve-lab")
    for module in ("estate", "cluster"):
        monkeypatch.setattr(f"lab.harness.{module}.VARVE", programs / "varve")
    with ExitStack() as stack:

        def make(old=OLD, **options):
            (programs / "varve").symlink_to(old)
            shutil.copy(old.with_name("varve-lab"), programs)
            site = Site(make_lab(**options), stack, old)
            stack.callback(lambda: [node.kill() for node in site.nodes.values()])
            stack.callback(site.end_respawned_splitters)
            (supervisor := threading.Thread(target=site.supervise)).start()
            stack.callback(supervisor.join)
            stack.callback(site.ending.set)
            return site

        yield make


@pytest.fixture
def site(make_site):
    """Each of its two groups lies across both hosts."""
    site = make_site()
    site.lab.create_group("slow")
    site.lab.create_group("gap", **GAP)
    for host in ("a", "b"):
        site.add_host(host, f"slow/{host}", f"gap/{host}")
    return site


def slow_link(port, delay):
    """Returns a port that leads to that one, and delays its answers."""
    listener = socket.create_server(("127.0.0.1", 0))

    def forward(source, sink, delay):
        with suppress(OSError):
            while data := source.recv(MiB):
                time.sleep(delay)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for way in ((near, far, 0), (far, near, delay)):
                threading.Thread(target=forward, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def start_load(site, *hosts):
    load = site.lab.load(*(site.hosts[name] for name in hosts or site.hosts), rate="2MB/s", **AWKWARD)
    site.mark("before", "slow", "gap")
    return load


def keys_without_a_seal(lab):
    values = {b64decode(key).decode(): b64decode(value) for key, value in Etcd(lab).dump()["values"].items()}
    return {key for key, value in values.items() if value and without_seal(value) == value}


def test_an_upgrade_under_load_stops_nothing(site):
    lab, load = site.lab, start_load(site)
    command = site.begin()
    assert set(site.left_to_do()) == {"node2", "node3", "a", "b"}
    site.mark("midst", "slow", "gap")
    site.reload_all()
    site.finish(command)
    assert [host.process.wait(30) for host in site.hosts.values()] == [0, 0]
    for name in lab.names("etcd"):
        lab.kill(name, how=signal.SIGTERM)
        lab.start(name)
    releases = site.releases()
    assert {each["release"] for each in releases["nodes"] + releases["hosts"]} == {releases["release"]}
    site.assert_nothing_was_lost(load, "slow", "gap")
    lab.varve("check", "--read-data")
    assert not list(lab.dir.rglob("old-program*"))
    refusal = run(OLD, "group", "show", "slow", env=lab.env_with(lab.admin_config), expect=3)
    assert "of the protocol" in refusal.stderr
    wait_until(lambda: keys_without_a_seal(lab) == {"varve/protocol"}, "the old values to be sealed")


def test_an_upgraded_cluster_invites_hosts_and_limits_people(site):
    lab = site.lab
    start_load(site).finish()
    lab.wait("slow", "shipped")
    command = site.begin()
    site.reload_all()
    site.finish(command)
    for name in lab.names("etcd"):
        lab.kill(name, how=signal.SIGTERM)
        lab.start(name)
    token = lab.varve("invite", "c", "--groups", "slow").stdout.strip()
    run(VARVE, "join", token, "-o", joined := lab.dir / "c.toml", env=lab.env)
    lab.protect("slow/c", config=joined)
    limited = lab.dir / "ada.toml"
    lab.varve("enrol", "operator", "ada", "--groups", "slow", "-o", limited, config=lab.root / "cluster.toml")
    lab.try_restore("gap@before", lab.fresh_path("refused"), config=limited, expect=1)
    lab.try_restore("slow@before", images := lab.fresh_path("limited"), config=limited, expect=0)
    assert filecmp.cmp(images / "a.img", lab.restore("slow@before") / "a.img", shallow=False)


@pytest.mark.parametrize("missed", ["b", "node3"])
def test_the_switch_waits_for_what_was_missed_and_can_be_cancelled(site, missed):
    lab, load = site.lab, start_load(site)
    site.begin().kill()
    site.reload_all(but=[missed])
    wait_until(lambda: set(site.left_to_do()) == {missed}, "the others to be ready")
    assert "systemctl reload" in site.new("upgrade", "--timeout=1s", expect=3).stderr
    assert "--yes" in site.new("upgrade", "--without", missed, expect=2).stderr
    assert "neither" in site.new("upgrade", "--without", "typo", "--yes", expect=2).stderr
    if missed in site.installed:
        said = site.new("upgrade", "--without", missed, "--yes", "--timeout=1s", expect=3).stderr
        assert "logs move" in said
    assert lab.group("gap")["policy"]["on_overload"] == "slow"
    site.new("upgrade", "--cancel")
    assert lab.group("gap")["policy"]["on_overload"] == "gap"
    assert "varve/groups/gap" in keys_without_a_seal(lab)

    site.mark("midst", "slow", "gap")
    assert set(site.left_to_do()) == {missed, "node2", "node3"}
    site.reload_all(but=set(site.hosts) - {missed})
    site.finish(site.start_upgrade())
    site.assert_nothing_was_lost(load, "slow", "gap")


def test_a_reload_counts_only_until_its_package_is_taken_back_or_another_follows(site):
    load, program = start_load(site), site.lab.dir / "varve"
    command = site.begin()
    program.symlink_to(VARVE)
    site.reload_node("node2", program)
    site.reload_host("a", program=program)
    wait_until(lambda: set(site.left_to_do()) == {"node3", "b"}, "those two to be ready")
    program.unlink()
    program.symlink_to(OLD)
    assert site.standbys["a"].process.wait(60) == 1
    site.reload_all(but=["node2", "a"])
    earlier = site.standbys["b"]
    site.reload_host("b")
    assert earlier.process.wait(60) == 1
    wait_until(lambda: set(site.left_to_do()) == {"node2", "a"}, "those two to be waited for")
    assert not site.releases()["switched"]
    site.reload_all(but=["b"])
    site.finish(command)
    site.assert_nothing_was_lost(load, "slow", "gap")


def test_the_switch_is_called_off_if_a_host_does_not_hand_over(site):
    load = start_load(site, "a")
    command = site.begin()
    site.reload_all(but=["node3"])
    site.hosts["b"].pause()
    site.reload_node("node3")
    wait_until(lambda: "called off" in command.log.read_text(), "the first attempt to fail")
    site.hosts["b"].resume()
    site.mark("midst", "slow", "gap")
    site.finish(command)
    site.assert_nothing_was_lost(load, "slow", "gap")


@pytest.mark.parametrize("slow", ["b", "ab"])
def test_old_splitters_that_are_slow_in_every_attempt_only_delay_the_switch(site, slow):
    load = start_load(site, "a")
    command = site.begin()
    site.reload_all(but=["node3"])
    for attempt in range(1, 4):
        for name in slow:
            site.hosts[name].pause()
        if attempt == 1:
            site.reload_node("node3")
        said = site.log_of(site.desk).read_text
        wait_until(lambda: said().count("telling the hosts") == attempt, "an attempt", pause=0.01)
        time.sleep(4.5)
        for name in slow:
            site.hosts[name].resume()
        wait_until(lambda: "switching" in said() or said().count("called off") == attempt, "its end")
        if "switching" in said():
            break
        time.sleep(4)
    assert "switching" in said()
    site.finish(command)
    site.assert_nothing_was_lost(load, "slow", "gap")


def assert_writes_go_on(site, name):
    lab, data = site.lab, os.urandom(4096)
    wait_until(lambda: "serving " in site.standbys[name].log.read_text(), "the new splitter to serve", 180)
    for group in ("slow", "gap"):
        site.hosts[name].client(f"{group}/{name}").pwrite(data, 0)
        lab.wait(group, "protected")
        image = lab.restore(f"{group}@latest") / f"{name}.img"
        assert image.read_bytes().startswith(data)
        assert filecmp.cmp(image, lab.primary(f"{group}/{name}"), shallow=False)


def test_a_node_that_restarts_before_its_reload_stops_writes_only_until_the_switch(site):
    client = site.hosts["a"].client("slow/a")
    client.pwrite(b"kept", MiB)
    command = site.begin()
    site.installed["node2"] = VARVE
    site.kill_node("node2")
    wait_until(lambda: "writes wait" in site.left_to_do()["a"], "the command to say that writes wait")
    client.aio_pwrite(b"waits", 2 * MiB)
    site.reload_all(but=["node1", "node2"])
    site.finish(command)
    for name in site.hosts:
        assert_writes_go_on(site, name)
    assert site.hosts["a"].client("slow/a").pread(4, MiB) == b"kept"


def test_a_new_splitter_that_dies_before_it_hears_of_the_switch_is_run_again(site):
    command = site.begin()
    site.reload_all(but=["a"])
    # What the coordinator says arrives late, which widens that instant.
    port = slow_link(site.lab.process(site.desk)["ports"][0], 0.3)
    site.hosts["a"].command += ["--set", f"cluster.nodes=127.0.0.1:{port}"]
    site.reload_host("a")
    wait_until(lambda: site.has_said(site.desk, "switching the cluster"), "the switch", pause=0.01)
    site.standbys["a"].kill()
    site.finish(command)
    assert "the successor failed" in site.hosts["a"].log.read_text()
    assert_writes_go_on(site, "a")


STEPS = ("standing by", "holding", "switched")
VICTIMS = ("command", "waiting node", "other node", "etcd", "new splitter", "old splitter")

# A client loses its connection with the only process that has it, in an upgrade as at any other time.
ENDS_CLIENTS = {("standing by", "old splitter"), ("switched", "old splitter"), ("switched", "new splitter")}


@pytest.mark.parametrize(
    "step, victim", [(step, each) for step in STEPS for each in VICTIMS if (step, each) not in ENDS_CLIENTS]
)
def test_a_kill_at_each_step(site, step, victim):
    lab, load = site.lab, start_load(site, "a")
    command = site.begin()
    site.reload_all(but=["node3"])
    if step == "holding":
        site.hosts["b"].pause()
    if step != "standing by":
        site.reload_node("node3")
    if step == "holding":
        wait_until(lambda: "holds the clients" in site.standbys["a"].log.read_text(), "a to hold", pause=0.01)
    if step == "switched":
        wait_until(lambda: "has taken over" in site.hosts["a"].log.read_text(), "the switch", pause=0.01)

    {
        "command": command.kill,
        "waiting node": lambda: site.kill_node(site.desk),
        "other node": lambda: site.kill_node("node2"),
        "etcd": lambda: lab.kill(lab.etcd_leader()),
        "new splitter": site.standbys["a"].kill,
        "old splitter": site.hosts["a"].kill,
    }[victim]()

    site.hosts["b"].resume()
    if (step, victim) == ("standing by", "new splitter"):
        site.reload_host("a")
    if step == "standing by":
        site.reload_node("node3")
    site.finish(site.start_upgrade() if victim == "command" else command)
    site.assert_nothing_was_lost(load, "slow", "gap")


@pytest.mark.parametrize("state", ["old", "installed", "reloaded"])
@pytest.mark.parametrize("how", ["stop", "kill"])
def test_a_host_that_reboots_in_the_midst_opens_no_gap(site, state, how):
    """With only the package installed it waits for the switch. Otherwise it serves, on the old release."""
    load, host = start_load(site, "a"), site.hosts["b"]
    host.client("gap/b").pwrite(bytes(4096), 0)
    command = site.begin()
    site.reload_all(but=["node3", "b"])
    if state == "reloaded":
        site.reload_host("b")
        site.standbys["b"].kill()
    getattr(host, how)()
    host.command[0] = str(OLD if state == "old" else VARVE)
    host.start(wait=state != "installed")
    if state != "installed":
        host.client("gap/b").pwrite(bytes(4096), 0)
        wait_until(lambda: "b" in site.left_to_do(), "its old splitter to be noticed")
        site.reload_host("b")
    site.reload_node("node3")
    site.finish(command)
    wait_until(host.accepts_connections if state == "installed" else lambda: True, "it to serve")
    host.client("gap/b").pwrite(bytes(4096), 0)
    site.assert_nothing_was_lost(load, "slow", "gap")


def test_a_host_that_is_left_out_after_the_groups_were_held_waits_and_opens_no_gap(site):
    load, host = start_load(site, "a"), site.hosts["b"]
    site.begin().kill()
    host.kill()
    site.reload_all(but=["b"])
    site.finish(site.start_upgrade("--without", "b", "--yes"))
    assert set(site.left_to_do()) == {"b"}
    host.start(wait=False)
    wait_until(lambda: "of the protocol" in host.log.read_text(), "the old splitter to say why it waits")
    assert "alone" not in host.log.read_text()
    host.kill()
    host.command[0] = str(VARVE)
    host.start()
    wait_until(lambda: not site.left_to_do(), "the host to be announced")
    site.assert_nothing_was_lost(load, "slow", "gap")


def test_a_slow_host_that_has_stopped_is_named_but_not_waited_for(site):
    site.lab.create_group("idle")
    assert site.add_host("c", "idle/c").stop() == 0
    site.lab.wait("idle", "shipped")
    command = site.begin()
    site.reload_all(but=["c"])
    site.finish(command)
    assert set(site.left_to_do()) == {"c"}
    site.new("upgrade", "--timeout=20s")


def test_no_moment_is_served_of_a_stopped_gap_host_that_writes_alone_on_the_old_release(site):
    lab, host = site.lab, site.hosts["b"]
    assert host.stop() == 0
    site.begin().kill()
    site.reload_all(but=["b"])
    wait_until(lambda: "start alone" in site.left_to_do().get("b", ""), "the stopped host to be named")
    site.new("upgrade", "--timeout=1s", expect=3)
    site.finish(site.start_upgrade("--without", "b", "--yes"))

    host.start()
    host.client("gap/b").pwrite(b"alone", 0)
    assert lab.varve("bookmark", "create", "gap", "lacking", expect=None).returncode != 0
    assert lab.try_restore("gap@-1s", lab.fresh_path("refused")).returncode != 0
    assert host.stop() == 0
    host.command[0] = str(VARVE)
    host.start()
    lab.wait("gap", "protected")
    assert (lab.restore("gap@latest") / "b.img").read_bytes().startswith(b"alone")


@pytest.mark.parametrize(
    "old, code, words",
    [(OLD, 1, "install the new release"), pytest.param(OLDER, 6, "malformed", marks=from_older)],
    ids=["last", "older"],
)
def test_a_node_that_is_left_out_ends_and_cannot_start_on_the_old_release(make_site, old, code, words):
    site = make_site(old, nodes=4)
    lab = site.lab
    lab.create_group("slow")
    lab.create_group("gap", **GAP)
    site.add_host("a", "slow/a", "gap/a")
    lab.varve("node", "drain", "node4")
    load = start_load(site)
    site.down.add("node4")
    lab.stopped.add("node4")
    site.begin().kill()
    site.reload_all(but=["node4"])
    site.finish(site.start_upgrade("--without", "node4", "--yes"))
    assert not lab.process("node4")["pid"]
    assert (
        words in run(old, "node", env=lab.env_with(site.config_of("node4")), expect=code, timeout=60).stderr
    )
    assert set(site.left_to_do()) == {"node4"}
    site.installed["node4"] = VARVE
    site.down.clear()
    wait_until(lambda: not site.left_to_do(), "the node to join")
    site.assert_nothing_was_lost(load, "slow", "gap")


@from_older
@pytest.mark.parametrize(
    "case", ["slow", "slow-and-the-nodes-stop", "slow-and-a-peer-copies", "gap", "gap-and-a-peer-is-stopped"]
)
def test_the_advice_after_an_older_splitters_crash_loses_no_write_and_ends_the_refusal(make_site, case):
    site = make_site(OLDER, store_latency="2ms-10ms", store_list_delay="0s")
    lab = site.lab
    lab.create_group("g", **(GAP if case.startswith("gap") else {}))
    host, primary = site.add_host("a", "g/a"), lab.primary("g/a")
    if "peer" in case:
        peer = site.add_host("b", "g/b")
        peer.stop()
    if "copies" in case:
        lab.primary("g/b").write_bytes(os.urandom(4 * MiB))
        peer.command.append("--copy-rate=10KB/s")
        peer.start()
    client, flushed, unflushed = host.client("g/a"), os.urandom(MiB), os.urandom(4096)
    client.pwrite(flushed, 0)
    client.flush()
    client.pwrite(unflushed, 2 * MiB)
    host.kill()
    with primary.open("r+b") as file:  # As a power cut would.
        os.pwrite(file.fileno(), bytes(len(unflushed)), 2 * MiB)
    if "copies" in case:
        peer.stop()

    if case == "slow":
        site.begin().kill()
        site.reload_all(but=["a"])
        site.finish(site.start_upgrade("--without", "a", "--yes"))
    else:
        site.installed = dict.fromkeys(site.installed, VARVE)
        lab.kill(*site.installed, how=signal.SIGTERM)
        site.use_new_commands()
        wait_until(lambda: site.new("status", expect=None).returncode in (0, 1), "the cluster", 120, pause=1)
    host.command[0] = str(VARVE)
    with pytest.raises(AssertionError):
        host.start()
    refusal = host.log.read_text().rpartition("a splitter of an earlier release crashed")[2]
    restore = re.search(r"`varve (restore \S+ --onto) a=PRIMARY`", refusal)
    if case != "gap":  # There it depends on whether the splitter vouched after its last write.
        assert bool(restore) == (case in ("slow", "slow-and-the-nodes-stop")), refusal
    if restore:
        lab.varve(*restore[1].split(), f"a={primary}", "--yes")
    else:
        host.command += re.search(r"`(--supersede \S+)`", refusal)[1].split()
    host.start()
    client = host.client("g/a")
    assert client.pread(MiB, 0) == flushed
    assert (client.pread(len(unflushed), 2 * MiB) == unflushed) == bool(restore)


def test_a_cluster_that_has_stopped_switches_by_itself_with_its_unshipped_writes(site):
    lab = site.lab
    lab.set_store(errors=1)
    load = start_load(site)
    site.mark("unshipped", "slow", "gap")
    load.finish()
    assert [host.stop() for host in site.hosts.values()] == [0, 0]
    site.installed = dict.fromkeys(site.installed, VARVE)
    lab.kill(*site.installed, how=signal.SIGTERM)
    site.use_new_commands()
    lab.set_store(errors=0)
    wait_until(lambda: site.new("status", expect=None).returncode == 0, "the cluster", 120)
    for host in site.hosts.values():
        host.command[0] = str(VARVE)
        host.start()
    for group in ("slow", "gap"):
        lab.wait(group, "protected")
        lab.wait(group, "shipped")
        assert lab.group(group)["gaps"] == []
    for point in site.points:
        lab.assert_exact(point, from_store=True)


@from_older
def test_a_point_that_the_old_release_spoiled_is_whole_once_its_objects_are_back(make_site):
    """With a segment away for 384 commits, and then the newest, it made a checkpoint without a fallback."""
    site = make_site(
        OLDER, store_latency="1ms-5ms", store_errors=0, store_list_delay="0s", set="node.upload_cache=0"
    )
    lab, away = site.lab, {}
    folder = lab.data_dir(lab.names("store")[0]) / "objects/varve/timelines"
    lab.create_group("g")
    host = site.add_host("h", "g/v", size=64 * MiB)
    assert host.stop() == 0
    host.command += ["--copy-rate", "100KB/s"]  # So that the volume is not copied again meanwhile.
    host.start()
    client = host.client("g/v")

    def commit(size=4096):
        """Returns the objects that it added."""
        before = set(folder.rglob("*+object"))
        client.pwrite(os.urandom(size), 0)
        lab.wait("g", "shipped")
        return set(folder.rglob("*+object")) - before

    def hide(segment):
        away[segment] = segment.rename(lab.fresh_path("away"))

    commit(30 * MiB)
    hide(min(commit()))
    hide(max([commit() for _ in range(400)][-1]))
    with lab.start_varve("check"):
        wait_until(
            lambda: "ranges were lost" in lab.try_restore("g@latest", lab.fresh_path("x"), True).stderr,
            "the checkpoint",
        )
    point, image = lab.bookmark("g", "month-end", "--pin"), lab.primary("g/v").read_bytes()
    commit()
    client.shutdown()
    host.stop()
    site.installed = dict.fromkeys(site.installed, VARVE)
    lab.kill(*site.installed)
    for segment, place in away.items():
        place.rename(segment)
    site.use_new_commands()
    wait_until(lambda: site.new("group", "show", "g", expect=None).returncode == 0, "the cluster", 120)
    assert lab.try_restore(point, lab.fresh_path("x")).returncode == 6

    lab.varve("check", expect=None)
    lab.varve("check", "--read-data")
    lab.varve("gc")
    for from_store in (False, True):
        assert (lab.restore(point, from_store) / "v.img").read_bytes() == image


def test_an_estate_with_postgresql(make_site):
    """scripts/upgrade --large makes it 12 nodes and 100 hosts."""
    nodes, hosts = map(int, os.environ.get("VARVE_UPGRADE_SIZE", "4,6").split(","))
    if not PROGRAMS or not CAN_MOUNT:
        pytest.skip("it needs PostgreSQL, root and FUSE")
    site = make_site(nodes=nodes, journal_size="128MiB")
    lab = site.lab
    groups = [f"{'gap' if number % 2 else 'slow'}{number}" for number in range(hosts // 2)]
    for group in groups:
        lab.create_group(group, **(GAP if group.startswith("gap") else {}))
    for number in range(hosts - 1):
        site.add_host(f"h{number}", f"{groups[number // 2]}/v{number}", size=MiB, wait=False)
    for group in groups:
        lab.wait(group, "protected")
    load = lab.load(*site.hosts.values(), rate="4MB/s", **AWKWARD)
    lab.create_group("pg")
    host = site.add_host("db", "pg/data", "pg/wal", size=256 * MiB)
    with postgres(host.uri("pg/data"), host.uri("pg/wal"), create=True) as database:
        database.tool("pgbench", "--initialize")
        database.sql("create extension amcheck")
        with database.start_tool("pgbench", "--client=2", "--rate=50", "--time=3600") as pgbench:
            site.mark("before", *groups)
            command = site.begin()
            site.reload_all()
            site.finish(command)
            committed = int(database.sql("select count(*) from pgbench_history"))
            point = lab.bookmark("pg", "after")
            assert pgbench.running() and committed > 0
    site.assert_nothing_was_lost(load, *groups)
    assert lab.group("pg")["gaps"] == []
    with lab.serve(point, "--writable") as server, postgres(
        server.uri("pg/data"), server.uri("pg/wal")
    ) as copy:
        copy.tool("pg_amcheck", "--heapallindexed", "--parent-check")
        assert int(copy.sql("select count(*) from pgbench_history")) >= committed
        sums = ("abalance) from pgbench_accounts", "delta) from pgbench_history")
        assert len({copy.sql(f"select sum({column}") for column in sums}) == 1


@from_older
def test_a_fill_that_is_under_way_loses_no_write(make_site, folder):
    site = make_site(OLDER)
    lab, content = site.lab, os.urandom(24 * MiB)
    lab.create_group("g")
    lab.primary("g/v").write_bytes(content)
    lab.protect("g/v").stop()
    lab.wait("g", "shipped")
    lab.set_store(bandwidth="200KB/s")
    target, state = folder / "v.img", folder / "fill"
    fill = lab.serve("g@latest", "--fill", f"v={target}", "--state", state, "--from-store", lab.kit)
    fill.client("g/v").pwrite(b"mine", 9 * MiB)
    fill.kill()
    assert "filled:" not in fill.log.read_text()
    lab.set_store(bandwidth="400MB/s")
    command = site.begin()
    site.reload_all()
    wait_until(lambda: "is switched" in command.log.read_text(), "the switch", 180)
    site.use_new_commands()
    lab.wait("g", "shipped")

    protect = ("protect", "--config", lab.host_config, f"--listen=unix:{folder}/s", f"g/v={target}")
    protect += ("--finish-fill", state)
    refusal = lab.varve(*protect, "--state", folder / "host", expect=2).stderr
    protect += ("--supersede", re.search("--supersede ([^`]+)", refusal)[1])
    host = lab.start_varve(*protect, "--state", folder / "host")
    wait_until(lambda: "is filled" in host.log.read_text(), "the fill", 180)
    lab.wait("g", "protected")
    content = content[: 9 * MiB] + b"mine" + content[9 * MiB + 4 :]
    assert target.read_bytes() == content == (lab.restore("g@latest") / "v.img").read_bytes()
    host.stop()
    lab.varve(*protect, "--state", folder / "lost", expect=2)  # It would fill over later writes.
