"""The clients' side of a run: hosts write, and an operator bookmarks, restores and collects garbage.

It knows nothing of the faults, and needs only a config, a recovery kit and the volumes' addresses.
"""

import json
import random
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from lab.harness.cluster import Cluster
from lab.harness.load import AWKWARD, Load
from lab.harness.points import SECOND, Point
from lab.promises.clocks import record_clock
from lab.promises.editor import EDITED, MEDDLED, Editor, group_of
from lab.promises.events import Collection, Sighting, note
from lab.promises.reading import attempt_restore

# Mostly small, so that some are in flight whenever a fault strikes.
SIZES = "256:40,1KiB:30,4KiB:8,64KiB:1"


class Witness:
    """Runs while it is entered, and leaves what it saw in the cluster's folder."""

    def __init__(
        self, cluster: Cluster, uris: list[str], rate: str, seed: int, machines: Iterable[str] = ()
    ) -> None:
        """`machines` are the nodes' addresses, if they have clocks of their own."""
        self.cluster, self.machines = cluster, list(machines)
        self.groups = sorted(set(map(group_of, uris)))
        self.rng = random.Random(seed)
        edited = [uri for uri in uris if group_of(uri) in (EDITED, MEDDLED)]
        self.editors = {group_of(uri): Editor(cluster.dir, uri, seed) for uri in edited}
        uris = [uri for uri in uris if uri not in edited]
        self.load = Load(
            cluster.dir / "load.record", uris, rate=rate, seed=seed, sizes=SIZES, fua=0.002, **AWKWARD
        )
        self.started = time.time_ns()
        self.bookmarks: list[Point] = []
        self.stopping = threading.Event()
        self.pool = ThreadPoolExecutor(5 + len(self.editors) + len(self.machines))

    def __enter__(self) -> "Witness":
        jobs = {self.bookmark: 2, self.restore: 3, self.serve: 4, self.test_lag: 3, self.collect: 30}
        self.jobs = [self.pool.submit(self.repeat, job, period) for job, period in jobs.items()]
        self.jobs += [self.pool.submit(editor.edit_until, self.stopping) for editor in self.editors.values()]
        self.jobs += [
            self.pool.submit(record_clock, self.cluster.dir, machine, self.stopping)
            for machine in self.machines
        ]
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self.stopping.set()
        with self.load:
            if failure:
                return
            for job in self.jobs:
                job.result()
            self.load.stop()

    def repeat(self, job: Callable[[str], None], period: float) -> None:
        while not self.stopping.wait(self.rng.uniform(0, 2 * period)):
            job(self.rng.choice(self.groups))

    def bookmark(self, group: str) -> None:
        kind, options = ("pin", ["--pin"]) if self.rng.random() < 0.3 else ("mark", [])
        try:
            point = self.cluster.bookmark(group, f"{kind}-{time.time_ns()}", *options)
        except AssertionError:  # nothing was promised
            return
        self.bookmarks.append(point)
        note(self.cluster.dir, point)

    def restore(self, group: str) -> None:
        """Mostly of the last moments, whose writes a failover may be deciding about."""
        now = time.time_ns()
        point = Point.at(group, max(self.started, now - int(self.rng.expovariate(1) * SECOND)))
        choice = self.rng.random()
        if choice < 0.2:
            return self.restore_latest(group, now, from_store=False)
        if choice < 0.4 and self.bookmarks:
            point = self.bookmarks[-1]
        note(self.cluster.dir, attempt_restore(self.cluster, point, from_store=False))

    def serve(self, group: str) -> None:
        """Moments that the journals, the nodes' caches or the store hold, some just as they expire."""
        point = Point.at(group, max(self.started, time.time_ns() - int(self.rng.expovariate(0.05) * SECOND)))
        note(self.cluster.dir, attempt_restore(self.cluster, point, from_store=False, served=True))

    def test_lag(self, group: str) -> None:
        """The store alone must hold every write that is older than the lag."""
        asked = time.time_ns()
        result = self.cluster.varve("group", "show", group, "--json", expect=None)
        if result.returncode == 0 and (lag := json.loads(result.stdout)["lag_seconds"]) is not None:
            note(self.cluster.dir, Sighting(group, time.time_ns(), json.loads(result.stdout)["epoch"], lag))
            self.restore_latest(group, asked - int(lag * SECOND), from_store=True)

    def restore_latest(self, group: str, earliest: int, from_store: bool) -> None:
        restore = attempt_restore(self.cluster, Point(group, "latest", earliest, earliest), from_store)
        note(self.cluster.dir, replace(restore, latest=restore.answered))

    def collect(self, _: str) -> None:
        asked = time.time_ns()
        self.cluster.varve("gc", expect=None, timeout=3600)
        note(self.cluster.dir, Collection(asked, time.time_ns()))
