"""The faults. Each is a generator: it strikes, yields its victims while it lasts, and undoes itself.

Only those with `copies_lost`, `meddles_with` or `loses_state` may cost a `slow` group a gap.
"""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass

import numpy as np

from lab.harness.points import Point
from lab.harness.programs import BIN, wait_until
from lab.promises import disks, mistakes
from lab.promises.editor import MEDDLED
from lab.promises.victims import Victims

# The longest wait of a write, in seconds.
UNDISTURBED, AFTER_CRASH, AFTER_SILENCE, UNTIL_UNDONE = 1.0, 1.0, 2.0, None


@dataclass(frozen=True)
class Kind:
    name: str
    script: Callable[[Victims], Iterator[str]]
    max_wait: float | None
    weight: int = 1
    costs_a_copy: bool = False  # so all must be shipped before the next fault
    partition: bool = False
    copies_lost: int = 0
    meddles_with: str = ""
    loses_state: bool = False

    def strike(self, victims: Victims) -> AbstractContextManager[str]:
        return contextmanager(self.script)(victims)


def _flip(v: Victims) -> Iterator[str]:
    return v.damaged(v.node(), lambda folder: disks.flip_bits(folder.rglob("*"), v.rng))


def _link(v: Victims) -> Iterator[str]:
    first, second = v.lab.group(v.rng.choice(v.groups))["journal_nodes"][:2]
    return v.cut([first], [second])


def _rot_caches(v: Victims) -> Iterator[str]:
    for folder in map(v.lab.data_dir, v.nodes):
        with suppress(FileNotFoundError):  # the node runs, and may just have removed it
            disks.flip_bits((path for path in folder.rglob("*") if path.parent.name != "journal"), v.rng, 200)
    yield " ".join(v.nodes)


def _lose_catalogue(v: Victims) -> Iterator[str]:
    """The store loses one of the two objects that hold a group's newest catalogue."""
    series = sorted(v.lab.data_dir(v.store[0]).glob("objects/*/catalogues/*/"))
    lost = max(v.rng.choice(series).glob("?" * 16 + "+object"))
    lost.unlink(missing_ok=True)
    yield f"{lost.parent.name}/{lost.name}"


def _move(v: Victims) -> Iterator[str]:
    group = v.rng.choice(v.groups)
    nodes = v.rng.sample(v.nodes, v.lab.group(group)["policy"]["copies"])
    v.lab.varve("group", "move", group, *nodes, expect=None)  # one may not be back from the last fault yet
    yield f"{group} to {' '.join(nodes)}"


def _drain(v: Victims) -> Iterator[str]:
    node = v.node()
    v.lab.varve("node", "drain", node)
    yield node
    v.lab.varve("node", "add", node)


def _replace_splitter(v: Victims) -> Iterator[str]:
    name = v.host()
    v.hosts[name].replace()
    yield name


def _settle(v: Victims) -> None:
    """From here on every write has all its copies, and what came before is out of a gap's reach."""
    for group in v.groups:
        wait_until(lambda: not v.lab.group(group)["degraded"], f"{group} to have all its copies", 120)
    for group in v.groups:
        v.lab.wait(group, "shipped", 180)


def _wipe_two(v: Victims) -> Iterator[str]:
    _settle(v)
    nodes = v.lab.group(v.rng.choice(v.groups))["journal_nodes"][:2]
    v.kill(*nodes)
    yield " ".join(nodes)
    for node in nodes:
        disks.wipe(v.lab.data_dir(node))
    v.start(*nodes)


def _lose_state(v: Victims) -> Iterator[str]:
    """Nothing shows that the primaries are the log's own, so the host's groups may each get a gap."""
    _settle(v)
    host = v.host()
    with contextmanager(v.stopped)(host):
        yield host
        stopped = time.time_ns()
        disks.wipe(v.hosts[host].log.with_suffix(""))
    for group in v.groups:
        if v.lab.group(group)["policy"]["on_overload"] == "slow":  # else it may have started alone
            mistakes.require_no_gap_at(v, Point.at(group, stopped), f"{host} started without its state")


def forget(v: Victims, *, dying: list[str], unseen_by: list[str], states: bool = False) -> Iterator[str]:
    """Every node's disk forgets its last moments. `dying` die too, and `unseen_by` were down already.

    With `states`, the dying hosts' state directories go back to the same instant. One that is older than the
    journals would look like a clone's, and be refused.
    """
    _settle(v)
    hosts = [v.hosts[name] for name in dying if states]
    folders = [host.log.with_suffix("") for host in hosts] + [v.lab.data_dir(node) for node in v.nodes]
    v.kill(*unseen_by)
    v.lab.pause(*v.nodes)
    for host in hosts:
        host.pause()
    for folder in folders:
        disks.copy_over(folder, v.lab.dir / f"synced-{folder.name}")
    v.lab.resume(*v.nodes)
    for host in hosts:
        host.resume()
    time.sleep(v.rng.uniform(0.3, 2))
    v.kill(*v.nodes, *dying)
    for folder in folders:
        shutil.rmtree(folder)
        (v.lab.dir / f"synced-{folder.name}").rename(folder)
    yield " ".join([*unseen_by, *v.nodes, *dying])
    v.start(*unseen_by, *v.nodes, *dying)


def _step_clocks(v: Victims) -> Iterator[str]:
    """Of the largest minority, all by the same step, as when they share a machine or a time server."""
    nodes, setting = v.rng.sample(v.nodes, (len(v.nodes) - 1) // 2), v.lab.fresh_path("clock")
    np.zeros(1, np.int64).tofile(setting)
    seconds = np.memmap(setting, np.int64)
    for node in nodes:  # a process gets a clock of its own only when it starts
        _settle(v)
        v.kill(node)
        v.start(node, env={"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(setting)})
    _settle(v)
    seconds[0] = v.rng.choice([3, 60, 600]) * v.rng.choice([-1, 1])
    time.sleep(10)
    yield f"{' '.join(nodes)} by {seconds[0]} s"
    seconds[0] = 0


def _fill_journals(v: Victims) -> Iterator[str]:
    v.lab.set_store(errors=1)
    # The state would say `not-shipping` first.
    wait_until(
        lambda: any(v.lab.group(group)["write_limit"] is not None for group in v.groups), "full journals", 300
    )
    time.sleep(v.rng.uniform(0, 10))
    victim = v.rng.choice([v.node(), v.host()])
    v.kill(victim)
    yield f"store, then {victim}"
    v.lab.set_store(errors=0.01)
    v.start(victim)


ALL_COPIES = 5
OVERLOAD = Kind("fill journals", _fill_journals, UNTIL_UNDONE, weight=20)  # takes small journals

KINDS = [
    Kind("kill node", lambda v: v.down(v.node()), AFTER_CRASH, weight=4),
    Kind("pause node", lambda v: v.paused(v.node()), AFTER_SILENCE, weight=3),
    Kind("wipe node", lambda v: v.damaged(v.node(), disks.wipe), AFTER_CRASH, weight=2, costs_a_copy=True),
    Kind("stale node", lambda v: v.rolled_back(v.node()), AFTER_SILENCE, weight=2, costs_a_copy=True),
    Kind("flip bits", _flip, AFTER_CRASH, weight=2, costs_a_copy=True),
    Kind("isolate node", lambda v: v.cut([v.node()], v.everything), AFTER_SILENCE, weight=2, partition=True),
    Kind("mute node", lambda v: v.cut([v.node()], v.everything, hears=False), AFTER_SILENCE, partition=True),
    Kind(
        "deafen node", lambda v: v.cut([v.node()], v.everything, sends=False), AFTER_SILENCE, partition=True
    ),
    Kind("cut node from node", _link, AFTER_SILENCE, partition=True),
    Kind("cut node from etcd", lambda v: v.cut([v.node()], v.etcd), AFTER_SILENCE, partition=True),
    Kind("cut node from store", lambda v: v.cut([v.node()], v.store), UNDISTURBED, partition=True),
    Kind("cut host from node", lambda v: v.cut([v.host()], [v.node()]), UNTIL_UNDONE, partition=True),
    Kind("isolate host", lambda v: v.cut([v.host()], v.everything), UNTIL_UNDONE, partition=True),
    Kind("kill two nodes", lambda v: v.down(*v.rng.sample(v.nodes, 2)), UNTIL_UNDONE),
    Kind("kill node in failover", lambda v: v.node_while(v.paused(v.node())), UNTIL_UNDONE, weight=2),
    Kind("kill node and host", Victims.node_then_host, UNTIL_UNDONE, weight=2),
    Kind("kill node without etcd", lambda v: v.node_while(v.down(*v.etcd)), UNTIL_UNDONE),
    Kind("kill node without store", lambda v: v.node_while(v.store_with(errors=1)), AFTER_CRASH),
    Kind("kill etcd member", lambda v: v.down(v.rng.choice(v.etcd)), UNDISTURBED),
    Kind("pause etcd member", lambda v: v.paused(v.rng.choice(v.etcd)), UNDISTURBED),
    Kind("wipe etcd member", lambda v: v.damaged(v.rng.choice(v.etcd), disks.wipe), UNDISTURBED),
    Kind("stale etcd member", lambda v: v.rolled_back(v.rng.choice(v.etcd)), UNDISTURBED),
    Kind("kill etcd", lambda v: v.down(*v.etcd), UNDISTURBED),
    Kind("store outage", lambda v: v.store_with(errors=1), UNDISTURBED),
    Kind("slow store", lambda v: v.store_with(errors=0.3, bandwidth="1MB/s"), UNDISTURBED),
    Kind("kill store", lambda v: v.down(*v.store), UNDISTURBED),
    Kind("pause store", lambda v: v.paused(*v.store), UNDISTURBED),
    Kind("kill splitter", lambda v: v.down(v.host()), UNTIL_UNDONE, weight=2),
    Kind("pause splitter", lambda v: v.host_paused(v.host()), UNTIL_UNDONE),
    Kind("crash host", lambda v: v.host_crash(v.host()), UNTIL_UNDONE, weight=2),
    Kind("kill cluster", lambda v: v.down(*v.etcd, *v.nodes), UNTIL_UNDONE),
    Kind("kill everything", lambda v: v.down(*v.everything), UNTIL_UNDONE),
    Kind("rot caches", _rot_caches, UNDISTURBED),
    Kind("lose catalogue", _lose_catalogue, UNDISTURBED),
    Kind("move group", _move, AFTER_CRASH),
    Kind("drain node", _drain, AFTER_CRASH),
    Kind("restart node", lambda v: v.stopped(v.node()), AFTER_CRASH),
    Kind("slow node", lambda v: v.stuttering(v.node()), AFTER_SILENCE, weight=2),
    Kind("restart splitter", lambda v: v.stopped(v.host()), UNTIL_UNDONE),
    Kind("lose host's state", _lose_state, UNTIL_UNDONE, costs_a_copy=True, loses_state=True),
    Kind("wipe two nodes", _wipe_two, UNTIL_UNDONE, costs_a_copy=True, copies_lost=2),
    *(
        Kind(name, script, UNTIL_UNDONE, costs_a_copy=True, copies_lost=ALL_COPIES)
        for name, script in {
            "forget": lambda v: forget(v, dying=[], unseen_by=[]),
            "forget with hosts": lambda v: forget(v, dying=[*v.hosts], unseen_by=[]),
            "forget without etcd": lambda v: forget(v, dying=[*v.hosts], unseen_by=v.etcd),
        }.items()
    ),
    Kind("give up a host", mistakes.give_up_too_soon, UNTIL_UNDONE),
    Kind("replace splitter", _replace_splitter, AFTER_CRASH),
    Kind("step clocks", _step_clocks, AFTER_CRASH),
    Kind("clone host", mistakes.clone_host, UNDISTURBED),
    Kind("revert host's disks", mistakes.revert_disks, UNTIL_UNDONE, weight=3, meddles_with=MEDDLED),
    Kind("write a primary", mistakes.write_primary, UNTIL_UNDONE, weight=2, meddles_with=MEDDLED),
]
