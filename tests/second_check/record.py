"""A run's record, and what it allows.

Every excuse is here. Each rests on what the checker itself did or timed, and holds for one group and time.
"""

import bisect
import collections
import dataclasses
import pickle

import numpy as np

from estate import instant, stamp

S = 10**9
CLOCK = 3_000_000  # how far the cluster's time may be from the recorder's, in ns
NEVER = 2**62
GAPPY = ("gappy", "brief")  # have `--on-overload gap`
NO_BYPASS = ("span", "three", "back", "twin")  # are `slow`, across hosts
STALL = S // 5  # the shortest `--max-stall` that is ever set
EARLY = 3 * S // 2  # a gap begins up to a second before its stall
RECOVERY = 60 * S  # from a fault's end until its copies and comparisons have ended


def load(path):
    with open(path, "rb") as file:
        while True:
            try:
                yield pickle.load(file)
            except (EOFError, pickle.UnpicklingError):  # a killed client's last entry may be cut short
                return


def read(folder):
    events, ops = collections.defaultdict(list), collections.defaultdict(list)
    for event in load(folder / "events"):
        events[event["kind"]].append(event)
    for path in folder.glob("*.ops"):
        for name, op in load(path):
            ops[name].append(op)
    for event in events["op"]:
        ops[event["name"]].append(event["op"])
    for path in folder.glob("*.hooks"):
        events["hook"] += [
            {"host": path.stem, "group": group, "what": what, "at": int(at)}
            for group, what, at in map(str.split, path.read_text().splitlines())
        ]
    return events, ops


def when(ns):
    return stamp(ns)[11:23]


def bounds(span):
    return instant(span["from"]), instant(span["to"]) if span["to"] else NEVER


def inside(spans, time):
    return any(low < time < high for low, high in map(bounds, spans))


def near(events, time, before, after):
    """Whether TIME is in one of the events, or so long BEFORE or AFTER it."""
    return any(e.get("began", e["at"]) - before <= time <= e["at"] + after for e in events)


def with_dead_clients(ops):
    """A dead client's request may land until a client that connected later has had a write answered."""
    later = sorted((op.opened, op.done) for op in ops if op.kind == "write" and op.answered)
    opened = [time for time, _ in later]
    first = np.minimum.accumulate([done for _, done in later][::-1] or [0])[::-1]

    def until(op):
        index = bisect.bisect(opened, op.done)
        return int(first[index]) if index < len(later) else op.done + 60 * S

    return [dataclasses.replace(op, done=until(op)) if op.error == "client died" else op for op in ops]


class Record:
    def __init__(self, events, ops):
        self.events, self.setup = events, events["setup"][0]
        self.ops = collections.defaultdict(list, {name: with_dead_clients(ops[name]) for name in ops})
        # A second judgement gives dead clients a minute more, to tell that fault from others.
        self.late = collections.defaultdict(list)
        for name, mine in self.ops.items():
            self.late[name] = [
                dataclasses.replace(op, done=op.done + 60 * S) if op.error == "client died" else op
                for op in mine
            ]
        self.began = min(op.sent for mine in ops.values() for op in mine)
        self.calm = events["calm"][0]["at"] if events["calm"] else NEVER
        self.final = {group["name"]: group for shown in events["shown"][-1:] for group in shown["groups"]}
        self.stalls = collections.defaultdict(list)
        for name, mine in ops.items():
            self.stalls[name.split("/")[0]] += [
                {"began": op.sent, "at": op.done} for op in mine if op.done - op.sent > STALL
            ]
        self.broken, self.counts = [], collections.Counter()
        self.tables = collections.defaultdict(collections.Counter)

    def fail(self, what, at, text):
        self.broken.append(f"{what} at {when(at)} {self.during(at - 2 * S, at)}: {text}")

    def during(self, low, high):
        return [f["name"] for f in self.events["fault"] if f["began"] <= high and f["at"] >= low]

    def faults(self, *prefixes):
        return [fault for fault in self.events["fault"] if fault["name"].startswith(prefixes)]

    def volumes(self, group):
        return [name for name in self.setup["starts"] if name.startswith(group + "/")]

    def hosts(self, *volumes):
        moved = {move["host"] for move in self.events["moved"] if move["name"] in volumes}
        return {self.setup["hosts"][name] for name in volumes} | moved

    def downs(self, names):
        return [down for down in self.events["down"] if set(names) & set(down["names"])]

    def bypasses(self, group):
        """Each lasts as long as the fault in which it was ordered."""
        orders = [e for e in self.events["bypass"] if e["outcomes"].get(group) == "bypassed"]
        faults = self.faults("host_", "all_")
        return [{**e, "at": max(f["at"] for f in [e, *faults] if f["began"] <= e["began"])} for e in orders]

    def orders(self, group):
        """What an operator did that opens a gap while it is carried out."""
        bypasses = [e for e in self.events["bypass"] if e["outcomes"].get(group) == "bypassed"]
        # A volume that is still starting goes alone just after the command has returned.
        bypasses = [{**e, "at": e["at"] + S // 5} for e in bypasses]
        return bypasses + [e for e in self.events["new disks"] if e["group"] == group]

    def upsets(self, group):
        """Faults that the copies do not cover, moves of the group's volumes, and other programs' writes."""
        own = [e for e in self.events["upset"] if e["group"] == group]
        own += [d for d in self.downs(self.hosts(*self.volumes(group))) if d["how"] == "full"]
        # A volume that is retired as its nodes restart may never be vouched for.
        for retired in (e for e in self.events["retired"] if e["name"] in self.volumes(group)):
            killed = [down for down in self.downs(self.setup["nodes"]) if down["how"] == "killed"]
            own += [retired] * near(killed, retired["at"], 0, 10 * S)
        return own + self.faults("loss_", "site_", "damage_")

    def mistimed(self, time):
        """Whether all nodes' clocks had stepped."""
        return any(
            c["all"]
            and c["began"] - (abs(c["seconds"]) + 5) * S < time < c["at"] + (2 * abs(c["seconds"]) + 5) * S
            for c in self.events["clock"]
        )

    def may_be_mislabelled(self, time):
        """For `--unproven`, which takes a time as it is labelled."""
        return self.mistimed(time) or near(self.faults("clock_of_a_node"), time, 5 * S, 5 * S)

    def may_lack_writes(self, group, time):
        """Whether a host may have written alone, or every copy may have lost writes."""
        causes = self.bypasses(group) + self.upsets(group)
        if group in GAPPY:
            causes += self.stalls[group] + self.downs(self.hosts(*self.volumes(group)))
        return near(causes, time, EARLY, RECOVERY) or near(
            self.faults("loss_", "site_adopted"), time, RECOVERY, 0
        )

    def may_be_gap(self, group, time):
        return self.may_lack_writes(group, time) or near(self.orders(group), time, EARLY, RECOVERY)

    def may_stay_unproven(self, group, time):
        """In a `slow` group, a host must have gone down beside a node, or have been given up."""
        hosts = self.downs(self.hosts(*self.volumes(group)))
        nodes = self.downs(self.setup["nodes"])
        beside = [
            host
            for host in hosts
            if host["how"] == "killed"
            and any(n["began"] - 10 * S < host["at"] and host["began"] < n["at"] + 10 * S for n in nodes)
        ]
        # One that has lost power may be a snapshot from before a bypass.
        if self.setup["power"] and group not in NO_BYPASS:
            beside = [host for host in hosts if host["how"] == "killed"]
        return (
            self.may_be_gap(group, time)
            or near(beside + self.faults("host_given_up"), time, 3 * S, RECOVERY)
            or group in GAPPY
            and near(self.faults("host_"), time, 3 * S, 10 * S)
        )

    def may_be_unfinished(self, group, time):
        """Whether a first copy, a rollback, or the step that follows a crash may have been under way."""
        causes = [e for e in self.events["added"] if e["name"] in self.volumes(group)]
        causes += [d for d in self.downs(self.hosts(*self.volumes(group))) if d["how"] == "killed"]
        causes += [
            {"began": e["op"].sent, "at": e["op"].done}
            for e in self.events["op"]
            if e["name"] in self.volumes(group)
        ]
        return near(causes, time, 0, RECOVERY)

    def may_be_silent(self, group, time):
        """Whether the log may not have heard the only host of a group that can be bypassed."""
        causes = self.downs([*self.hosts(*self.volumes(group)), *self.setup["nodes"]]) + self.stalls[group]
        return group not in NO_BYPASS and near(causes, time, 3 * S, 3 * S)

    def may_stay_unplaced(self, time):
        """A time may be refused only around a clock's step."""
        return self.mistimed(time) or near(self.faults("clock_"), time, 3 * S, 15 * S)
