"""With the hosts quiet and the run judged: diffs, rollbacks, a blackout, a damaged store, an adoption."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from lab.harness.estate import Lab
from lab.harness.points import Point
from lab.harness.programs import wait_until
from lab.promises import disks
from lab.promises.events import say
from lab.promises.faults import forget
from lab.promises.reading import DAMAGED, IN_GAP, attempt_restore
from lab.promises.verdict import RESTORES_AT_ONCE, Verdict
from lab.promises.victims import Victims

SECTOR = 512
Images = dict[str, bytes]


def _read(folder: Path) -> Images:
    return {image.stem: image.read_bytes() for image in folder.glob("*.img")}


class Aftermath:
    def __init__(self, victims: Victims, verdict: Verdict) -> None:
        self.victims, self.verdict = victims, verdict
        self.lab, self.rng = victims.lab, victims.rng

    def run(self) -> None:
        with ThreadPoolExecutor(RESTORES_AT_ONCE) as pool:
            points = {group: self.lasting_points(group) for group in self.victims.groups}
            everywhere = [point for some in points.values() for point in some]
            known = dict(zip(everywhere, pool.map(self.restore, everywhere)))
            for group, some in points.items():
                if some:
                    say(f"comparing and rolling back {group}")
                    self.diff(some[0], some[-1], known)
                    self.roll_back(some[0], known[some[0]])
            say("blacking out")
            lost = self.black_out()
            list(pool.map(lambda group: self.judge_blackout(Point.at(group, lost)), points))
            say("damaging the store")
            sound = self.damage_store()
            list(pool.map(self.judge_spoiled, known, known.values()))
            say("healing the store")
            self.lab.varve("check", "--read-data", expect=None, timeout=3600)
            list(pool.map(self.judge_healed, points))
        say("adopting the bucket")
        self.adopt(sound)

    def note(self, what: str, problem: object) -> None:
        self.verdict.outcomes.append(f"{what}: {'WRONG' if problem else 'right'}")
        if problem:
            self.verdict.broken.append(f"{what}: {problem}")

    def lasting_points(self, group: str) -> list[Point]:
        """A few that were judged exact, and do not expire."""
        points = sorted(
            (p for p in self.verdict.exact if p.group == group and self.verdict.lasts(p)), key=str
        )
        return self.rng.sample(points, min(6, len(points)))

    def restore(self, point: Point | str) -> Images:
        folder = self.lab.restore(point)
        images = _read(folder)
        shutil.rmtree(folder)
        return images

    def primaries(self, group: str) -> Images:
        return _read(self.lab.dir / "primary" / group)

    def diff(self, first: Point, second: Point, known: dict[Point, Images]) -> None:
        for volume in self.lab.json("diff", first, second)["volumes"]:
            before, after = (
                np.frombuffer(known[point][volume["name"]], np.uint8) for point in (first, second)
            )
            differs = (before != after).reshape(-1, SECTOR).any(axis=1)
            listed = np.zeros_like(differs)
            for each in volume["ranges"]:
                listed[each["offset"] // SECTOR : -(-(each["offset"] + each["length"]) // SECTOR)] = True
            wrong = np.flatnonzero(listed != differs)
            self.note("diffs", len(wrong) and f"{first} {second}: {volume['name']} at sector {wrong[0]}")

    def roll_back(self, point: Point, images: Images) -> None:
        """A node or a splitter dies in the middle, so the command may have to be run again."""
        before = self.primaries(point.group)
        undo = self.lab.bookmark(point.group, "undo", "--pin")
        victim = self.rng.choice([self.victims.node(), self.victims.host()])
        command = self.lab.start_varve("rollback", point)
        time.sleep(self.rng.uniform(0, 2))
        self.victims.kill(victim)
        self.judge_whole(Point(point.group, "latest", 0, 0), before, images)
        self.victims.start(victim)
        if command.process.wait(300):
            self.lab.wait(point.group, "protected")
            self.lab.varve("rollback", point)
        self.judge_live(point, images, f"with {victim} killed")
        with ThreadPoolExecutor(RESTORES_AT_ONCE) as pool:
            moments = self.moments_of_change(point.group, undo.latest)
            list(pool.map(lambda moment: self.judge_whole(moment, before, images), moments))
        self.lab.varve("rollback", undo)
        self.judge_live(undo, before, "to undo it")

    def moments_of_change(self, group: str, since: int) -> list[Point]:
        """When each primary was last written, and a few others."""
        times = [path.stat().st_mtime_ns for path in (self.lab.dir / "primary" / group).iterdir()]
        times += [self.rng.randrange(since, time.time_ns()) for _ in range(3)]
        return [Point.at(group, at) for at in times if at > since]

    def judge_whole(self, moment: Point, *states: Images) -> None:
        """In a rollback, a moment is refused or shows one of its two ends."""
        restore = attempt_restore(self.lab, moment, from_store=False)
        is_mixed = restore.exit_code == 0 and _read(self.lab.dir / restore.images) not in states
        self.note("moments around a rollback", is_mixed and f"{moment} is a mix: {restore.images}")

    def judge_live(self, point: Point, images: Images, how: str) -> None:
        right = self.primaries(point.group) == images == self.latest(point.group)
        self.note("rollbacks", not right and f"the volumes or their history differ from {point}, {how}")

    def black_out(self) -> int:
        """All but the primaries forget the last writes. Returns a time after the loss."""
        hosts = self.victims.hosts
        with self.lab.load(*hosts.values(), rate="2MB/s", seed=self.rng.randrange(1 << 30)) as load:
            with contextmanager(forget)(
                self.victims, dying=[*hosts], unseen_by=self.victims.etcd, states=True
            ):
                load.kill()
                return time.time_ns()

    def judge_blackout(self, lost: Point) -> None:
        """The hosts must find the loss themselves. Until then that moment is given only as unproven."""
        group = lost.group

        def is_in_a_gap() -> bool:
            restore = attempt_restore(self.lab, lost, False, unproven=True)
            if restore.exit_code == 0 and not restore.unproven:
                self.note("blackouts", f"{lost} was restored as proven, without the writes that were lost")
            return restore.exit_code == IN_GAP

        try:
            wait_until(is_in_a_gap, f"a gap at {lost}", 120, 1)
            wait_until(lambda: self.latest(group) == self.primaries(group), f"{group} to be repaired", 120, 1)
            self.note("blackouts", "")
        except TimeoutError as error:
            self.note("blackouts", error)

    def latest(self, group: str) -> Images:
        """Empty if it is refused."""
        return _read(self.lab.dir / attempt_restore(self.lab, Point(group, "latest", 0, 0), False).images)

    def damage_store(self) -> dict[Path, bytes]:
        """Of the packs and timeline objects, some of the newest and some at random are spoiled or lost."""
        for group in self.victims.groups:
            self.lab.wait(group, "shipped")
        store = self.lab.data_dir(self.victims.store[0])
        # Nodes that keep running can put their last uploads back. Otherwise the primaries must heal them.
        stopped = self.victims.store + (self.victims.nodes if self.rng.random() < 0.5 else [])
        self.victims.kill(*stopped)
        sound = {}
        for kind in ("packs", "timelines"):
            objects = sorted(
                store.glob(f"objects/*/{kind}/*+object"), key=lambda path: path.stat().st_mtime_ns
            )
            for path in {*self.rng.sample(objects[-6:], 2), *self.rng.sample(objects, 2)}:
                sound[path] = path.read_bytes()
                if self.rng.random() < 0.5:
                    path.unlink()
                else:
                    disks.flip_bits([path], self.rng, 3)
        self.victims.start(*stopped)
        return sound

    def put_back(self, objects: dict[Path, bytes], owner: Lab) -> None:
        self.victims.kill(*self.victims.store)
        for path, content in objects.items():
            path.write_bytes(content)
        self.victims.start(*self.victims.store)
        check = owner.varve("check", "--read-data", expect=None, timeout=3600)
        self.note("checks once the objects are put back", check.returncode and check.stdout + check.stderr)

    def judge_spoiled(self, point: Point, images: Images) -> None:
        restore = attempt_restore(self.lab, point, from_store=self.rng.random() < 0.5)
        found = _read(self.lab.dir / restore.images)
        right = (restore.exit_code, found) in ((0, images), (DAMAGED, {}))
        what = f"restores from a damaged store that exit with {restore.exit_code}"
        self.note(what, not right and f"{point}: {restore.images} {restore.message}")

    def judge_healed(self, group: str) -> None:
        """After a check, the store alone must come to hold the present again."""

        def is_healed() -> bool:
            folder = self.lab.fresh_path("healed")
            code = self.lab.try_restore(f"{group}@latest", folder, from_store=True).returncode
            if code == 0:
                self.note("healed groups", _read(folder) != self.primaries(group) and f"{folder} differs")
            return code == 0

        try:
            wait_until(is_healed, f"{group} to be healed", 120, pause=2)
        except TimeoutError as error:
            self.note("healed groups", error)

    def adopt(self, sound: dict[Path, bytes]) -> None:
        """A second cluster takes the damaged bucket, while the hosts write on to the first."""
        groups, hosts = self.victims.groups, self.victims.hosts.values()
        pinned = {self.lab.bookmark(group, "handed-over", "--pin"): self.primaries(group) for group in groups}
        for group in groups:
            self.lab.wait(group, "shipped")
        with Lab(self.lab.dir / "successor", kit=self.lab.kit) as successor:
            with self.lab.load(*hosts, rate="500kB/s", seed=self.rng.randrange(1 << 30)) as load:
                successor.varve("adopt", "--yes", "--fence")
                time.sleep(1)
                load.stop()
            with ThreadPoolExecutor(len(groups)) as pool:
                list(pool.map(self.judge_fenced, groups))
            say("collecting the damaged bucket")
            self.lab.varve("gc", expect=None)
            code = successor.varve("gc", expect=None).returncode
            self.note("collections of a damaged bucket", code not in (0, DAMAGED) and f"exit code {code}")
            say("putting the objects back")
            self.put_back(sound, successor)
            say("collecting, and restoring the pinned points")
            successor.varve("gc")

            def judge_pinned(point: Point, from_store: bool) -> None:
                restore = attempt_restore(successor, point, from_store)
                is_lost = _read(successor.dir / restore.images) != pinned[point]
                self.note("pinned points after an adoption", is_lost and f"{point}: {restore.message}")

            with ThreadPoolExecutor(RESTORES_AT_ONCE) as pool:
                list(pool.map(judge_pinned, [*pinned, *pinned], [False] * len(pinned) + [True] * len(pinned)))

    def judge_fenced(self, group: str) -> None:
        """The store will never return the last writes, so the old cluster must not say that it has them."""
        says = {
            "shipped": self.lab.varve("wait", group, "--shipped", "--timeout=10s", expect=None).returncode
            == 0,
            "pinned": self.lab.varve("bookmark", "create", group, "late", "--pin", expect=None).returncode
            == 0,
            "restored wrongly": self.latest(group) not in ({}, self.primaries(group)),
        }
        claims = " and ".join(claim for claim, is_made in says.items() if is_made)
        self.note("groups of a fenced cluster", claims and f"{group} was {claims}")
