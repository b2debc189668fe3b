"""Timed and checked restores, by Varve and by restic."""

import hashlib
import os
import shutil
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.harness.estate import Lab
from lab.harness.programs import MiB, run

PART = 8 * MiB


def digest(path: Path) -> bytes:
    """Of a file's parts, side by side."""
    with path.open("rb") as file, ThreadPoolExecutor(16) as pool:

        def part(offset: int) -> bytes:
            return hashlib.sha256(os.pread(file.fileno(), PART, offset)).digest()

        return hashlib.sha256(b"".join(pool.map(part, range(0, path.stat().st_size, PART)))).digest()


def check(path: Path, expected: bytes) -> None:
    if digest(path) != expected:
        raise AssertionError(f"{path} is wrong")


def measure(lab: Lab, action: Callable[[], object]) -> tuple[int, float]:
    """Returns the bytes downloaded, and the seconds."""
    before, start = lab.status()["store"]["downloaded_bytes"], time.monotonic()
    action()
    seconds = time.monotonic() - start
    return lab.status()["store"]["downloaded_bytes"] - before, seconds


def restore(lab: Lab, expected: bytes, *options: object) -> tuple[int, float]:
    """Of the group g0, which has one volume."""
    to = lab.fresh_path("restore")
    result = measure(lab, lambda: lab.varve("restore", "g0@latest", "--to", to, *options))
    check(next(to.glob("*.img")), expected)
    shutil.rmtree(to)
    return result


class Restic:
    """A repository in the lab's bucket, which holds one image."""

    def __init__(self, lab: Lab, image: Path) -> None:
        store = tomllib.loads(lab.kit.read_text())["store"]
        self.lab, self.image = lab, image
        self.env = lab.env | {"RESTIC_REPOSITORY": f"s3:{store['url']}/restic", "RESTIC_PASSWORD": "bench"}
        self.env |= {"AWS_ACCESS_KEY_ID": store["access_key"], "AWS_SECRET_ACCESS_KEY": store["secret_key"]}
        lab.set_store(list_delay="0s")
        self.call("init")
        self.call("backup", self.image.name)

    def call(self, *arguments: object, connections: int = 32) -> float:
        """Returns the start of the try that worked: restic gives up if a fault meets its first HEAD."""
        options = ("--no-cache", "-o", "s3.region=us-east-1", "-o", f"s3.connections={connections}")
        command = ("restic", *options, *arguments)
        for expect in (None, None, 0):
            start = time.monotonic()
            if (
                run(*command, env=self.env, cwd=self.image.parent, timeout=3000, expect=expect).returncode
                == 0
            ):
                break
        return start

    def restore(self, expected: bytes, connections: int) -> float:
        """With the sync at the end that Varve makes too."""
        to = self.lab.fresh_path("restic")
        start = self.call("restore", "latest", "--no-lock", "--target", to, connections=connections)
        run("sync", to / self.image.name)
        seconds = time.monotonic() - start
        check(to / self.image.name, expected)
        shutil.rmtree(to)
        return seconds
