"""Judges what was read or restored against what clients sent, sector by sector.

A sector is known by a 64-bit sum of its bytes, and zeros sum to 0. An operation has the time at which it
was sent and the time at which it was answered. One that got no answer may take effect until its volume is
served again, or never.
"""

import dataclasses
import errno
import os

import numpy as np

SECTOR, NEVER = 512, 2**62
NO_ROOM = os.strerror(errno.ENOSPC)  # A write that a full disk has refused may be on it in part.
_KEYS = np.random.default_rng(1).integers(1, 2**63, 64, dtype=np.uint64) * np.uint64(2) + np.uint64(1)


def sums(data):
    if len(data) % SECTOR:  # a volume may end inside a sector
        data = bytes(data) + bytes(-len(data) % SECTOR)
    words = np.frombuffer(data, dtype=np.uint64).reshape(-1, 64)
    out = np.empty(len(words), np.uint64)
    for at in range(0, len(words), 2048):
        part = words[at : at + 2048] * _KEYS
        out[at : at + 2048] = ((part ^ (part >> np.uint64(29))) * _KEYS[::-1]).sum(axis=1)
    return out


@dataclasses.dataclass
class Op:
    kind: str  # write, trim, zero, read, flush, rollback
    first: int
    count: int
    sums: object  # None for zeros
    sent: int
    done: int
    answered: bool = True
    error: str = ""
    together: object = None  # operations that share this are all in, or all out
    opened: int = 0  # when its connection was begun
    count_to: int = 0  # the number that a counting client wrote

    def part(self, low, high):
        return (
            np.zeros(high - low, np.uint64)
            if self.sums is None
            else self.sums[low - self.first : high - self.first]
        )


class Volume:
    """With READS, what a read saw also binds all that comes after it."""

    def __init__(self, start, ops, reads):
        served = sorted((op.sent, op.done) for op in ops if op.answered and op.kind != "rollback")
        sent = np.array([s for s, _ in served] + [NEVER])
        again = np.minimum.accumulate(np.array([d for _, d in served] + [NEVER])[::-1])[::-1]
        self.ops = sorted(
            [Op("write", 0, len(start), start, -2, -1)]
            + [op for op in ops if op.kind != "flush" and (op.kind != "read" or reads and op.answered)],
            key=lambda op: op.sent,
        )
        self.sent = np.array([op.sent for op in self.ops])
        self.until = np.array(
            [op.done if op.answered else again[np.searchsorted(sent, op.done)] for op in self.ops]
        )
        self.first = np.array([op.first for op in self.ops])
        self.last = self.first + np.array([op.count for op in self.ops])
        self.answers = sorted((op for op in self.ops if op.answered), key=lambda op: op.done)
        self.next, self.floor, self.value = 0, np.full(len(start), -3), np.zeros(len(start), np.uint64)

    @staticmethod
    def apply(op, floor, value):
        span = slice(op.first, op.first + op.count)
        newer = floor[span] < op.sent
        floor[span][newer] = op.sent
        value[span][newer] = 0 if op.sums is None else op.sums[newer]

    def advance(self, time):
        while self.next < len(self.answers) and self.answers[self.next].done < time:
            self.apply(self.answers[self.next], self.floor, self.value)
            self.next += 1

    def explain(self, first, seen, floor, value, until):
        """Returns the sectors that nothing explains, and the operations that alone explain some sector."""
        last = first + len(seen)
        odd = seen != value[first:last]
        if not odd.any():
            return [], []
        before = np.concatenate(([0], np.cumsum(odd)))
        low, high = np.clip(self.first - first, 0, len(seen)), np.clip(self.last - first, 0, len(seen))
        ways, who = np.zeros(len(seen), int), np.zeros(len(seen), int)
        near = np.nonzero(
            (before[high] > before[low]) & (self.sent <= until) & (self.until >= floor[first:last][odd].min())
        )[0]
        for index in near:
            a, b = low[index], high[index]
            live = odd[a:b] & (floor[first + a : first + b] <= self.until[index])
            if live.any():
                live &= seen[a:b] == self.ops[index].part(first + a, first + b)
                ways[a:b] += live
                who[a:b][live] = index
        return np.nonzero(odd & (ways == 0))[0] + first, [self.ops[i] for i in np.unique(who[ways == 1])]

    def is_torn(self, sector, read):
        """A read beside a write of the same sector may see some bytes of each version, which NBD allows.
        It may not see an old version whole."""
        seen, writes = read.sums[sector - read.first], [
            self.ops[i]
            for i in np.nonzero((self.first <= sector) & (sector < self.last))[0]
            if self.ops[i].kind != "read"
        ]
        return any(op.sent < read.done and read.sent < op.done for op in writes) and all(
            op.part(sector, sector + 1)[0] != seen for op in writes
        )

    def describe(self, sector, seen, since, until):
        covering = [op for op in self.ops if op.first <= sector < op.first + op.count]

        def show(op):
            return (
                f"{op.kind}[{op.first}+{op.count}] sent {(op.sent - until) / 1e9:+.4f}s"
                f" {'answered' if op.answered else 'unanswered'} {(op.done - until) / 1e9:+.4f}s"
            )

        source = [op for op in covering if op.part(sector, sector + 1)[0] == seen and op.kind != "read"]
        due = [op for op in covering if op.answered and op.done < since]
        return (
            f"sector {sector} holds"
            f" {'zeros' if not seen else show(source[-1]) if source else 'bytes that nobody wrote there'};"
            f" due: {show(due[-1])}"
        )


def judge_reads(start, ops):
    """Each sector of a read is the last write answered before it, or one that ran beside either; and no
    read goes back."""
    wrong = {}
    for reads in (False, True):
        volume = Volume(start, ops, reads)
        for op in sorted((op for op in ops if op.kind == "read" and op.answered), key=lambda op: op.sent):
            volume.advance(op.sent)
            if reads:  # a read must not explain itself
                own = next(
                    i
                    for i in range(np.searchsorted(volume.sent, op.sent), len(volume.ops))
                    if volume.ops[i] is op
                )
                kept, volume.until[own] = volume.until[own], -9
            bad, _ = volume.explain(op.first, op.sums, volume.floor, volume.value, op.done)
            if reads:
                volume.until[own] = kept
            if len(bad) and not all(volume.is_torn(sector, op) for sector in bad):
                wrong.setdefault(
                    op.sent,
                    f"{len(bad)} sectors; "
                    + volume.describe(bad[0], op.sums[bad[0] - op.first], op.sent, op.done),
                )
    return wrong


def judge_images(starts, ops, points, may_tear=False):
    """POINTS are (since, until, {volume: sums}) of one group. Returns {index: why it is wrong}.

    MAY_TEAR lets a write that got no answer show in part. That only tells one fault from the others.
    """
    wrong = {}
    for reads in (False, True):
        volumes = {name: Volume(starts[name], ops[name], reads) for name in starts}
        for index in sorted(range(len(points)), key=lambda i: points[i][0]):
            for volume in volumes.values():
                volume.advance(points[index][0])
            if index not in wrong and (why := _judge(volumes, *points[index], may_tear)):
                wrong[index] = why + " (against what reads saw)" * reads
    return wrong


def _judge(volumes, since, until, images, may_tear):
    state = {name: (volumes[name].floor.copy(), volumes[name].value.copy()) for name in images}
    cursor, known, why = {name: volumes[name].next for name in images}, set(), "lost or late"
    while True:
        found = []
        for name, seen in images.items():
            bad, shown = volumes[name].explain(0, seen, *state[name], until)
            if len(bad):
                return f"{why}: {name}: {len(bad)} sectors; " + volumes[name].describe(
                    bad[0], seen[bad[0]], since, until
                )
            found += [(name, op) for op in shown if id(op) not in known and op.kind != "read"]
            writes = [op for op in shown if op.kind != "read"]
            for one in writes:  # two writes that cover the same sectors have one order on all of them
                for other in volumes[name].ops[
                    np.searchsorted(volumes[name].sent, one.sent) : np.searchsorted(
                        volumes[name].sent, one.done
                    )
                ]:
                    low, high = max(one.first, other.first), min(
                        one.first + one.count, other.first + other.count, len(seen)
                    )
                    if (
                        other is not one
                        and low < high
                        and one.kind == other.kind == "write"
                        and one.together == other.together == "unique"
                    ):
                        if (seen[low:high] == one.part(low, high)).any() and (
                            seen[low:high] == other.part(low, high)
                        ).any():
                            return f"two orders: {name}: sectors {low} to {high}"
        if not found:
            return None
        # A write that shows is wholly in, and so is all that was answered before it was sent, on every
        # volume.
        why = "torn"
        found += [
            (name, op)
            for tag in {op.together for _, op in found} - {None, "unique"}
            for name in images
            for op in volumes[name].ops
            if op.together == tag
        ]
        for name, op in found:
            known.add(id(op))
            if op.answered or op.kind == "rollback" or not (may_tear or op.error == NO_ROOM):
                Volume.apply(op, *state[name])
            since = max(since, op.sent)
        for name in images:
            answers = volumes[name].answers
            while cursor[name] < len(answers) and answers[cursor[name]].done < since:
                Volume.apply(answers[cursor[name]], *state[name])
                cursor[name] += 1
