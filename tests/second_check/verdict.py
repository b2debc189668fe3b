"""Holds a run's record against the promises.

    scripts/second-check verdict DIR
"""

import collections
import pathlib
import re
import sys

from admin import BRIEF
from estate import instant
from judge import NO_ROOM, judge_reads
from moments import general, judge_moments
from record import (
    CLOCK,
    EARLY,
    GAPPY,
    NEVER,
    NO_BYPASS,
    RECOVERY,
    Record,
    S,
    bounds,
    inside,
    near,
    read,
    when,
)

HUNG_UP = ("disconnected", "Transport endpoint is not connected")
AUDITED = ("restore", "diff", "bisect", "rollback")
AUDITED += ("group set", "volume resize", "volume retire", "volume move", "node remove")


def answered_writes(ops, low, high):
    """Those of clients that began and ended between two times."""
    return [
        o for o in ops if o.kind == "write" and o.answered and o.opened and low < o.sent and o.done < high
    ]


def judge_requests(record):
    waits = record.tables["Longest waits in seconds"]
    for name, mine in record.ops.items():
        full = [down for down in record.downs(record.hosts(name)) if down["how"] == "full"]
        ends = [d for d in record.downs(record.hosts(name)) if d["how"] in ("killed", "stopped")]
        for op in mine:
            kind = {"read": "reads", "flush": "flushes"}.get(op.kind, "acknowledged writes")
            record.counts[kind if op.answered else "unanswered"] += 1
            record.counts["writes over 16 MiB"] += op.answered and op.kind == "write" and op.count > 32768
            if op.error == "client died" or op.error == NO_ROOM and near(full, op.done, S, 3 * S):
                record.counts[op.error] += 1
            elif not op.answered and op.kind != "rollback":
                opened = op.opened or op.sent - 15 * S
                hows = {d["how"] for d in ends if opened < d["began"] < op.done + 100 * S}
                if not hows or op.error not in HUNG_UP and "stopped" not in hows:
                    record.fail("FAILED REQUEST", op.done, f"{name} {op.kind}: {op.error}")
            elif op.kind == "write" and op.opened and op.done - op.sent > S:
                key = "+".join(sorted(set(record.during(op.sent, op.done)))) or "no fault"
                key = "in a `gap` group: " * name.startswith("brief") + key
                waits[key] = max(waits[key], (op.done - op.sent) // S)
        wrong = judge_reads(record.setup["starts"][name], mine)
        still = wrong and judge_reads(record.setup["starts"][name], record.late[name])
        for at, why in wrong.items():
            record.fail(
                "WRONG READ" if at in still else "READ OF A DEAD CLIENT'S WRITE", at, f"{name}: {why}"
            )


def judge_two_nodes(record):
    for down in record.events["down"]:
        if down["how"] in ("killed", "paused") and len(set(record.setup["nodes"]) - set(down["names"])) < 2:
            record.counts["times with under two nodes"] += 1
            for name, mine in record.ops.items():
                group = name.split("/")[0]
                if group not in GAPPY and name not in record.setup["spare"]:
                    for op in answered_writes(mine, down["began"] + S // 20, down["at"] - S // 20):
                        if not near(record.bypasses(group), op.done, 0, RECOVERY):
                            record.fail("ACKNOWLEDGED WITHOUT TWO NODES", op.sent, name)


def judge_gap(record, group, gap):
    start, end = bounds(gap)
    told = f"{group} until {gap['to']}"
    if upsets := [e for e in record.upsets(group) if e["began"] < end and start < e["at"] + RECOVERY]:
        # Lost journals take nothing that the store has given, nor does any other fault take what is older.
        first = min(e["began"] for e in upsets)
        for image in record.events["image"] if group not in GAPPY and not record.events["damage"] else ():
            if image["group"] == group and image["store"] and not image["code"]:
                time = instant(image["answer"]["time"])
                is_older = time < first - EARLY or near(
                    record.faults("loss_two", "loss_wiped"), time, RECOVERY, 0
                )
                if not image["answer"]["unproven"] and start < time < end and is_older:
                    if not near(record.orders(group), start, EARLY, 0):
                        return record.fail("GAP TAKES WHAT WAS SHIPPED", start, f"{told}: {when(time)}")
    elif group not in GAPPY and not near(record.orders(group), start, EARLY, 0):
        is_early = any(start < order["began"] < end for order in record.orders(group))
        record.fail("GAP BEFORE ITS CAUSE" if is_early else "GAP IN A SLOW GROUP", start, told)
    elif not near(record.events["fault"] + record.stalls[group], start, EARLY, 0):
        record.mistimed(start) or record.fail("GAP BEGINS EARLY", start, told)


def judge_gaps(record):
    for group, shown in record.final.items():
        record.counts["gaps"] += len(shown["gaps"])
        for gap in shown["gaps"]:
            judge_gap(record, group, gap)
        for down in record.events["down"] if group not in BRIEF and not record.events["adopting"] else ():
            beside = set(record.during(down["began"], down["at"]))
            # A new node is not cut off.
            if down["how"] != "cut" or beside & {"node_added_and_removed", "time_of_all_nodes"}:
                continue
            for name in record.volumes(group):
                if name not in record.setup["spare"] and record.hosts(name) & set(down["names"]):
                    alone = answered_writes(record.ops[name], down["began"], down["at"])
                    record.counts["writes of a host that was cut off"] += len(alone)
                    for op in [op for op in alone if not inside(shown["gaps"], op.done + CLOCK)][:1]:
                        record.fail("LONE WRITE OUTSIDE A GAP", op.done, name)


def judge_bypasses(record):
    for event in record.events["bypass"]:
        is_cut = event["cut"] and "node_added_and_removed" not in record.during(event["began"], event["at"])
        for group, outcome in event["outcomes"].items():
            record.counts["bypass " + outcome] += 1
            if outcome == "bypassed" and group in NO_BYPASS or outcome == "not-needed" and is_cut:
                record.fail("BYPASS", event["began"], f"{group} on {event['host']}: {outcome}")
        if event["outcomes"] and event["code"] != ("refused" in event["outcomes"].values()):
            record.fail("BYPASS", event["began"], event)


def judge_bisections(record):
    for event in record.events["bisect"]:
        record.counts["bisections"] += 1
        found = instant(event["answer"]["first_bad"])
        writes = [op for op in record.ops["span/count"] if op.count_to == event["number"]]
        fits = any(op.sent - CLOCK <= found <= (op.done + CLOCK if op.answered else NEVER) for op in writes)
        # A write inside a gap first shows at its end.
        gaps = [gap for gap in record.final.get("span", {}).get("gaps", []) if bounds(gap)[1] == found]
        fits = fits or any(inside(gaps, op.done) and record.may_be_gap("span", op.done) for op in writes)
        if not fits and not record.mistimed(found) and not event["answer"]["skipped"]:
            told = f"{event['answer']}, but the write was at {[when(op.sent) for op in writes]}"
            record.fail("WRONG BISECT", event["began"], told)


def judge_freezes(record):
    """A frozen bookmark lies between each host's freeze and its thaw, and every freeze is thawed."""
    hooks = collections.defaultdict(list)
    for hook in record.events["hook"]:
        hooks[hook["host"], hook["group"]].append(hook)
    for mark in (m for m in record.events["marked"] if m["freeze"] and not record.mistimed(m["time"])):
        record.counts["frozen bookmarks"] += 1
        for host in record.hosts(*record.volumes(mark["group"])):
            last = [hook["what"] for hook in hooks[host, mark["group"]] if hook["at"] < mark["time"]][-1:]
            if last != ["frozen"]:
                record.fail("NOT FROZEN", mark["time"], f"{mark['group']}@{mark['name']}: {host} was {last}")
    for (host, group), mine in hooks.items():
        settled = [hook for hook in mine if hook["at"] < record.calm - 10 * S or hook["what"] == "thawed"]
        if settled and settled[-1]["what"] != "thawed":
            record.fail("NEVER THAWED", settled[-1]["at"], f"{group} on {host}")
        for one, other in zip(mine, mine[1:]):
            if one["what"] == "frozen" and other["what"] != "thawed":
                told = f"{group} on {host}: frozen, and then {other['what']} at {when(other['at'])}"
                record.fail("NEVER THAWED", one["at"], told)


def verb_of(words):
    return " ".join(words[: 2 if words[0] in ("group", "node", "volume", "bookmark") else 1])


def judge_papers(record):
    """The report and the audit log."""
    for papers in record.events["papers"] if not record.events["adopting"] else ():
        for row in papers["report"].get("groups", []):
            record.counts["report rows"] += 1
            if record.final.get(row["group"], {}).get("gaps") and row["verdict"] != "missed":
                record.fail("REPORT", papers["at"], row)
        if record.events["clock"]:
            continue
        entries = [(instant(e["time"]), e["action"], e["detail"]) for e in papers["audit"].get("list", [])]
        for event in (e for e in record.events["bypass"] if "bypassed" in e["outcomes"].values()):
            details = [detail for at, action, detail in entries if action == "bypass" and at > event["began"]]
            if not any(near([event], instant(re.search(r"2\S+Z", text)[0]), S, S) for text in details):
                record.fail("NOT AUDITED", event["began"], f"a bypass on {event['host']}")
        for command in record.events["command"]:
            words, verb = command["words"], verb_of(command["words"])
            if verb not in AUDITED or command["code"] or "--from-store" in words:
                continue
            if command["ended"] < papers["at"] - 5 * S:
                record.counts["audited commands"] += 1
                subject = re.split("[@/]", words[len(verb.split())])[0].removeprefix("--all")
                details = [
                    text for at, _, text in entries if command["began"] - S < at < command["ended"] + S
                ]
                if not any(subject in detail for detail in details):
                    record.fail("NOT AUDITED", command["began"], words[:4])


def hides(record, answer, name, how):
    """Whether a status does not show that NAME is down."""
    for group in (g["name"] for g in answer["groups"] if g["state"] == "protected"):
        if name == "store" or name in record.hosts(*set(record.volumes(group)) - record.setup["spare"]):
            return True
    if name.startswith("etcd"):
        return how != "cut" and not answer["silent_etcd_members"] and answer["etcd"] == "up"
    return how != "cut" and any(node["name"] == name and node["state"] == "up" for node in answer["nodes"])


def judge_statuses(record):
    """A cause shows within 15 s, and what is unknown shows as unknown."""
    downs = [
        d for d in record.events["down"] if d["how"] in ("killed", "stopped", "paused", "failing", "cut")
    ]
    for status in record.events["status"]:
        answer = status["answer"]
        record.counts["statuses"] += 1
        for down in (d for d in downs if d["began"] + 15 * S < status["began"] and status["ended"] < d["at"]):
            for name in down["names"]:
                record.counts["statuses of a long fault"] += 1
                if hides(record, answer, name, down["how"]):
                    told = f"{name} is {down['how']} since {when(down['began'])}: {answer['warnings']}"
                    record.fail("STATUS", status["began"], told)
        for group in (g for g in answer["groups"] if g["leader"] is None):
            record.counts["groups without a leader"] += 1
            has_lag = group["lag_seconds"] is not None or answer["lag_seconds"] is not None
            if has_lag or "gaps" not in group["unknown"] or group["state"] == "protected":
                record.fail("UNKNOWN SHOWN AS KNOWN", status["began"], group)
        if (answer["lag_seconds"] or 0) > 300:
            record.fail("LAG", status["began"], answer["lag_seconds"])


def judge_commands(record):
    longest = record.tables["Longest commands in seconds"]
    for command in record.events["command"]:
        verb, code = verb_of(command["words"]), command["code"]
        record.counts["commands"] += 1
        longest[verb] = max(longest[verb], (command["ended"] - command["began"]) // S)
        if code and verb != "restore":
            record.tables["Other commands that failed"][verb, code, general(command["error"])] += 1
            if code == 6 and any(e["at"] < command["ended"] for e in record.events["damage"]):
                continue
            if code not in (1, 3, 4, 5) or command["began"] > record.calm:
                told = f"{command['words']}: {code}: {command['error']} {command['stderr']}"
                record.fail("COMMAND", command["began"], told)


def judge_processes(record):
    events = record.events
    for event in events["new disks"]:
        record.counts["fills" if event["fill"] else "restored disks"] += 1
    for event in events["same"]:
        record.counts[" ".join(event["what"].split()[:2])] += 1
        event["same"] or record.fail("DIFFERS", event["at"], event["what"])
    for event in events["clone"]:
        record.counts["clones"] += 1
        event["code"] == 1 or record.fail("CLONE", event["at"], event)
    for kind in ("exit", "no start", "no stop", "stuck", "no json", "crash", "checker error"):
        for event in events[kind]:
            record.fail(
                kind.upper(), event["at"], {k: v for k, v in event.items() if k not in ("kind", "at")}
            )
    for event in events["replace"]:
        record.counts["replaced" if event["old"] == 0 else "replacements refused"] += 1
        if event["old"] not in (0, None) or event["old"] is None and event["new"] not in (1, 3):
            record.fail("REPLACE", event["began"], event)


RULES = (judge_requests, judge_two_nodes, judge_moments, judge_gaps, judge_bypasses, judge_bisections)
RULES += (judge_freezes, judge_papers, judge_statuses, judge_commands, judge_processes)


def judge(events, ops):
    record = Record(events, ops)
    record.counts["faults"] = len(events["fault"])
    for rule in RULES:
        rule(record)
    return record


def kinds_broken(record):
    return collections.Counter(line.split(" at ")[0] for line in record.broken)


def verdict(folder):
    """Prints it, and returns whether a promise is broken."""
    events, ops = read(folder)
    for log in [*folder.glob("*.log"), *folder.glob("lab/logs/node*")]:
        text = log.read_text(errors="replace")
        for line in re.findall(r"^.*(?:Sanitizer|runtime error:|invariant|terminate called).*", text, re.M)[
            :3
        ]:
            events["crash"].append({"at": events["setup"][0]["at"], "log": log.name, "line": line})
    record = judge(events, ops)
    for title, table in record.tables.items():
        print(f"{title}:", *(f"  {n:4} {key}" for key, n in table.most_common(40)), sep="\n")
    for kind in kinds_broken(record):
        print(*[f"BROKEN: {line}" for line in record.broken if line.startswith(f"{kind} at ")][:12], sep="\n")
    print("Counts:", dict(record.counts))
    print(
        f"Broken: {dict(kinds_broken(record))}" if record.broken else "Every promise that was checked held."
    )
    return bool(record.broken)


if __name__ == "__main__":
    sys.exit(verdict(pathlib.Path(sys.argv[1])))
