"""Reads the dm-log-writes files that capture.sh records.

    writes.py LOG BASE FINAL    checks that BASE plus the writes is FINAL
"""

import mmap
import os
import struct
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

MAGIC = 0x6A736677736872
DISCARD = 4
SECTOR = 512

Write = tuple[int, memoryview]


def mapped(path: Path) -> memoryview:
    with path.open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))


def logged_writes(path: Path) -> Iterator[Write]:
    log = mapped(path)
    magic, _, _, sector = struct.unpack_from("<QQQI", log)
    if magic != MAGIC:
        raise ValueError(f"{path} is not a dm-log-writes file")
    at = sector
    while at + sector <= len(log):
        start, sectors, flags = struct.unpack_from("<3Q", log, at)
        size = 0 if flags & DISCARD else sectors * sector
        at += sector + size
        if size:
            yield start * sector, log[at - size : at]


def save_log(writes: list[Write], path: Path) -> None:
    with path.open("wb") as log:
        log.write(struct.pack("<QQQI", MAGIC, 1, len(writes), SECTOR).ljust(SECTOR, b"\0"))
        for offset, data in writes:
            log.write(struct.pack("<3Q", offset // SECTOR, len(data) // SECTOR, 0).ljust(SECTOR, b"\0"))
            log.write(data)


def extents(path: Path) -> Iterator[Write]:
    """All of a sparse file but its holes."""
    image = mapped(path)
    with path.open("rb") as file:
        hole = 0
        while True:
            try:
                data = os.lseek(file.fileno(), hole, os.SEEK_DATA)
            except OSError:  # only a hole is left
                return
            hole = os.lseek(file.fileno(), data, os.SEEK_HOLE)
            yield data, image[data:hole]


def apply(writes: Iterable[Write], image: Path) -> None:
    with image.open("r+b", buffering=0) as file:
        for offset, data in writes:
            os.pwrite(file.fileno(), data, offset)


def main(log: Path, base: Path, final: Path) -> int:
    copy = final.with_suffix(".replay")
    subprocess.run(["cp", "--sparse=always", base, copy], check=True)
    apply(logged_writes(log), copy)
    differs = subprocess.run(["cmp", copy, final]).returncode
    copy.unlink()
    print("replay matches the final image:", not differs)
    return differs


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])) if len(sys.argv) == 4 else __doc__)
