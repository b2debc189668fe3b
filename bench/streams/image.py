"""A stream as it looks from outside a guest, whose disk is a thin image.

    /usr/bin/python3 -m bench.streams.image FOLDER/logs OTHER/vmlogs

This writes vmlogs.base and vmlogs.log. Clusters lie in the order of their first write, as in qcow2, so the
guest's files are scattered. The image's own tables are left out.
"""

import os
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

from bench.streams.writes import Write, apply, extents, logged_writes, save_log

CLUSTER = 65536


class ThinImage:
    def __init__(self) -> None:
        self._places: dict[int, int] = {}

    def place(self, writes: Iterable[Write]) -> Iterator[Write]:
        """A write is cut only where its clusters are no neighbours in the image."""
        for offset, data in writes:
            begin, start = 0, self._locate(offset)
            for at in range(CLUSTER - offset % CLUSTER, len(data), CLUSTER):
                if (place := self._locate(offset + at)) != start + at - begin:
                    yield start, data[begin:at]
                    begin, start = at, place
            yield start, data[begin:]

    def _locate(self, offset: int) -> int:
        return self._places.setdefault(offset // CLUSTER, len(self._places)) * CLUSTER + offset % CLUSTER


def main(source: Path, target: Path) -> int:
    image, base = ThinImage(), target.with_suffix(".base")
    base.parent.mkdir(parents=True, exist_ok=True)
    base.touch(exist_ok=False)
    os.truncate(base, source.with_suffix(".base").stat().st_size)
    apply(image.place(extents(source.with_suffix(".base"))), base)
    save_log(list(image.place(logged_writes(source.with_suffix(".log")))), target.with_suffix(".log"))
    return 0


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])) if len(sys.argv) == 3 else __doc__)
