"""What happened in a run, as files of JSON lines. Times are nanoseconds since 1970."""

import json
import sys
import threading
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TypeVar

from lab.harness.points import Point


@dataclass(frozen=True)
class Fault:
    kind: str
    start: int
    end: int  # when it was undone and hosts wrote again
    max_wait: float | None  # seconds that a write may wait; None if hosts must wait until it is undone
    targets: str = ""
    copies_lost: int = 0  # of writes since its start: a group with no more copies than this may get a gap
    meddles_with: str = ""  # a group whose primary it changes behind the splitter's back
    loses_state: bool = False  # a host's, so its groups get a gap from its next start
    groups_of_hosts: str = ""  # of the hosts among `targets`, with spaces between

    def may_take_points_back(self, group: str, copies: int) -> bool:
        return self.copies_lost >= copies or self.meddles_with == group

    def may_open_a_gap(self, group: str, copies: int) -> bool:
        return self.may_take_points_back(group, copies) or self.loses_state


@dataclass(frozen=True)
class Restore:
    """`earliest` and `latest` bound the point that the images must show."""

    group: str
    name: str
    earliest: int
    latest: int
    from_store: bool
    asked: int
    answered: int
    exit_code: int
    message: str
    images: str
    served: bool = False  # read from `varve serve`
    unproven: bool = False  # it had --unproven, and said that the moment may lack saved writes
    suspect: bool = False  # it said that the primary may have held other bytes then
    held_back_to: int = 0  # it said that `latest` is this moment, and not the present

    @property
    def point(self) -> Point:
        return Point(self.group, self.name, self.earliest, self.latest)


@dataclass(frozen=True)
class Edit:
    sent: int
    acknowledged: int
    digest: int  # of the whole volume after it
    group: str = ""


@dataclass(frozen=True)
class Sighting:
    group: str
    time: int
    epoch: int
    lag: float


@dataclass(frozen=True)
class Collection:
    asked: int
    answered: int


@dataclass(frozen=True)
class ClockReading:
    """By how much a node's machine was ahead of this one."""

    address: str
    time: int
    least: int
    most: int


@dataclass(frozen=True)
class Breach:
    """One that was plain at once."""

    what: str


Event = TypeVar("Event", Fault, Restore, Point, Edit, Sighting, Collection, ClockReading, Breach)
_appending = threading.Lock()


def _path(folder: Path, kind: type) -> Path:
    return folder / f"{kind.__name__.lower()}s.jsonl"


def say(progress: str) -> None:
    print(time.strftime("%T"), progress, file=sys.stderr, flush=True)


def note(folder: Path, event: Event) -> None:
    with _appending, _path(folder, type(event)).open("a") as file:
        print(json.dumps(asdict(event)), file=file)


def recall(folder: Path, kind: type[Event]) -> list[Event]:
    path = _path(folder, kind)
    return [kind(**json.loads(line)) for line in path.read_text().splitlines()] if path.exists() else []
