"""Builds the groups, and knows what each must hold."""

import random
import shutil
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from dataclasses import astuple, dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.features.contents import Content, contents_of
from bench.features.stopwatch import Check, Stopwatch
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.programs import KiB, MiB, run

PATIENCE = 600
DAMAGE = b"broken"
NewLab = Callable[..., AbstractContextManager[Lab]]


@dataclass
class Size:
    groups: int  # of 2 to 60 volumes, most of them few
    volumes: int  # in the group `wide`
    bookmarks: int  # in the group `marks`
    writes: int  # of 4 KiB, scattered unevenly over the one volume of the group `long`
    long_mib: int
    full_mib: int  # of the one volume of the group `full`, which is written once, in order
    sparse_mib: int  # of the one volume of the group `sparse`, which holds 64 MiB
    files: int  # of 4 KiB, in the one ext4 volume of the group `files`
    credentials: int

    def varied(self, rng: random.Random) -> "Size":
        return Size(*(round(figure * rng.uniform(0.8, 1.25)) for figure in astuple(self)))


SIZES = {
    "small": Size(1, 2, 1, 1000, 16, 16, 1024, 10, 1),
    "large": Size(240, 600, 400, 220_000, 1024, 256, 48_000_000, 20_000, 120),
}


def in_parallel(action: Callable[[Any], object], items: Iterable[object]) -> list[object]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(action, items))


def file_content(number: int) -> bytes:
    return random.Random(number).randbytes(4 * KiB)


class Estate:
    """Each group in `hosts` has the bookmarks `early` and `good`, and then DAMAGE on its first volume."""

    def __init__(
        self, lab: Lab, new_lab: NewLab, size: Size, seed: int, roomy: Path, watch: Stopwatch
    ) -> None:
        """`roomy` is a folder that takes sparse files of any size."""
        self.new_lab, self.rng = new_lab, random.Random(seed)
        self.lab, self.size, self.roomy, self.watch = lab, size.varied(self.rng), roomy, watch
        self.groups = ["wide", "marks", "long", "full", "sparse", "files"]
        self.hosts: dict[str, NbdServer] = {}
        self.good: dict[str, dict[str, Content]] = {}
        self.good_start: dict[str, bytes] = {}

    def ask(self, line: str, *more: object, **options: Any) -> Any:
        paths = {"KIT": self.lab.kit, "CLUSTER": self.lab.root / "cluster.toml"}
        words = [paths.get(word, word) for word in line.split()]
        return self.lab.json(*words, *more, timeout=PATIENCE, cwd=self.lab.dir, **options)

    def repeat(self, line: str, is_right: Check) -> None:
        self.watch.repeat(line, partial(self.ask, line), is_right)

    def once(self, line: str, is_right: Check) -> None:
        self.watch.once(line, partial(self.ask, line), is_right)

    def live(self, group: str) -> dict[str, Content]:
        return contents_of(self.lab.dir / "primary" / group)

    def has_every_group(self, folder: Path) -> bool:
        return all(in_parallel(lambda group: contents_of(folder / group) == self.live(group), self.groups))

    def history_is_right(self, group: str, *source: object) -> bool:
        """Whether the newest point is what the primaries hold."""
        self.ask(f"restore {group}@latest --to", self.roomy / "newest", *source)
        restored = contents_of(self.roomy / "newest")
        shutil.rmtree(self.roomy / "newest")
        return restored == self.live(group)

    def write(self, group: str, data: bytes, offset: int) -> None:
        self.hosts[group].client(self.hosts[group].volumes[0]).pwrite(data, offset)

    def build(self) -> None:
        lab, size = self.lab, self.size
        in_parallel(lab.create_group, self.groups)
        self._build_crowd()
        in_parallel(lambda i: self.ask(f"--config CLUSTER enrol host h{i}"), range(size.credentials))
        self._build_file_system()
        self._protect("wide", [f"v{i}" for i in range(size.volumes)], MiB)
        self._write_to_each(self.hosts["wide"])
        self._protect("marks", ["v"], MiB)
        in_parallel(lambda i: lab.bookmark("marks", f"mark-{i}"), range(size.bookmarks))

        with (self.roomy / "v.img").open("wb") as primary:
            for place in self.rng.sample(range(size.sparse_mib), 64):
                primary.seek(place * MiB)
                primary.write(self.rng.randbytes(MiB))
            primary.truncate(size.sparse_mib * MiB)
        lab.primary("sparse/v").symlink_to(self.roomy / "v.img")
        self._protect("sparse", ["v"])
        lab.primary("full/v").write_bytes(b"".join(self.rng.randbytes(MiB) for _ in range(size.full_mib)))
        self._protect("full", ["v"])
        self._protect("long", ["v"], size.long_mib * MiB)

        for group in self.hosts:
            lab.bookmark(group, "early")
        lab.load(self.hosts["long"], sizes="4KiB", skew=0.3, bytes=size.writes * 4 * KiB).wait(timeout=1800)
        for group, host in self.hosts.items():
            lab.bookmark(group, "good")
            self.good[group] = self.live(group)
            self.good_start[group] = host.client(host.volumes[0]).pread(4 * KiB, 0)
            self.write(group, DAMAGE, 0)
        self.watch.always(
            "wait long --shipped",
            partial(lab.wait, "long", "shipped", PATIENCE),
            lambda _: self.history_is_right("long", "--from-store", lab.kit),
        )
        in_parallel(lambda group: lab.wait(group, "shipped"), self.groups)

    def _protect(self, group: str, volumes: list[str], size: int = 0) -> None:
        config = self.lab.root / f"host-{group}.toml"
        config.write_text(f'{self.lab.host_config.read_text()}\n[hooks.{group}]\nfreeze = ":"\nthaw = ":"\n')

        def start() -> None:
            names = (f"{group}/{volume}" for volume in volumes)
            self.hosts[group] = self.lab.protect(*names, size=size, config=config)

        def are_protected(_: None) -> bool:
            states = [volume["state"] for volume in self.ask(f"volume list {group}")]
            return states == ["protected"] * len(volumes)

        self.watch.always(f"protect {group}, until protected", start, are_protected)

    def _write_to_each(self, host: NbdServer) -> None:
        for volume in host.volumes:
            host.client(volume).pwrite(self.rng.randbytes(4 * KiB), 0)

    def _build_crowd(self) -> None:
        crowd = {f"g{i}": min(60, int(2 * self.rng.paretovariate(1.2))) for i in range(self.size.groups)}
        in_parallel(self.lab.create_group, crowd)
        for first in range(0, len(crowd), 20):
            names = (
                f"{group}/v{i}" for group in list(crowd)[first : first + 20] for i in range(crowd[group])
            )
            self._write_to_each(self.lab.protect(*names, size=MiB))
        self.groups += crowd

    def _build_file_system(self) -> None:
        tree = self.lab.dir / "tree"
        for number in range(self.size.files):
            path = tree / f"{number // 300}/{number}"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(file_content(number))
        run("mkfs.ext4", "-q", "-d", tree, self.lab.primary("files/v"), f"{32 + self.size.files // 50}M")
        shutil.rmtree(tree)
        self.lab.protect("files/v")
