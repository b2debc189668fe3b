"""Points, and the judge's word on their images. Times are nanoseconds since 1970, as from time.time_ns()."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from lab.harness.programs import VARVE_LAB, run

SECOND = 1_000_000_000


def format_time(time: int) -> str:
    return f"{np.datetime64(time, 'ns')}Z"


def parse_time(text: str) -> int:
    return int(np.datetime64(text.removesuffix("Z"), "ns").astype(np.int64))


@dataclass(frozen=True)
class Point:
    """A point of a group's log, which we know to lie between two times."""

    group: str
    name: str
    earliest: int
    latest: int

    @staticmethod
    def at(group: str, time: int) -> "Point":
        return Point(group, format_time(time), time, time)

    @property
    def is_time(self) -> bool:
        return ":" in self.name

    def __str__(self) -> str:
        return f"{self.group}@{self.name}"


def violations(
    point: Point, images: Path, records: Iterable[Path], before: Path | None = None
) -> list[dict[str, object]]:
    """What `varve-lab check` finds wrong with the images of a point."""
    result = run(
        *(VARVE_LAB, "check", point.group, images, "--json"),
        *("--at", format_time(point.earliest), "--until", format_time(point.latest)),
        *(f"--record={record}" for record in records),
        *([f"--before={before}"] if before else []),
        expect=None,
    )
    if not result.stdout:
        raise AssertionError(f"the judge could not judge {point}: {result.stderr}")
    found: list[dict[str, object]] = json.loads(result.stdout)["violations"]
    return found
