"""Commands that describe the estate, or check it."""

import tomllib
from functools import partial
from typing import Any

from bench.features.estate import DAMAGE, Estate
from bench.features.stopwatch import Check
from lab.harness.programs import KiB


def names(entries: Any, field: str = "name") -> set[str]:
    return {entry[field] for entry in entries}


def changed(diff: Any) -> int:
    return sum(volume["changed_bytes"] for volume in diff["volumes"])


def written(history: Any) -> int:
    return sum(step["bytes"] for volume in history["volumes"] for step in volume["steps"])


def right_answers(estate: Estate) -> dict[str, Check]:
    """By command. The HTTP API's are judged by them too."""
    size, groups = estate.size, set(estate.groups)
    hosts = {f"h{i}" for i in range(size.credentials)}
    marks = {"early", "good", *(f"mark-{i}" for i in range(size.bookmarks))}

    def used_in_long() -> int:
        with estate.lab.primary("long/v").open("rb") as disk:
            return sum(len(page) for page in iter(partial(disk.read, 4 * KiB), b"") if page.strip(b"\0"))

    def is_verified(group: str, got: Any) -> bool:
        return [volume["differing_bytes"] for volume in got["volumes"]] == [0] * len(estate.good[group])

    return {
        "status": lambda got: names(got["groups"]) == groups and len(got["nodes"]) == 3,
        "doctor": lambda got: any("opens the bucket" in fact for fact in names(got["findings"], "fact")),
        "node list": lambda got: names(got) == {"node1", "node2", "node3"},
        "host list": lambda got: names(got) == hosts | {"host"},
        "--config CLUSTER etcd list": lambda got: (
            names(got, "address") == names(estate.lab.processes("etcd"), "address")
        ),
        "token": lambda got: got["id"] in names(estate.ask("credentials list"), "id"),
        "audit": lambda got: names(got, "action") & {"issue-token", "issue-certificate"},
        "credentials list": lambda got: names(got) > hosts,
        "report": lambda got: names(got["groups"], "group") == groups,
        "upgrade": lambda got: got["switched"] and len(got["nodes"]) == 3,
        "plan --measure --rate 1MB/s --uplink 400MB/s": lambda got: got["nodes"] == 3,
        "group list": lambda got: names(got) == groups,
        "group list --from-store KIT": lambda got: names(got) == groups,
        "group show wide": lambda got: names(got["volumes"]) == set(estate.good["wide"]),
        "volume list wide": lambda got: names(got) == set(estate.good["wide"]),
        "wait wide --protected": lambda got: got["state"] == "protected",
        "bookmark list marks": lambda got: names(got) == marks,
        "bookmark list marks --from-store KIT": lambda got: names(got) == marks,
        "history long": lambda got: written(got) >= size.writes * 4 * KiB + len(DAMAGE),
        "history wide": lambda got: written(got) == size.volumes * 4 * KiB + len(DAMAGE),
        "diff long@early long@latest --summary": lambda got: 0 <= used_in_long() - changed(got) < 4 * KiB,
        **{
            f"diff {group}@good {group}@latest": lambda got: changed(got) == len(DAMAGE)
            for group in ("long", "sparse", "wide")
        },
        **{f"verify {group}": partial(is_verified, group) for group in ("long", "sparse", "wide")},
        "check": lambda got: got["ok"] and set(got["groups"]) == groups,
        "check --from-store KIT": lambda got: got["ok"] and set(got["groups"]) == groups,
        "check long --read-data": lambda got: got["ok"] and got["read_bytes"] >= used_in_long() - 4 * KiB,
        "gc --dry-run": lambda got: got["live_objects"] and not got["problems"],
        "gc": lambda got: got["live_objects"] and not got["problems"],
    }


def time_the_groups_file(estate: Estate) -> None:
    def export() -> str:
        return estate.lab.varve("export").stdout

    groups, before = set(estate.groups), export()
    after = before.replace('max_stall = "5s"', 'max_stall = "6s"')
    (estate.lab.dir / "all.toml").write_text(after)
    estate.watch.repeat("export", export, lambda got: names(tomllib.loads(got)["group"]) == groups)
    estate.repeat(
        "apply all.toml --dry-run", lambda got: names(got["changed"]) == groups and export() == before
    )
    estate.once("apply all.toml", lambda _: export() == after)


def time_queries(estate: Estate) -> None:
    for line, is_right in right_answers(estate).items():
        estate.repeat(line, is_right)
    if estate.watch.wants("export") or estate.watch.wants("apply"):
        time_the_groups_file(estate)
