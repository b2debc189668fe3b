"""Strikes a lab with one fault after another, and insists that it recovers from each by itself."""

import itertools
import json
import time
from collections.abc import Iterator

from lab.harness.programs import wait_until
from lab.promises.events import Fault, note, say
from lab.promises.faults import Kind
from lab.promises.victims import Victims

PATIENCE = 120


def _shuffled(kinds: list[Kind], victims: Victims) -> Iterator[Kind]:
    """Deals from a deck, so that a short run meets as many kinds as it can."""
    yield from victims.rng.sample(kinds, len(kinds))
    deck = [kind for kind in kinds for _ in range(kind.weight)]
    while True:
        yield from victims.rng.sample(deck, len(deck))


def _await_writes(victims: Victims, when: str) -> None:
    """A write reaches its primary only once it is saved, or once its group has given up waiting."""
    for host in victims.hosts.values():
        for path in map(victims.lab.primary, host.volumes):
            changed = path.stat().st_mtime_ns
            wait_until(
                lambda: path.stat().st_mtime_ns != changed, f"a write to {path} {when}", PATIENCE, 0.01
            )


def _await_health(victims: Victims, when: str) -> None:
    def lag_is_known(group: str) -> bool:
        result = victims.lab.varve("group", "show", group, "--json", expect=None)
        return result.returncode == 0 and json.loads(result.stdout)["lag_seconds"] is not None

    for group in victims.groups:
        victims.lab.wait(group, "protected", PATIENCE)
        wait_until(lambda: lag_is_known(group), f"the lag of {group} to be known {when}", PATIENCE)
    _await_writes(victims, when)
    dead = [process["name"] for process in victims.lab.processes() if not process["pid"]]
    dead += [name for name, host in victims.hosts.items() if not host.running()]
    if dead:
        raise AssertionError(f"{' and '.join(dead)} died {when}")


def strike(victims: Victims, kinds: list[Kind], count: int) -> None:
    for number, kind in enumerate(itertools.islice(_shuffled(kinds, victims), count), 1):
        start = time.time_ns()
        with kind.strike(victims) as targets:
            say(f"fault {number} of {count}: {kind.name}: {targets}")
            time.sleep(victims.rng.choice([0, 0.3, 1, 2, 5]) * victims.rng.uniform(0.7, 1.3))
            if kind.max_wait is not None and victims.rng.random() < 0.7:  # else it may end in mid-failover
                _await_writes(victims, f"during {kind.name}")
        _await_health(victims, f"after {kind.name}")
        costs = (kind.copies_lost, kind.meddles_with, kind.loses_state, " ".join(victims.groups_of(targets)))
        note(victims.lab.dir, Fault(kind.name, start, time.time_ns(), kind.max_wait, targets, *costs))
        for group in victims.groups if kind.costs_a_copy else ():
            victims.lab.wait(group, "shipped", PATIENCE)
        time.sleep(victims.rng.uniform(0, 1))
