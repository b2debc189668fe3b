"""The clients' side of a run: hosts write, and an operator bookmarks, restores and collects garbage.

It knows nothing of the faults, and needs only a config, a recovery kit and the volumes' addresses.
"""

import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from subprocess import TimeoutExpired
from urllib.parse import urlparse

from lab.harness.cluster import Cluster
from lab.harness.load import AWKWARD, Load
from lab.harness.points import SECOND, Point
from lab.promises.events import Restore, note

# Mostly small, so that some are in flight whenever a fault strikes.
SIZES = "256:40,1KiB:30,4KiB:8,64KiB:1"
HUNG = -1


def attempt_restore(cluster: Cluster, point: Point, from_store: bool) -> Restore:
    images = cluster.fresh_path(f"images-{time.time_ns()}-")
    asked = time.time_ns()
    try:
        result = cluster.try_restore(point, images, from_store)
        code, message = result.returncode, result.stderr[-400:] if result.returncode else ""
    except TimeoutExpired as error:
        code, message = HUNG, str(error)
    return Restore(
        *(point.group, point.name, point.earliest, point.latest, from_store),
        *(asked, time.time_ns(), code, message, images.name),
    )


class Witness:
    """Runs while it is entered, and leaves what it saw in the cluster's folder."""

    def __init__(self, cluster: Cluster, uris: list[str], rate: str, seed: int) -> None:
        self.cluster = cluster
        self.groups = sorted({urlparse(uri).path.split("/")[1] for uri in uris})
        self.rng = random.Random(seed)
        self.load = Load(
            cluster.dir / "load.record", uris, rate=rate, seed=seed, sizes=SIZES, fua=0.002, **AWKWARD
        )
        self.started = time.time_ns()
        self.bookmarks: list[Point] = []
        self.stopping = threading.Event()
        self.pool = ThreadPoolExecutor(4)

    def __enter__(self) -> "Witness":
        chores = {self.bookmark: 2, self.restore: 4, self.test_lag: 4, self.collect: 30}
        self.chores = [self.pool.submit(self.repeat, chore, period) for chore, period in chores.items()]
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self.stopping.set()
        with self.load:
            if failure:
                return
            for chore in self.chores:
                chore.result()
            self.load.stop()

    def repeat(self, chore: Callable[[str], None], period: float) -> None:
        while not self.stopping.wait(self.rng.uniform(0, 2 * period)):
            chore(self.rng.choice(self.groups))

    def bookmark(self, group: str) -> None:
        try:
            point = self.cluster.bookmark(group, f"mark-{time.time_ns()}")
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

    def test_lag(self, group: str) -> None:
        """The store alone must hold every write that is older than the lag."""
        asked = time.time_ns()
        result = self.cluster.varve("group", "show", group, "--json", expect=None)
        if result.returncode == 0 and (lag := json.loads(result.stdout)["lag_seconds"]) is not None:
            self.restore_latest(group, asked - int(lag * SECOND), from_store=True)

    def restore_latest(self, group: str, earliest: int, from_store: bool) -> None:
        restore = attempt_restore(self.cluster, Point(group, "latest", earliest, earliest), from_store)
        note(self.cluster.dir, replace(restore, latest=restore.answered))

    def collect(self, _: str) -> None:
        self.cluster.varve("gc", expect=None)
