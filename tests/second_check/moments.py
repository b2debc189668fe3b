"""Judges every moment that was asked for: its refusal, or its name, its shape and its bytes."""

import collections
import re

import numpy as np

from admin import BRIEF, HELD_BACK, KEEP_ALL, KEPT, PERIOD
from estate import instant
from judge import SECTOR, judge_images
from record import CLOCK, GAPPY, RECOVERY, S, inside, near, when

# What a refusal or a warning says, and the name under which it is counted.
CLOCKS = {"clocks stepped": "clocks in dispute", "is unconfirmed": "time unconfirmed"}
CLOCKS["no clock has confirmed"] = "time unconfirmed"
LASTING = {
    "never vouched": "host never vouched",
    "has not vouched": "host never vouched",
    "none can say any more": "nobody can say",
}
PASSING = {
    "no splitter has vouched": "no vouch yet",
    "is silent": "host silent",
    "still comparing": "still comparing",
    "not yet shown": "disk unchecked",
    "neither etcd nor every host": "no etcd",
}
WARNINGS = {HELD_BACK: "held back", "a primary is suspect": "suspect", "no leader that answers": "no leader"}
PROMISED = ("listed", "nearest", "protected", "in-store", "clean")  # moments that Varve itself had named


def doubt_in(text):
    return next((name for words, name in {**CLOCKS, **LASTING, **PASSING}.items() if words in text), None)


def causes_of(answer):
    def cause(warning):
        if " is unproven: " in warning:
            return f"unproven: {doubt_in(warning) or warning}"
        return next((name for words, name in WARNINGS.items() if words in warning), general(warning))

    return sorted({cause(warning) for warning in answer["warnings"]})


def general(text):
    return re.sub(r" The nearest.*|\d{4}-\S+Z|\bb\d+|[0-9a-f:.-]{12,}|\d+", "_", text)[:190]


def name_of(image):
    options = " from the store" * image["store"] + " --unproven" * image.get("consent", False)
    return f"{image['why']} {image['group']}@{image['point']}{options}"


def is_excused(record, image, error, doubt):
    """For the refusal of a moment that must restore."""
    group, code = image["group"], image["code"]
    if code == 6:
        return image["why"] != "last" and any(e["at"] < image["ended"] for e in record.events["damage"])
    if "was lost with the journals" in error:
        return any(
            f["began"] < image["ended"] and image["began"] < f["at"] for f in record.faults("loss_", "site_")
        )
    if "thinned" in error and "pinned" in image:  # a pin is only in etcd until the next commit
        return near(record.faults("site_"), image["pinned"], 15 * S, 0)
    if "has no bookmark" in error:
        return image["until"] and near(record.faults("site_"), image["until"], RECOVERY, 0)
    time = instant(image["point"]) if image["point"][0] == "2" else image["until"] or image.get("marked")
    if not time or image["why"] in ("clean", "edge", "mirrored"):
        return False
    if "named" in image:  # only a fault that came after Varve had named the moment can take it back
        since = [
            e for e in record.downs(record.setup["nodes"]) if image["named"] < e["began"] < image["ended"]
        ]
        if doubt in CLOCKS.values():
            is_lost = near(since, time, 3 * S, 0) and record.may_stay_unplaced(time)
            return is_lost or image["why"] == "protected" and record.mistimed(time)
        return code == 4 and near(
            [e for e in record.upsets(group) if e["at"] > image["named"]], time, RECOVERY, 0
        )
    if code == 5 and "had not ended" in error:
        return record.may_be_unfinished(group, time)
    if doubt in CLOCKS.values():
        return record.may_stay_unplaced(time)
    if doubt:
        return doubt in LASTING.values() and record.may_stay_unproven(group, time)
    return code == 4 and record.may_be_gap(group, time)


def judge_refusal(record, image):
    group, code, why = image["group"], image["code"], image["why"].split()[0]
    error, asked = image["answer"].get("error", ""), image["point"][0] == "2" and instant(image["point"])
    doubt = doubt_in(error) if code in (4, 5) else None
    record.counts["refused"] += 1
    if doubt:
        record.tables["Refused as doubtful"][doubt, "after the faults" * (image["began"] > record.calm)] += 1
    else:
        record.tables["Other refusals"][code, why, general(error.replace(group, "G"))] += 1
    if image["images"]:
        record.fail("IMAGE LEFT", image["began"], name_of(image))
    if doubt and image.get("consent"):
        record.fail("UNPROVEN REFUSED", image["began"], f"{name_of(image)}: {error}")
    is_thinned = "thinned" in error
    must = (
        image["must"]
        or code not in (1, 3, 4, 5, "io")
        or (why in PROMISED and code in (4, 5) and not (group in BRIEF and is_thinned and why != "clean"))
        or ("was lost" in error and group not in GAPPY)
        or (code == "io" and is_thinned and not image["store"])
        or (doubt and why == "again")
    )
    if must and not is_excused(record, image, error, doubt):
        what = "REFUSED AS DOUBTFUL" if doubt else "REFUSED"
        record.fail(what, image["began"], f"{name_of(image)}: {code}: {error}")
    if is_thinned and asked:
        kept = KEPT if asked % (PERIOD * S) == 0 else KEEP_ALL
        if group not in BRIEF or image["ended"] - asked < kept * S:
            record.fail("EXPIRED EARLY", image["began"], f"{name_of(image)}: {error}")


def judge_name(record, image, time, blurred):
    point, answer, gave = image["point"], image["answer"], f"{name_of(image)} gave {image['answer']['time']}"
    if point[0] == "2":
        is_other = time != instant(point)
    elif point[0] == "-":
        is_other = not image["began"] - CLOCK <= time + int(point[1:-2]) * 10**6 <= image["ended"] + CLOCK
    else:
        is_other = image["until"] and not image["since"] - CLOCK <= time <= image["until"] + CLOCK
    if is_other and (point[0] == "2" or not blurred):
        record.fail("OTHER TIME", image["began"], gave)
    if (claim := re.search(r"shipped(?:_until)? (2\S+)", image["why"])) and time < instant(claim[1]):
        # A silent host's `latest` is dated when it was last heard. Its bytes are judged all the same.
        record.may_be_silent(image["group"], instant(claim[1])) or record.fail(
            "NOT SHIPPED", image["began"], gave
        )
    position = answer.get("position")
    if position is None or point.startswith("position:") and position > int(point[9:]):
        record.fail("POSITION", image["began"], f"{name_of(image)} gave {position}")
    if answer["unproven"] and not image.get("consent"):
        record.fail("UNPROVEN UNASKED", image["began"], f"{gave}: {answer['warnings']}")
    if answer["unproven"] != any(cause.startswith("unproven") for cause in causes_of(answer)):
        record.fail("WARNING", image["began"], f"{gave}: {answer['unproven']}, with {answer['warnings']}")
    if final := record.final.get(image["group"]):
        listed = final.get("suspect", []) + final.get("unproven", [])
        is_later = image["began"] > record.events["shown"][-1]["at"] and not image.get("aside")
        if is_later and not answer["warnings"] and inside(listed, time):
            record.fail("WARNING", image["began"], f"{gave} with none, though `group show` lists one")
        if inside(final["gaps"], time) and not answer["unproven"]:
            record.tables["Exact, and later in a gap"][image["group"], when(time), image["why"][:20]] += 1


def is_member(record, name, time):
    """A spare volume is in from its first answer after an addition, and out from the end of a retirement to
    the next addition. In between, this gives None."""
    if name not in record.setup["spare"]:
        return True
    mine = {kind: [e for e in record.events[kind] if e["name"] == name] for kind in ("retired", "retiring")}
    additions = [e["began"] for e in record.events["added"] if e["name"] == name]
    added = max((began for began in additions if began < time + CLOCK), default=None)
    if not added or any(added < e["at"] < time - CLOCK for e in mine["retired"]):
        return False
    if any(added < e["at"] < time + CLOCK for e in mine["retiring"]):
        return None
    return any(op.answered and added < op.sent and op.done < time for op in record.ops[name]) or None


def judge_shape(record, image, time):
    # Before the first request, a volume may not have joined yet.
    for name in record.volumes(image["group"]) if time > record.began and not image.get("partial") else ():
        due = is_member(record, name, time)
        # A standby follows the other volumes during an added one's first copy, and must say so.
        if f"lacks the volume {name.split('/')[1]}," in str(image["answer"]["warnings"]) and image.get(
            "aside"
        ):
            additions = [e for e in record.events["added"] if e["name"] == name]
            due = None if near(additions, time, 0, RECOVERY) else due
        if due is not None and due != (name.split("/")[1] in image["images"]):
            told = f"{name_of(image)} = {image['answer']['time']} {'lacks' if due else 'has'} {name}"
            record.fail("VOLUMES", image["began"], told)
    for volume, seen in image["images"].items():
        name = f"{image['group']}/{volume}"
        sizes = [r for r in record.events["resize"] if r["name"] == name]
        first = {"size": record.setup["sizes"][name], "began": 0}
        last = [first, *(r for r in sizes if r["at"] < time - CLOCK and not r["code"])][-1]
        allowed = {last["size"]} | {r["size"] for r in sizes if last["began"] < r["began"] <= time + CLOCK}
        if len(seen) * SECTOR not in allowed:
            told = f"{name_of(image)}: {volume} has {len(seen) * SECTOR}, not {allowed}"
            record.fail("SIZE", image["began"], told)


def judge_sameness(record, image, by_time, by_position):
    group, answer, point = image["group"], image["answer"], image["point"]
    earlier = by_time.get((group, answer["time"]), image)
    if len(image["images"]) >= len(earlier["images"]):
        by_time[group, answer["time"]] = image
    for volume, seen in image["images"].items():
        if not np.array_equal(seen, earlier["images"].get(volume, seen if earlier.get("partial") else ())):
            told = f"{name_of(image)} differs in {volume} from {name_of(earlier)} of {when(earlier['began'])}"
            record.fail("CHANGED POINT", image["began"], told)
        for number in {answer.get("position"), *map(int, re.findall(r"^position:(\d+)", point))}:
            before = by_position.setdefault((group, number, volume), image)
            record.counts["positions seen again"] += before is not image
            if not np.array_equal(seen, before["images"][volume]):
                told = f"{name_of(image)} and {name_of(before)} are position {number}, and {volume} differs"
                record.fail("CHANGED POSITION", image["began"], told)


def claims_of(record, image, time, blurred):
    """Yields what would be broken, and the times between which the images must be a state of the group."""
    group, images, since = image["group"], image["images"], image["since"] or 0
    if image["answer"]["unproven"] and record.may_lack_writes(group, time):
        record.counts["unproven, and judged only as whole"] += 1
        for host in record.hosts(*record.volumes(group)):
            own = {v: seen for v, seen in images.items() if host in record.hosts(f"{group}/{v}")}
            yield "TORN UNPROVEN RESTORE", (0, image["ended"] if blurred else time + CLOCK, own)
        return
    if blurred and image["until"] == image["since"]:
        since = 0
    low, high = (0, since and image["until"] or image["ended"]) if blurred else (time - CLOCK, time + CLOCK)
    if image["point"] == "latest":  # it lacks what a host has written in a bypass that is not yet reported
        since = min([since] + [e["began"] for e in record.bypasses(group) if near([e], since, 0, 15 * S)])
    if image["why"].startswith("lag"):
        record.counts["lags checked"] += 1
        if since > low:
            yield "LAG TOO LOW", (since, high, images)
        since = 0
    what = "WRONG UNPROVEN RESTORE" if image["answer"]["unproven"] else "WRONG RESTORE"
    yield what, (max(low, since), high, images)


def judge_bytes(record, group, claims):
    names = {name.split("/")[1]: name for name in record.volumes(group)}

    def wrong_by(ops, indexes, **more):
        starts = {volume: record.setup["starts"][name] for volume, name in names.items()}
        points = [claims[index][2] for index in indexes]
        wrong = judge_images(starts, {v: ops[n] for v, n in names.items()}, points, **more) if points else {}
        return {indexes[index]: why for index, why in wrong.items()}

    wrong = wrong_by(record.ops, range(len(claims)))
    still = wrong_by(record.late, list(wrong))
    worse = wrong_by(record.late, list(still), may_tear=True)
    for index, (image, what, _) in enumerate(claims):
        causes = causes_of(image["answer"])
        if what.startswith("WRONG"):
            kind = "unproven" if image["answer"]["unproven"] else "exact"
            record.counts[f"{kind} and {'wrong' if index in wrong else 'right'}"] += 1
            for cause in causes:
                record.tables["Moments with a warning"][cause, "WRONG" if index in wrong else "right"] += 1
        if index in wrong:
            if index not in worse:
                what = "PART OF AN UNANSWERED WRITE" if index in still else "RESTORE OF A DEAD CLIENT'S WRITE"
            told = f"{name_of(image)} = {image['answer']['time']} {causes}: {wrong[index]}"
            record.fail(what, image["began"], told)


def judge_diff(record, diff, by_time):
    sides = [by_time[diff["group"], diff[side]] for side in ("one", "other")]
    if any(side.get("partial") or instant(side["answer"]["time"]) <= record.began for side in sides):
        return
    ranges = {volume["name"]: volume["ranges"] for volume in diff["answer"]["volumes"]}
    for volume in {*sides[0]["images"], *sides[1]["images"]}:
        one, other = (side["images"].get(volume, np.zeros(0, np.uint64)) for side in sides)
        size = max(len(one), len(other))
        listed = np.zeros(size, bool)
        for span in ranges.get(volume, []):
            listed[span["offset"] // SECTOR : -(-(span["offset"] + span["length"]) // SECTOR)] = True
        record.counts["diffs"] += 1
        odd = listed != (np.pad(one, (0, size - len(one))) != np.pad(other, (0, size - len(other))))
        if odd.any():
            told = f"{odd.sum()} sectors from {odd.argmax()}, {(odd & listed).sum()} of them listed"
            where = f"{diff['group']}/{volume} {diff['one']} {diff['other']}"
            record.fail("WRONG DIFF", diff["at"], f"{where}: {told}")


def judge_moments(record):
    claims, by_time, by_position = collections.defaultdict(list), {}, {}
    for image in record.events["image"]:
        if image["code"]:
            judge_refusal(record, image)
            continue
        time = instant(image["answer"]["time"])
        # Its label is then no true time.
        blurred = record.mistimed(time) or image["point"][0] != "2" and record.mistimed(image["began"])
        blurred = blurred or image["answer"]["unproven"] and record.may_be_mislabelled(time)
        record.tables["Moments judged"][image["why"].split()[0]] += 1
        judge_name(record, image, time, blurred)
        if not blurred and not (image["answer"]["unproven"] and record.may_lack_writes(image["group"], time)):
            judge_shape(record, image, time)
        judge_sameness(record, image, by_time, by_position)
        claims[image["group"]] += [(image, *claim) for claim in claims_of(record, image, time, blurred)]
    for group, mine in claims.items():
        judge_bytes(record, group, mine)
    for diff in record.events["diff"]:
        judge_diff(record, diff, by_time)
    for event in record.events["primary"]:
        if not np.array_equal(event["primary"], event["latest"]):
            record.fail("PRIMARY DIFFERS", event["at"], event["name"])
