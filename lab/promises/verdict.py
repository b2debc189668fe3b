"""Judges a finished run against each promise. The faults must be over, and the cluster reachable."""

import hashlib
import json
import os
import random
import re
import shutil
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from lab.harness.cluster import Cluster
from lab.harness.load import ACKNOWLEDGED, REFUSED, copy_record, read_record
from lab.harness.points import SECOND, Point, format_time, parse_time, violations
from lab.promises.clocks import Clocks
from lab.promises.editor import wrong_state
from lab.promises.events import Breach, ClockReading, Collection, Edit, Fault, Restore, Sighting, recall, say
from lab.promises.reading import IN_GAP, NOT_RETAINED, UNREACHABLE, attempt_restore

FOREVER = 2**63 - 1
LONGEST_LAG = 300
LONGEST_COLLECTION = 300
LONGEST_BACKLOG = 180
LONGEST_COMPARISON = 600
# A restore mostly waits for the slow store.
# Under AddressSanitizer, four runs with twice as many nearly filled 128 GB.
RESTORES_AT_ONCE = min(max(12, 3 * len(os.sched_getaffinity(0))), 24)

# These may leave moments unproven for good: the first in any group, the second in a `gap` group too.
DOUBLE_FAULTS = ("kill node and host", "kill everything", "give up a host")
HOST_FAULTS = ("kill splitter", "crash host", "restart splitter", "replace splitter", "step clocks")


def _ranges(listed: list[dict[str, str]]) -> list[tuple[int, int]]:
    return [(parse_time(each["from"]), parse_time(each["to"]) if each["to"] else FOREVER) for each in listed]


class Verdict:
    def __init__(self, cluster: Cluster, max_wait: float, slack: float) -> None:
        """`max_wait` holds outside the faults on file. Each limit on a wait is multiplied by `slack`."""
        self.cluster = cluster
        self.max_wait, self.slack = max_wait, slack
        self.clocks = Clocks(recall(cluster.dir, ClockReading))
        self.record = cluster.dir / "load.record"
        self.faults = recall(cluster.dir, Fault)
        with self.record.open("rb") as file:
            self.groups = sorted({v["name"].split("/")[0] for v in json.loads(file.readline())["volumes"]})
        self.writes = read_record(self.record)
        for group in self.groups:
            copy_record(self.record, f"{group}/", cluster.dir / f"{group}.record")
        self.edits: dict[str, list[Edit]] = {}
        for edit in recall(cluster.dir, Edit):
            self.edits.setdefault(edit.group, []).append(edit)
        self.groups += sorted(self.edits)
        self.policies = {group: cluster.group(group)["policy"] for group in self.groups}
        self.gaps: dict[str, list[tuple[int, int]]] = {}
        self.doubts: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.digests: dict[str, str] = {}
        self.broken = [breach.what for breach in recall(cluster.dir, Breach)]
        self.sightings = recall(cluster.dir, Sighting)
        self.during = recall(cluster.dir, Restore)
        self.longest_lag = max((seen.lag for seen in self.sightings), default=0)
        self.longest_collection = max(
            ((each.answered - each.asked) / SECOND for each in recall(cluster.dir, Collection)), default=0
        )
        self.exact: set[Point] = set()
        self.outcomes: list[str] = []
        self.longest_waits: dict[str, float] = defaultdict(float)

    def let_comparisons_end(self) -> None:
        """After a power cut `wait --shipped` waits for those too, so each has a limit of its own."""
        began = time.monotonic()
        while True:
            waited = time.monotonic() - began
            shown = [self.cluster.group(group) for group in self.groups]
            is_shipping = any(group["backlog_bytes"] for group in shown)
            is_comparing = any(each["to"] is None for group in shown for each in group["unproven"] or ())
            if not is_shipping and not is_comparing:
                return
            if waited > (LONGEST_BACKLOG if is_shipping else LONGEST_COMPARISON):
                raise TimeoutError(f"{'shipping' if is_shipping else 'a doubt'} lasts after {waited:.0f} s")
            time.sleep(1)

    def judge(self, gap_groups: list[str]) -> None:
        self.let_comparisons_end()
        for group in self.groups:
            self.cluster.wait(group, "protected")
            self.cluster.wait(group, "shipped")
            self.gaps[group] = _ranges(self.cluster.group(group)["gaps"])
            self.judge_gaps(group, allowed=group in gap_groups)
            self.doubts[group] = _ranges(self.cluster.group(group)["unproven"])
            self.judge_doubts(group, may_go_alone=group in gap_groups)
        self.judge_waits()
        self.judge_stalls(gap_groups)
        self.judge_calm()
        if self.longest_lag >= LONGEST_LAG * self.slack:
            self.broken.append(f"the lag reached {self.longest_lag:.0f} s")
        if self.longest_collection >= LONGEST_COLLECTION * self.slack:
            self.broken.append(f"varve gc took {self.longest_collection:.0f} s")
        points = [restore.point for restore in self.during if restore.name != "latest"]
        points += [*recall(self.cluster.dir, Point), *self.points_across_the_run(), *self.thinned_points()]
        say(f"restoring {len(points)} points")
        with ThreadPoolExecutor(RESTORES_AT_ONCE) as pool:
            list(pool.map(lambda restore: self.judge_restore(restore, healthy=False), self.during))
            after = list(pool.map(self.restore_and_judge, points, range(len(points))))
            refusals = [restore for restore in after if restore.exit_code]
            list(pool.map(self.judge_suggestion, self.suggestions(refusals)))
        self.judge_listings(refusals)
        say("collecting")
        self.judge_command("gc")
        say("checking")
        checks = [("check", "--read-data"), *(("verify", group) for group in self.groups)]
        with ThreadPoolExecutor(len(checks)) as pool:
            list(pool.map(lambda command: self.judge_command(*command), checks))

    def judge_command(self, *command: str) -> None:
        if (result := self.cluster.varve(*command, expect=None, timeout=3600)).returncode:
            self.broken.append(f"varve {' '.join(command)}: {result.stdout}{result.stderr}")

    def points_across_the_run(self) -> list[Point]:
        """Close enough together that few writes are overwritten unseen; more where faults struck."""
        rng = random.Random(0)
        first, last = int(self.writes["sent"].min()), int(self.writes["sent"].max())
        times = [*range(first, last, 3 * SECOND), time.time_ns()]
        points = [Point.at(group, at) for group in self.groups for at in times]
        for fault in self.faults:
            points.append(
                Point.at(rng.choice(self.groups), rng.randrange(fault.start, fault.start + SECOND // 2))
            )
        return [point for point in points if first <= point.earliest <= times[-1]]

    def thinned_points(self) -> list[Point]:
        """Those that each group's tiers keep."""
        first, last = int(self.writes["sent"].min()), int(self.writes["sent"].max())
        return [
            Point.at(group, at)
            for group in self.groups
            for period in self.periods(group)
            for at in range(first - first % period + period, last, period)
        ]

    def periods(self, group: str) -> list[int]:
        """Every tier is taken to outlast the run."""
        return [int(tier["every_seconds"] * SECOND) for tier in self.policies[group]["keep"]]

    def is_pinned(self, point: Point) -> bool:
        periods = self.periods(point.group)
        return point.name.startswith(("pin-", "latest")) or any(
            point.earliest % each == 0 for each in periods
        )

    def lasts(self, point: Point) -> bool:
        return self.is_pinned(point) or self.policies[point.group]["keep_all_seconds"] > 24 * 3600

    def may_have_expired(self, restore: Restore) -> bool:
        kept_since = restore.answered - self.policies[restore.group]["keep_all_seconds"] * SECOND
        # What was lost cannot be kept, and the record of its gap expires too.
        is_kept = self.is_pinned(restore.point) and not self.losses(restore)
        return not is_kept and self.clocks.here(restore.point).earliest < kept_since

    def losses(self, restore: Restore) -> list[Fault]:
        """The faults around its point that destroyed all of its group's copies, or changed its primary."""
        copies = self.policies[restore.group]["copies"]
        point = self.clocks.here(restore.point)
        faults = self.faults_between(point.earliest, point.latest)
        return [fault for fault in faults if fault.may_take_points_back(restore.group, copies)]

    def restore_and_judge(self, point: Point, turn: int) -> Restore:
        # The store need not know of idle time yet.
        from_store = turn % 2 == 0 and bool(self.clocks.here(point).latest <= self.last_write(point.group))
        restore = attempt_restore(self.cluster, point, from_store, served=turn % 5 == 0)
        self.judge_restore(restore, healthy=True)
        return restore

    def suggestions(self, refusals: list[Restore]) -> set[Point]:
        """The nearest points that they name. These are the edges of gaps and of retention."""
        points = set()
        for refusal in refusals:
            times = re.findall(r"\d{4}-[-\d]+T[:.\d]+Z", refusal.message.partition("The nearest")[2])
            points |= {Point.at(refusal.group, parse_time(text)) for text in times}
            if not times and refusal.point.is_time and refusal.exit_code in (IN_GAP, NOT_RETAINED):
                self.broken.append(f"the refusal of {refusal.point} names no point: {refusal.message}")
        return points

    def judge_suggestion(self, point: Point) -> None:
        restore = attempt_restore(self.cluster, point, from_store=False)
        self.judge_restore(restore, healthy=True)
        if restore.exit_code == IN_GAP:
            self.broken.append(f"{point} was named as a nearest point: {restore.message}")

    def judge_listings(self, refusals: list[Restore]) -> None:
        listed = {group: _ranges(self.cluster.group(group)["restorable"]) for group in self.groups}
        for point in (refusal.point for refusal in refusals if refusal.point.is_time):
            if any(start <= point.earliest <= end for start, end in listed[point.group]):
                self.broken.append(f"{point} was refused, and then listed as restorable")

    def last_write(self, group: str) -> int:
        return self.edits[group][-1].sent if group in self.edits else int(self.writes["sent"].max())

    def judge_restore(self, restore: Restore, healthy: bool) -> None:
        images = self.cluster.dir / restore.images
        problem = (
            self.wrong_refusal(restore, healthy) if restore.exit_code else self.wrong_images(restore, images)
        )
        way = "from the store alone" if restore.from_store else "through the cluster"
        way += ", served" if restore.served else ""
        if problem:
            self.broken.append(f"{restore.point} {way}, asked at {format_time(restore.asked)}: {problem}")
        elif healthy:
            shutil.rmtree(images, ignore_errors=True)
            self.exact.update([] if restore.exit_code else [restore.point])
        outcome = (
            "WRONG"
            if problem
            else f"rightly refused with {restore.exit_code}"
            if restore.exit_code
            else "exact"
        )
        self.outcomes.append(f"restores {'after' if healthy else 'during'} the faults, {way}: {outcome}")

    def wrong_refusal(self, restore: Restore, healthy: bool) -> str:
        if list((self.cluster.dir / restore.images).glob("*.img")):
            return f"exit {restore.exit_code} left images"
        if restore.exit_code == IN_GAP and self.gaps_touching(restore.point):
            return ""
        if restore.exit_code == NOT_RETAINED and self.may_have_expired(restore):
            return ""
        labelled = self.clocks.there(restore.point)
        if restore.exit_code == IN_GAP and any(
            start < labelled.latest and labelled.earliest < end for start, end in self.doubts[restore.group]
        ):
            return ""
        if restore.exit_code == IN_GAP and not healthy and self.may_await_a_comparison(restore):
            return ""
        # While a host is away, nobody knows yet whether it has a gap to report.
        disturbed = not self.faults or self.faults_between(
            self.clocks.here(restore.point).earliest, restore.answered
        )
        if restore.exit_code in (UNREACHABLE, IN_GAP) and not healthy and disturbed:
            return ""
        return f"exit {restore.exit_code}: {restore.message}"

    def may_await_a_comparison(self, restore: Restore) -> bool:
        """A host that stopped together with nodes compares its primaries, which outlasts the fault. That
        is over once a later moment restores. The point is asked for again afterwards, with no such excuse."""
        proven = [
            each.earliest
            for each in self.during
            if each.group == restore.group and each.answered < restore.asked
            if each.exit_code == 0 and each.point.is_time
        ]
        recent = self.faults_between(restore.asked - LONGEST_COMPARISON * SECOND, restore.asked)
        return "is still comparing" in restore.message and any(
            (fault.kind in DOUBLE_FAULTS or fault.copies_lost)
            and restore.group in fault.groups_of_hosts.split()
            and max(proven, default=0) < fault.end
            for fault in recent
        )

    def wrong_images(self, restore: Restore, images: Path) -> str:
        if restore.held_back_to and not restore.from_store:
            held_back = Point.at(restore.group, restore.held_back_to)
            if self.faults and not self.faults_between(
                self.clocks.here(held_back).earliest, restore.answered
            ):
                return f"it gave {held_back}, though no fault came after that"
            times = {"name": held_back.name, "earliest": held_back.earliest, "latest": held_back.latest}
            return self.wrong_images(replace(restore, **times, held_back_to=0), images)
        # Only a loss of every copy lets a moment that is marked as unproven lack writes, and only its last.
        copies = self.policies[restore.group]["copies"]
        lost_since = [loss.start for loss in self.losses(restore) if loss.copies_lost >= copies]
        if restore.unproven and lost_since and self.gaps_touching(restore.point):
            point = self.clocks.here(restore.point)
            found = self.violation(replace(point, earliest=min(point.earliest, *lost_since)), images)
            return found and f"{restore.images} is no prefix of the writes: {found}"
        point, labelled = self.clocks.here(restore.point), self.clocks.there(restore.point)
        gaps = self.gaps_touching(restore.point)
        if (
            any(start < labelled.earliest and labelled.latest < end for start, end in gaps)
            and point.name != "latest"
            and not any(restore.asked < loss.end for loss in self.losses(restore))  # it was not lost yet
        ):
            return "it was restored, though it lies inside a gap"
        if point.name == "latest" and restore.from_store:
            least, most = self.clocks.offset(point.earliest)
            # A lag lies between two readings of the cluster's clock.
            earliest = point.earliest - (most - least)
            if gaps:  # the newest point outside the gap
                earliest = min(earliest, gaps[0][0] - most)
            point = replace(point, earliest=earliest)
        if found := self.violation(point, images):
            return f"{restore.images}: {found}"
        digest = hashlib.sha256(
            b"".join(image.read_bytes() for image in sorted(images.iterdir()))
        ).hexdigest()
        if point.name != "latest" and self.digests.setdefault(str(point), digest) != digest:
            return "it gave other bytes than before"
        return ""

    def violation(self, point: Point, images: Path) -> str:
        if point.group in self.edits:
            (image,) = images.iterdir()
            return wrong_state(point, image, self.edits[point.group])
        found = violations(point, images, [self.cluster.dir / f"{point.group}.record"])
        return str(found[0]) if found else ""

    def judge_primaries(self, folder: Path) -> None:
        """`folder` holds G/VOL.img. Unanswered writes must have fared the same there as in history."""
        for group in self.groups:
            for image in self.cluster.restore(f"{group}@latest").iterdir():
                if image.read_bytes() != (folder / group / image.name).read_bytes():
                    self.broken.append(f"the primary of {group}/{image.stem} differs from {image}")

    def judge_gaps(self, group: str, allowed: bool) -> None:
        losses = [
            fault for fault in self.faults if fault.may_open_a_gap(group, self.policies[group]["copies"])
        ]
        for start, end in self.gaps[group]:
            begun = self.clocks.here(Point.at(group, start))
            if any(loss.start - SECOND <= begun.latest and begun.earliest <= loss.end for loss in losses):
                continue
            stalled = any(fault.max_wait is None for fault in self.faults_between(begun.earliest, end))
            if not allowed or (self.faults and not stalled and self.slack == 1):
                self.broken.append(f"{group} has a gap from {format_time(start)} with no cause")

    def judge_doubts(self, group: str, may_go_alone: bool) -> None:
        kinds = DOUBLE_FAULTS + (HOST_FAULTS if may_go_alone else ())
        for start, end in self.doubts[group]:
            during = self.clocks.here(replace(Point.at(group, start), latest=end))
            if during.latest < self.writes["sent"].min():  # To set partitions up, everything was killed.
                continue
            if self.faults and not any(
                fault.kind in kinds or fault.meddles_with or fault.copies_lost or fault.loses_state
                for fault in self.faults_between(during.earliest, during.latest)
            ):
                self.broken.append(f"{group} is unproven from {format_time(start)} with no cause")

    def judge_waits(self) -> None:
        if errors := np.count_nonzero(self.writes["outcome"] == REFUSED):
            self.broken.append(f"{errors} writes got an I/O error")
        saved = self.writes[self.writes["outcome"] == ACKNOWLEDGED]
        sent, ended = saved["sent"].copy(), saved["ended"].copy()
        waits = (ended - sent) / SECOND
        unclaimed = np.ones(len(saved), bool)
        calm = Fault("no fault on file", 0, FOREVER, self.max_wait)
        # A write that meets two faults counts against the one that allows more.
        for fault in [*sorted(self.faults, key=lambda f: -(f.max_wait or np.inf)), calm]:
            met = unclaimed & (sent <= fault.end) & (ended >= fault.start)
            unclaimed &= ~met
            longest = float(waits[met].max(initial=0))
            self.longest_waits[fault.kind] = max(self.longest_waits[fault.kind], longest)
            if fault.max_wait is not None and longest > fault.max_wait * self.slack:
                when = format_time(int(sent[met][waits[met].argmax()]))
                self.broken.append(
                    f"a write sent at {when} waited {longest:.2f} s: {fault.kind} {fault.targets}"
                )

    def judge_stalls(self, gap_groups: list[str]) -> None:
        """A `gap` group's writes go on after `--max-stall`, unless their own splitter is paused."""
        for group in gap_groups:
            writes = read_record(self.record, f"{group}/")
            limit = (self.policies[group]["max_stall_seconds"] + 1) * self.slack
            late = (writes["outcome"] == ACKNOWLEDGED) & (writes["ended"] - writes["sent"] > limit * SECOND)
            for sent, ended in writes[late][["sent", "ended"]].tolist():
                if not any(fault.kind == "pause splitter" for fault in self.faults_between(sent, ended)):
                    waited = (ended - sent) / SECOND
                    self.broken.append(
                        f"{group} stalled a write sent at {format_time(sent)} for {waited:.2f} s"
                    )
                    break

    def judge_calm(self) -> None:
        """Until the first fault a group keeps its epoch, unless a node says that it moved it for balance."""
        if not self.faults and not (self.cluster.dir / "lab").exists() or self.slack != 1:
            return
        calm_until = min((fault.start for fault in self.faults), default=FOREVER)
        logs = "".join(path.read_text() for path in self.cluster.dir.glob("lab/logs/node*.log"))
        sightings = [seen for seen in self.sightings if seen.time < calm_until]
        for group in self.groups:
            epochs = [seen.epoch for seen in sightings if seen.group == group] or [0]
            changes = max(epochs) - min(epochs)
            self.outcomes += ["new epochs before the first fault"] * changes
            if changes > logs.count(f"{group}: moving to"):
                self.broken.append(f"{group} failed over in a healthy cluster: epochs {sorted(set(epochs))}")

    def faults_between(self, start: int, end: int) -> list[Fault]:
        return [fault for fault in self.faults if fault.start <= end and start <= fault.end]

    def gaps_touching(self, point: Point) -> list[tuple[int, int]]:
        point = self.clocks.there(point)
        return [
            (start, end)
            for start, end in self.gaps[point.group]
            if start <= point.latest and point.earliest <= end
        ]

    def report(self) -> str:
        counts = Counter(fault.kind for fault in self.faults)
        limits = {fault.kind: fault.max_wait for fault in self.faults}
        lines = [f"{'fault':<26}{'times':>6}{'longest wait, s':>17}  limit"]
        for kind, wait in sorted(self.longest_waits.items()):
            lines.append(
                f"{kind:<26}{counts[kind]:>6}{wait:>17.3f}  {limits.get(kind, self.max_wait) or 'none'}"
            )
        lines += [
            "",
            *(f"{count:>6} {outcome}" for outcome, count in sorted(Counter(self.outcomes).items())),
        ]
        saved = np.count_nonzero(self.writes["outcome"] == ACKNOWLEDGED)
        gaps = sum(map(len, self.gaps.values()))
        lines += ["", f"{len(self.faults)} faults, {saved} acknowledged writes, {gaps} recorded gaps"]
        lines += [f"The longest lag that was reported is {self.longest_lag:.1f} s."]
        lines += [f"The longest collection took {self.longest_collection:.1f} s."]
        lines += [self.clocks.report()] if self.clocks.offsets else []
        lines += [f"BROKEN: {problem}" for problem in self.broken] or ["Every promise held."]
        return "\n".join(lines)
