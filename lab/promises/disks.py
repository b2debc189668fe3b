"""What goes wrong with a process's folder."""

import random
import shutil
from collections.abc import Iterable
from pathlib import Path

from lab.harness.programs import run


def wipe(folder: Path) -> None:
    shutil.rmtree(folder)
    folder.mkdir(mode=0o700)


def copy_over(source: Path, target: Path) -> None:
    if target.is_dir():
        shutil.rmtree(target)
    run("cp", "-aT", "--sparse=always", source, target)


def flip_bits(paths: Iterable[Path], rng: random.Random, count: int = 20) -> None:
    """In bytes that are not zero, so that they hit data and not preallocated space."""
    files = [path for path in sorted(paths) if path.is_file() and path.stat().st_size]
    for path in rng.choices(files, [path.stat().st_size for path in files], k=100 * count):
        with path.open("r+b") as file:
            file.seek(rng.randrange(path.stat().st_size))
            if byte := file.read(1)[0]:
                file.seek(-1, 1)
                file.write(bytes([byte ^ 1 << rng.randrange(8)]))
                count -= 1
        if count == 0:
            return
