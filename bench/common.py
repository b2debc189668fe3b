"""What the benchmarks share: a scratch lab, and measuring it while it runs."""

import argparse
import itertools
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Generic, TypeVar

import psutil

from lab.harness.estate import Lab

MB = 1_000_000
WRONG = "WRONG"
T = TypeVar("T")

# What is on other machines in a real estate, and so takes no time of the nodes' disks.
ELSEWHERE = ("lab/data/store", "primary")


def parser_for(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scratch", type=Path, help="where the lab keeps its files (default: TMPDIR)")
    return parser


def add_one_disk_option(parser: argparse.ArgumentParser) -> None:
    """Sets `in_memory`, for `scratch_lab`."""
    why = "put the store and the hosts' primaries on the nodes' disk, and not in memory"
    parser.add_argument(
        "--one-disk", dest="in_memory", action="store_const", const=(), default=ELSEWHERE, help=why
    )


@contextmanager
def folder_in_memory(link: Path) -> Iterator[None]:
    with tempfile.TemporaryDirectory(prefix="varve-bench-", dir="/dev/shm") as memory:
        link.parent.mkdir(parents=True, exist_ok=True)
        link.symlink_to(memory)
        yield


@contextmanager
def scratch_lab(parent: Path | None, in_memory: Iterable[str] = (), **options: object) -> Iterator[Lab]:
    """A lab whose files are deleted, unless something fails.

    `in_memory` names folders of it that go to /dev/shm, such as those of ELSEWHERE.
    """
    folder = Path(tempfile.mkdtemp(prefix="varve-bench-", dir=parent))
    try:
        with ExitStack() as stack:
            for name in in_memory:
                stack.enter_context(folder_in_memory(folder / name))
            yield stack.enter_context(Lab(folder, None, **options))
    except BaseException as error:
        error.add_note(f"The lab's files and logs are in {folder}")
        raise
    shutil.rmtree(folder)


def open_lab(parent: Path | None, keep: Path | None, **options: object) -> AbstractContextManager[Lab]:
    """The lab that is kept in `keep`, or else a scratch one."""
    if keep:
        return Lab(keep, None, **options)
    return scratch_lab(parent, (), **options)


def cpu_seconds(pid: int) -> float:
    times = psutil.Process(pid).cpu_times()
    return float(times.user + times.system)


def peak_memory(pid: int) -> int:
    """The most that was ever resident."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024


class Sampler(Generic[T]):
    """While entered, calls `take` at each period. `samples` has each value with the time of its asking."""

    def __init__(self, take: Callable[[], T], period: float = 1) -> None:
        self.samples: list[tuple[int, T]] = []
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, args=(take, period))

    def _run(self, take: Callable[[], T], period: float) -> None:
        for turn in itertools.count():
            asked = time.time_ns()
            with suppress(AssertionError):  # a command failed: the sample is missing
                self.samples.append((asked, take()))
            if self._stop.wait(period - (time.time_ns() - asked) / 1e9) and turn > 0:  # a rate needs two
                return

    def __enter__(self) -> "Sampler[T]":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()


class Scorecard:
    """Prints each figure, beside its target if it has one."""

    def __init__(self) -> None:
        self.missed = False

    def add(
        self, name: str, value: float, unit: str = "", most: float | None = None, least: float | None = None
    ) -> None:
        targets = [
            f"at {word} {bound:g}" for word, bound in (("least", least), ("most", most)) if bound is not None
        ]
        missed = (most is not None and value > most) or (least is not None and value < least)
        self.missed |= missed
        verdict = f"{'MISSED' if missed else 'met'}: {', '.join(targets)}" if targets else ""
        self._print(name, value, unit, verdict)

    def add_errors(self, name: str, count: int) -> None:
        """Wrong or lost data, which no slow machine excuses. It fails a short run too."""
        self.missed |= count > 0
        self._print(name, count, "", f"{WRONG if count else 'met'}: at most 0")

    @staticmethod
    def _print(name: str, value: float, unit: str, verdict: str) -> None:
        figure = f"{value:>10.{0 if isinstance(value, int) else 2}f}"
        print(f"{name:<50} {figure} {unit:<7} {verdict}".rstrip(), flush=True)
