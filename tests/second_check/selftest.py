"""Shows that the judge can fail: each planted fault must be caught, and each right answer must pass."""

import sys

import numpy as np

from judge import Op, judge_images, judge_reads


def A(*values):
    return np.array(values, np.uint64)


def W(first, values, sent, done, **more):
    return Op("write", first, len(values), A(*values), sent, done, **more)


def R(first, values, sent, done):
    return Op("read", first, len(values), A(*values), sent, done)


Z = A(0, 0, 0, 0)


def image(a_ops, b_ops, since, until, a, b=(0, 0, 0, 0)):
    return judge_images(
        {"a": Z, "b": Z}, {"a": a_ops, "b": b_ops}, [(since, until, {"a": A(*a), "b": A(*b)})]
    )


one, chain = [W(0, (1, 2), 10, 20)], [W(0, (5,), 30, 40)]
rivals = [W(0, (1, 2), 10, 20, together="unique"), W(0, (3, 4), 11, 21, together="unique")]


def back():
    return [Op("rollback", 0, 4, A(7, 7, 7, 7), 50, 90, together="r")]


CASES = [
    ("an exact image", False, image(one, chain, 50, 50, (1, 2, 0, 0), (5, 0, 0, 0))),
    ("a write in flight, left out", False, image(one, [], 15, 15, (0, 0, 0, 0))),
    ("a write in flight, taken in", False, image(one, [], 15, 15, (1, 2, 0, 0))),
    (
        "rivals in either order",
        False,
        image(rivals, [], 30, 30, (1, 2, 0, 0)) or image(rivals, [], 30, 30, (3, 4, 0, 0)),
    ),
    ("a right read", False, judge_reads(Z, one + [R(0, (1, 2), 25, 26), R(0, (1, 0), 12, 13)])),
    ("a lost write", True, image(one, [], 25, 25, (0, 0, 0, 0))),
    ("a late write", True, image(one, [], 5, 5, (1, 2, 0, 0))),
    ("a torn group", True, image(one, chain, 5, 50, (0, 0, 0, 0), (5, 0, 0, 0))),
    ("half a write", True, image(one, [], 15, 15, (1, 0, 0, 0))),
    ("rivals in two orders", True, image(rivals, [], 30, 30, (1, 4, 0, 0))),
    (
        "history and the primary in different orders",
        True,
        image(rivals + [R(0, (1, 2), 22, 23)], [], 30, 30, (3, 4, 0, 0)),
    ),
    ("a lost trim", True, image(one + [Op("trim", 0, 4, None, 21, 22)], [], 30, 30, (1, 2, 0, 0))),
    ("foreign bytes", True, image(one, [], 30, 30, (1, 2, 9, 0))),
    ("half a rollback", True, image(back(), back(), 60, 60, (7, 7, 7, 7))),
    ("a read of foreign bytes", True, judge_reads(Z, one + [R(0, (9, 2), 25, 26)])),
    ("a stale read beside a write", True, judge_reads(Z, one + chain + [R(0, (0,), 35, 36)])),
    ("a stale read", True, judge_reads(Z, one + [R(0, (0, 0), 25, 26)])),
    (
        "a read that goes back",
        True,
        judge_reads(Z, [W(0, (1,), 10, 90), R(0, (1,), 20, 21), R(0, (0,), 95, 96)]),
    ),
    (
        "an unanswered write that lands after the volume is served again",
        True,
        judge_reads(
            Z,
            [W(0, (1,), 10, 20, answered=False), R(0, (0,), 30, 31), R(0, (0,), 32, 33), R(0, (1,), 40, 41)],
        ),
    ),
]
for name, planted, verdict in CASES:
    print(
        f"{'ok ' if planted == bool(verdict) else 'BAD'} {name}:"
        f" {next(iter(verdict.values())) if verdict else 'passes'}"
    )
sys.exit(any(planted != bool(verdict) for _, planted, verdict in CASES))
