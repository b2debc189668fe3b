"""Shows that the verdict can fail. It plants wrong answers in a record, and each must be reported.

    scripts/second-check plant [DIR]

DIR was left by `--keep`, in a run with a bisection and without faults near its middle. Without it, the record
is made up.
"""

import collections
import dataclasses
import pathlib
import sys

import numpy as np

from estate import instant, stamp
from judge import SECTOR, Op
from record import S, read
from verdict import judge, kinds_broken

T0 = 1_800_000_000 * S
UNPROVEN = {"unproven": True, "warnings": ["span@x is unproven: none can say any more"]}
DOUBT = "none can say any more. To have it all the same, name it with `--unproven`"


def made_up():
    """Ten minutes of right answers. Each second, every volume has one write and one read."""
    hosts = {"span/b": "h1", "span/count": "h2", "span/odd": "h2", "gappy/a": "h2", "gappy/b": "h3"}
    events, ops = collections.defaultdict(list), collections.defaultdict(list)
    starts, sizes = {name: np.zeros(4, np.uint64) for name in hosts}, dict.fromkeys(hosts, 4 * SECTOR)
    events["setup"] = [dict(at=T0, starts=starts, hosts=hosts, sizes=sizes, spare=set(), power=None)]
    events["setup"][0]["nodes"] = ["node1", "node2", "node3"]
    for n in range(1, 600):
        now, content = T0 + n * S, np.full(4, n, np.uint64)
        for name in hosts:
            ops[name].append(Op("write", 0, 4, content, now, now + 10**7, opened=T0, count_to=n))
            ops[name].append(Op("read", 0, 4, content, now + 10**8, now + 2 * 10**8, opened=T0))
        for group in ("span", "gappy") if n % 30 == 0 else ():
            answer = dict(time=stamp(now + S // 2), position=n, unproven=False, warnings=[])
            image = dict(group=group, point=answer["time"], store=False, since=None, until=None, code=0)
            image.update(why="restore", must=False, answer=answer, began=now + S, ended=now + 2 * S)
            image["images"] = {name.split("/")[1]: content for name in hosts if name.startswith(group)}
            events["image"].append(image)
    for host in ("h1", "h2"):
        for n, what in enumerate(("freezing", "frozen", "thawed") * 2):
            events["hook"].append(dict(host=host, group="span", what=what, at=T0 + n * S))
    end = T0 + 600 * S
    events["marked"] = [dict(group="span", name="b1", freeze=True, time=T0 + 3 * S // 2)]
    events["bisect"] = [dict(number=9, began=end, answer=dict(first_bad=stamp(T0 + 9 * S), skipped=[]))]
    events["same"] = [dict(at=end, what="serve", same=True)]
    events["primary"] = [dict(at=end, name="span/b", primary=content, latest=content)]
    events["shown"] = [dict(at=end, groups=[dict(name="span", gaps=[])])]
    events["command"] = [dict(words=["status"], code=0, began=T0, ended=T0 + S, error="", stderr="")]
    status = dict(nodes=[dict(name="node1", state="up")], groups=[], lag_seconds=1, warnings=[])
    events["status"] = [dict(began=end, ended=end, answer=status)]
    events["papers"] = [dict(at=end, report=dict(groups=[dict(group="span", verdict="met")]), audit={})]
    return events, ops


def flipped(sums):
    return np.concatenate(([sums[0] ^ np.uint64(1)], sums[1:]))


class Forgery:
    """A copy of a record, with the verbs that spoil it around one of GROUP's moments."""

    def __init__(self, events, ops, group="span"):
        self.events = collections.defaultdict(list, {kind: list(mine) for kind, mine in events.items()})
        self.ops = collections.defaultdict(list, {name: list(ops[name]) for name in ops})
        images = [i for i in events["image"] if i["group"] == group and not i["code"]]
        whole = [i for i in images if not i.get("partial") and not i["answer"]["warnings"]]
        whole.sort(key=lambda image: image["answer"]["time"])
        self.early, self.image, self.late = whole[len(whole) // 4], whole[len(whole) // 2], whole[-1]
        self.time, self.images = instant(self.image["answer"]["time"]), self.image["images"]

    def add(self, kind, /, **fields):
        self.events[kind].append(fields)
        return self

    def like(self, kind, **changes):
        return self.add(kind, **{**self.events[kind][0], **changes})

    def during(self, kind, start, end, **fields):
        return self.add(kind, began=self.time + int(start * S), at=self.time + int(end * S), **fields)

    def killed(self, start, end, *names):
        return self.during("down", start, end, how="killed", names=names)

    def bypass(self, start, group):
        outcomes = {group: "bypassed"}
        return self.during("bypass", start, start + 1, host="h1", code=0, cut=True, outcomes=outcomes)

    def gap(self, group, start, end):
        gap = {"from": stamp(self.time + start * S), "to": stamp(self.time + end * S)}
        return self.like("shown", groups=[{"name": group, "gaps": [gap]}])

    def other(self, said=(), **changes):
        """As the moment, at a time that nobody else has asked for."""
        answer = {**self.image["answer"], "time": stamp(self.time + 1), **dict(said)}
        fields = dict(point=answer["time"], answer=answer, since=None, until=None, why="restore")
        return self.add("image", **{**self.image, **fields, **changes})

    def unproven(self, images):
        return self.other(UNPROVEN, consent=True, images=images)

    def refusal(self, code, error, **more):
        return self.other(code=code, images={}, answer={"error": error}, **more)

    def but(self, volume, sums):
        return {**self.images, volume: sums}

    def change(self, name, kind, **changes):
        index = [n for n, op in enumerate(self.ops[name]) if op.kind == kind and op.answered][-20]
        op = self.ops[name][index]
        changes = {key: value(op) if callable(value) else value for key, value in changes.items()}
        self.ops[name][index] = dataclasses.replace(op, **changes)

    def without_a_thaw(self):
        self.events["hook"].remove(next(hook for hook in self.events["hook"] if hook["what"] == "thawed"))

    def empty_diff(self):
        one, other = self.early["answer"]["time"], self.late["answer"]["time"]
        self.add("diff", group="span", at=self.time, one=one, other=other, answer={"volumes": []})


def later(f, seconds):
    return f.time + seconds * S


PLANTS = [
    ("WRONG RESTORE", lambda f: f.other(images=f.early["images"])),
    ("WRONG RESTORE", lambda f: f.other(images=f.late["images"])),
    ("WRONG RESTORE", lambda f: f.other(images=f.but("count", f.early["images"]["count"]))),
    ("WRONG RESTORE", lambda f: f.other(images=f.but("odd", flipped(f.images["odd"])))),
    ("WRONG RESTORE", lambda f: f.other(point="latest", since=later(f, 20))),
    ("WRONG RESTORE", lambda f: f.other({"warnings": ["a primary is suspect"]}, images=f.early["images"])),
    ("CHANGED POINT", lambda f: f.add("image", **{**f.image, "images": f.but("b", flipped(f.images["b"]))})),
    ("VOLUMES", lambda f: f.other(images={v: sums for v, sums in f.images.items() if v != "b"})),
    ("SIZE", lambda f: f.other(images=f.but("b", f.images["b"][:-1]))),
    ("OTHER TIME", lambda f: f.other(point=stamp(later(f, 1)))),
    ("LAG TOO LOW", lambda f: f.other(point="latest", why="lag 0", since=later(f, 20))),
    ("NOT SHIPPED", lambda f: f.other(point="latest", why=f"shipped {stamp(later(f, 1))}")),
    ("REFUSED", lambda f: f.refusal(5, "no", why="listed")),
    ("REFUSED", lambda f: f.refusal(5, "no", why="nearest")),
    ("REFUSED", lambda f: f.refusal(6, "damaged")),
    ("EXPIRED EARLY", lambda f: f.refusal(5, "thinned")),
    ("IMAGE LEFT", lambda f: f.other(code=3, answer={})),
    ("WRONG READ", lambda f: f.change("span/odd", "read", sums=lambda op: flipped(op.sums))),
    ("FAILED REQUEST", lambda f: f.change("span/b", "write", answered=False, error="Input/output error")),
    ("ACKNOWLEDGED WITHOUT TWO NODES", lambda f: f.killed(-5, 5, *f.events["setup"][0]["nodes"][1:])),
    ("WRONG DIFF", Forgery.empty_diff),
    ("WRONG BISECT", lambda f: f.like("bisect", number=f.events["bisect"][0]["number"] + 3)),
    ("NOT FROZEN", lambda f: f.add("marked", group="span", name="x", freeze=True, time=later(f, 9999))),
    ("NEVER THAWED", Forgery.without_a_thaw),
    ("DIFFERS", lambda f: f.like("same", same=False)),
    ("PRIMARY DIFFERS", lambda f: f.like("primary", latest=flipped(f.events["primary"][0]["latest"]))),
    ("GAP IN A SLOW GROUP", lambda f: f.gap("three", 0, 1)),
    ("REPORT", lambda f: f.gap("span", 0, 1)),
    ("NOT AUDITED", lambda f: f.like("command", words=["rollback", "nobody@x"]).events.update(clock=[])),
    ("STATUS", lambda f: f.killed(-9999, 9999, "node1")),
    ("COMMAND", lambda f: f.like("command", code="hang")),
    ("CHANGED POSITION", lambda f: f.other(images=f.early["images"])),
    ("POSITION", lambda f: f.other(point=f"position:{f.image['answer']['position'] - 1}")),
    ("WARNING", lambda f: f.other({"unproven": True}, consent=True)),
    ("BYPASS", lambda f: f.bypass(0, "span")),
    ("GAP BEFORE ITS CAUSE", lambda f: f.bypass(0, "solo").gap("solo", -5, 1)),
    ("LONE WRITE OUTSIDE A GAP", lambda f: f.during("down", -9, 0, how="cut", names=["h1", "h2"])),
    ("EXIT", lambda f: f.add("exit", at=f.time, name="node1")),
    ("UNPROVEN UNASKED", lambda f: f.other(UNPROVEN)),
    ("UNPROVEN REFUSED", lambda f: f.refusal(4, DOUBT, consent=True)),
    ("WRONG UNPROVEN RESTORE", lambda f: f.unproven(f.early["images"])),
    ("REFUSED AS DOUBTFUL", lambda f: f.refusal(4, DOUBT, why="listed", named=f.time)),
]


def stale(f):
    return f.unproven(f.early["images"])


def doubted(f):
    return f.refusal(4, DOUBT, why="again")


def unplaced(f, **more):
    return f.refusal(5, "the nodes' clocks stepped", must=True, ended=later(f, 9), **more)


def stale_latest(f):
    return f.other(point="latest", since=later(f, 3))


# For the made-up record: each excuse holds, but not for another group, time or fault.
EXCUSES = [
    ("gappy", None, lambda f: stale(f.killed(-9, 9, "h2"))),
    ("gappy", "WRONG UNPROVEN RESTORE", lambda f: stale(f.killed(-9, 9, "h1"))),
    ("gappy", "WRONG UNPROVEN RESTORE", lambda f: stale(f.killed(-99, -90, "h2"))),
    ("gappy", "WRONG RESTORE", lambda f: f.killed(-9, 9, "h2").other(images=f.early["images"])),
    ("gappy", "TORN UNPROVEN RESTORE", lambda f: f.killed(-9, 9, "h2").unproven(f.late["images"])),
    ("span", "WRONG UNPROVEN RESTORE", lambda f: stale(f.killed(-9, 9, "h2"))),
    ("span", None, lambda f: doubted(f.killed(-9, 9, "h2", "node1"))),
    ("span", "REFUSED AS DOUBTFUL", lambda f: doubted(f.killed(-9, 9, "h2"))),
    ("span", "REFUSED AS DOUBTFUL", lambda f: doubted(f.killed(-9, 9, "h3", "node1"))),
    ("span", "REFUSED AS DOUBTFUL", lambda f: doubted(f.killed(-99, -90, "h2", "node1"))),
    ("span", "REFUSED AS DOUBTFUL", lambda f: f.killed(-9, 9, "h2").refusal(4, "is silent", why="again")),
    ("span", None, lambda f: unplaced(f.during("fault", -1, 1, name="clock_steps"))),
    ("span", "REFUSED AS DOUBTFUL", lambda f: unplaced(f.killed(-1, 1, "node1"))),
    ("span", "REFUSED AS DOUBTFUL", lambda f: unplaced(f.killed(1, 2, "node1"), named=f.time)),
    ("span", "REFUSED AS DOUBTFUL", lambda f: unplaced(f.killed(-1, 2, "node1"), named=f.time)),
    ("span", "REFUSED AS DOUBTFUL", lambda f: unplaced(f.killed(-1, 1, "h1"))),
    ("span", "REFUSED AS DOUBTFUL", lambda f: unplaced(f.killed(-30, -20, "node1"))),
    ("gappy", None, lambda f: stale_latest(f.bypass(0, "gappy").during("fault", 0, 5, name="host_bypassed"))),
    ("gappy", "WRONG RESTORE", lambda f: stale_latest(f.bypass(0, "solo"))),
    ("gappy", "WRONG RESTORE", lambda f: stale_latest(f.bypass(2, "gappy"))),
    ("span", None, lambda f: f.during("upset", 0, 1, group="life").gap("life", 0, 2)),
    ("span", "GAP IN A SLOW GROUP", lambda f: f.during("upset", 0, 1, group="life").gap("life", 90, 92)),
    ("span", "GAP IN A SLOW GROUP", lambda f: f.during("upset", 0, 1, group="life").gap("solo", 0, 2)),
]


def missed(events, ops, cases):
    before, count = kinds_broken(judge(events, ops)), 0
    print("As recorded:", dict(before))
    for number, (group, due, plant) in enumerate(cases):
        plant(forgery := Forgery(events, ops, group))
        found = kinds_broken(judge(forgery.events, forgery.ops)) - before
        is_right = due in found if due else not set(found) - {"CHANGED POSITION", "NOT AUDITED"}
        count += not is_right
        print("ok " if is_right else "BAD", number, due or "excused", dict(found), flush=True)
    return count


def main():
    cases = [("span", *plant) for plant in PLANTS]
    if sys.argv[1:]:
        events, ops = read(pathlib.Path(sys.argv[1]))
        for kind in ("image", "diff"):  # for speed
            events[kind] = [event for event in events[kind] if event["group"] == "span"]
        return missed(events, {name: ops[name] for name in ops if name.startswith("span")}, cases)
    return len(judge(*made_up()).broken) + missed(*made_up(), cases + EXCUSES)


if __name__ == "__main__":
    sys.exit(bool(main()))
