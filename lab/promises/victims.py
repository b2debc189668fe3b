"""The parts of a lab, and the faults that strike one of them. See faults.py for their form."""

import random
import re
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psutil

from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.promises import disks
from lab.promises.editor import Editor
from lab.promises.partition import Switch

SELDOM_SYNCED = (".look", ".tally")


def _notes(state: Path) -> dict[str, bytes]:
    """Not the files that change with every write: under load they never stand still."""
    busy = (*SELDOM_SYNCED, ".tally-synced", ".intents")
    return {file.name: file.read_bytes() for file in state.iterdir() if file.suffix not in busy}


class Victims:
    """The parts of a lab, by name, and what can be done to each."""

    def __init__(self, lab: Lab, hosts: list[NbdServer], rng: random.Random, partitions: bool) -> None:
        self.lab = lab
        self.rng = rng
        self.hosts = {host.log.stem: host for host in hosts}
        self.editors: dict[str, Editor] = {}  # by group, while they write
        self.groups = sorted({volume.split("/")[0] for host in hosts for volume in host.volumes})
        self.nodes, self.etcd, self.store = (lab.names(role) for role in ("node", "etcd", "store"))
        self.everything = [*self.store, *self.etcd, *self.nodes, *self.hosts]
        self.switch = Switch(self.everything) if partitions else None
        if self.switch:
            self.kill(*self.everything)
            self.start(*self.everything)
            for process in lab.processes():
                self.switch.learn_ports(process["name"], process["pid"])

    def node(self) -> str:
        """A group's leader, or less often a follower."""
        group = self.lab.group(self.rng.choice(self.groups))
        return str(self.rng.choice([group["leader"], *group["journal_nodes"]]))

    def host(self) -> str:
        return self.rng.choice(list(self.hosts))

    def host_of(self, volume: str) -> str:
        return next(name for name, host in self.hosts.items() if volume in host.volumes)

    def groups_of(self, targets: str) -> list[str]:
        """Those of the hosts that a fault names."""
        hosts = [self.hosts[name] for name in re.findall(r"\w+", targets) if name in self.hosts]
        return sorted({volume.split("/")[0] for host in hosts for volume in host.volumes})

    def kill(self, *names: str) -> None:
        self.lab.kill(*(name for name in names if name not in self.hosts))
        for name in self.hosts.keys() & names:
            self.hosts[name].kill()

    def start(self, *names: str, env: dict[str, str] | None = None) -> None:
        """`env` is added for the lab's own processes."""

        def start_one(name: str) -> None:
            group = self.switch.gids[name] if self.switch else None
            if name in self.hosts:
                self.hosts[name].options["group"] = group
                self.hosts[name].start()
            else:
                self.lab.start(name, group=group, env=self.lab.env | (env or {}))

        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(start_one, names))

    def down(self, *names: str) -> Iterator[str]:
        self.kill(*names)
        yield " ".join(names)
        self.start(*names)

    def paused(self, *names: str) -> Iterator[str]:
        self.lab.pause(*names)
        yield " ".join(names)
        self.lab.resume(*names)

    def stopped(self, name: str) -> Iterator[str]:
        """Cleanly, as for an upgrade."""
        if name not in self.hosts:
            self.lab.kill(name, how=signal.SIGTERM)
        elif code := self.hosts[name].stop():
            raise AssertionError(f"{name} stopped with exit code {code}")
        yield name
        self.start(name)

    def stuttering(self, name: str) -> Iterator[str]:
        """It runs for moments between pauses that may each be too short to look like silence."""
        process, over = psutil.Process(self.lab.process(name)["pid"]), threading.Event()
        pause = self.rng.uniform(0.1, 0.9)

        def stutter() -> None:
            while not over.wait(0.03):
                process.suspend()
                over.wait(pause)
                process.resume()

        thread = threading.Thread(target=stutter, daemon=True)
        thread.start()
        yield f"{name} for {pause:.2f} s at a time"
        over.set()
        thread.join()

    def damaged(self, name: str, damage: Callable[[Path], None]) -> Iterator[str]:
        self.kill(name)
        yield name
        damage(self.lab.data_dir(name))
        self.start(name)

    def rolled_back(self, name: str) -> Iterator[str]:
        """Comes back with its disk as it was at an earlier crash: the last one of this kind, or just now."""
        folder, old = self.lab.data_dir(name), self.lab.dir / f"old-disk-of-{name}"
        if not old.exists() or self.rng.random() < 0.5:
            self.lab.pause(name)
            disks.copy_over(folder, old)
            self.lab.resume(name)
            time.sleep(self.rng.uniform(0, 2))
        yield from self.damaged(name, lambda _: disks.copy_over(old, folder))

    def cut(
        self, side: list[str], others: list[str], sends: bool = True, hears: bool = True
    ) -> Iterator[str]:
        assert self.switch
        pairs = [(one, other) for one in side for other in others if other not in side]
        with self.switch.cut([*(pairs if sends else ()), *((b, a) for a, b in pairs if hears)]):
            yield " ".join(side) + ("" if others == self.everything else " from " + " ".join(others))

    def store_with(self, **changed: object) -> Iterator[str]:
        self.lab.set_store(**changed)
        yield "store"
        self.lab.set_store(errors=0.01, bandwidth="400MB/s")

    def snapshot(self, name: str) -> dict[Path, Path]:
        """Copies of a running host's disks, in a new folder: its state directory, then its primaries."""
        host, folder = self.hosts[name], self.lab.fresh_path("snapshot")
        paths = [host.log.with_suffix(""), *map(self.lab.primary, host.volumes)]
        copies = {path: folder / str(index) for index, path in enumerate(paths)}
        folder.mkdir()
        host.pause()
        for path, copy in copies.items():
            disks.copy_over(path, copy)
        host.resume()
        return copies

    def host_crash(self, name: str) -> Iterator[str]:
        """A host's files that are seldom synced forget their last moments. Its primaries lose nothing.

        No power cut goes back past a saved note, so it waits for a stretch without one.
        """
        host, state = self.hosts[name], self.hosts[name].log.with_suffix("")
        while True:
            snapshot = self.snapshot(name)
            time.sleep(self.rng.uniform(0, 1))
            host.pause()
            if _notes(state) == _notes(snapshot[state]):
                break
            host.resume()
            shutil.rmtree(snapshot[state].parent)
        self.kill(name)
        old_state = snapshot[state]
        for file in old_state.iterdir():
            if file.suffix in SELDOM_SYNCED:
                disks.copy_over(file, state / file.name)
        shutil.rmtree(old_state.parent)
        yield name
        self.start(name)

    def host_paused(self, name: str) -> Iterator[str]:
        self.hosts[name].pause()
        yield name
        self.hosts[name].resume()

    def node_then_host(self) -> Iterator[str]:
        """The host that knew how far the log had got dies with the node that led it."""
        yield from self.down(self.node(), self.host())

    def node_while(self, first: Iterator[str]) -> Iterator[str]:
        node = self.node()
        with contextmanager(lambda: first)() as others:
            while node == others:
                node = self.rng.choice(self.nodes)
            time.sleep(self.rng.uniform(0, 1))
            self.kill(node)
            yield f"{others}, then {node}"
        self.start(node)
