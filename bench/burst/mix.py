"""The volumes of a burst, and the hosts' programs that write to them."""

import multiprocessing
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from bench.streams.image import ThinImage
from bench.streams.replay import VolumeWrite, replay
from bench.streams.writes import Write, apply, extents, logged_writes

BLOCK = 4096


@dataclass
class Volume:
    """The only one of its group."""

    group: str
    size: int
    base: list[Write]
    writes: list[Write]

    @property
    def name(self) -> str:
        return f"{self.group}/data"

    def written(self) -> int:
        return sum(len(data) for _, data in self.writes)

    def held(self) -> int:
        """The bytes that are no hole at the end."""
        blocks = np.zeros(self.size // BLOCK + 1, bool)
        for offset, data in self.base + self.writes:
            blocks[offset // BLOCK : (offset + len(data) - 1) // BLOCK + 1] = True
        return int(blocks.sum()) * BLOCK

    def save_image(self, writes: list[Write], path: Path) -> None:
        path.touch()
        os.truncate(path, self.size)
        apply(writes, path)


def load_mix(folders: list[Path], streams: list[str], share: float, parts: int, images: int) -> list[Volume]:
    """No byte of a capture goes to two volumes, since it would deduplicate. So later parts have no base."""
    volumes = []
    for row, folder in enumerate(folders):
        for column, stream in enumerate(streams):
            writes, path = list(logged_writes(folder / f"{stream}.log")), folder / f"{stream}.base"
            ends = np.cumsum([len(data) for _, data in writes])
            cuts = np.searchsorted(ends, np.linspace(0, share * ends[-1], parts + 1), "right")
            for part in range(parts):
                index = row * parts + part
                group, base = f"{stream}{index}", [] if part else list(extents(path))
                own = writes[cuts[part] : cuts[part + 1]]
                if images and (index + column - 1) % images == 0:
                    image = ThinImage()
                    group, base, own = f"vm{group}", list(image.place(base)), list(image.place(own))
                volumes.append(Volume(group, path.stat().st_size, base, own))
    return volumes


class Writer:
    """A process that sends one volume's writes, and gives up at `deadline`."""

    def __init__(self, volume: Volume, uri: str, rate: float, deadline: float) -> None:
        forks = multiprocessing.get_context("fork")
        self._volume = volume
        self._count, self._bytes = forks.RawValue("Q"), forks.RawValue("Q")
        arguments = self._writes(deadline), {volume.name: uri}, rate
        self._process = forks.Process(target=replay, args=arguments, daemon=True)
        self._process.start()

    def _writes(self, deadline: float) -> Iterator[VolumeWrite]:
        name = self._volume.name
        for offset, data in self._volume.writes:
            if time.monotonic() > deadline:
                return
            yield name, offset, data
            self._count.value += 1
            self._bytes.value += len(data)

    def sent(self) -> int:
        return int(self._bytes.value)

    def running(self) -> bool:
        return self._process.is_alive()

    def finish(self) -> None:
        """Waits for its end, and leaves the volume only the writes that were sent."""
        self._process.join()
        if self._process.exitcode != 0:
            raise AssertionError(f"writing to {self._volume.name} failed")
        del self._volume.writes[self._count.value :]
