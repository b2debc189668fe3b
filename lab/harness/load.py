"""Simulated hosts: `varve-lab load`, and its record."""

import json
import os
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from lab.harness.programs import VARVE_LAB, Background, flags, wait_until

# Every way of writing that could confuse a restore. Use it as `**AWKWARD`.
AWKWARD = {"align": 1, "skew": 0.5, "overlap": 0.2, "sequential": 0.2, "zeroes": 0.05, "dependent": 0.5}

ACKNOWLEDGED, UNANSWERED, REFUSED = range(3)
WRITE = np.dtype(
    [
        *((time, "<i8") for time in ("due", "sent", "ended")),
        *(("offset", "<u8"), ("key", "<u8"), ("length", "<u4"), ("volume", "<u4")),
        *(("payload", "u1"), ("outcome", "u1"), ("reserved", "V6")),
    ]
)
Writes = npt.NDArray[np.void]


def read_record(path: Path, prefix: str = "") -> Writes:
    """The writes of a finished record to the volumes whose names, G/VOL, start with `prefix`."""
    with path.open("rb") as file:
        volumes = json.loads(file.readline())["volumes"]
        writes = np.frombuffer(file.read(), WRITE)[:-1]
    wanted = [index for index, volume in enumerate(volumes) if volume["name"].startswith(prefix)]
    return writes[np.isin(writes["volume"], wanted)]


def copy_record(path: Path, prefix: str, to: Path) -> None:
    """Keeps only the writes that `read_record` would, so that it is quicker to judge."""
    with path.open("rb") as file:
        header = file.readline()
        file.seek(-WRITE.itemsize, os.SEEK_END)
        to.write_bytes(header + read_record(path, prefix).tobytes() + file.read())


class Load(Background):
    """Starts with the options of `varve-lab load`, and returns once every volume is connected."""

    def __init__(self, record: Path, uris: Iterable[str], **options: object) -> None:
        self.record = record
        command = (VARVE_LAB, "load", f"--record={record}", *flags(options), *uris)
        super().__init__(*command, log=record.with_suffix(".log"), stdout=subprocess.PIPE)
        wait_until(lambda: record.exists() or not self.running(), "the load to connect", 120, pause=0.01)

    def wait(self, timeout: float = 600) -> dict[str, Any]:
        """Waits for its end, and returns its summary. No write may have failed."""
        output, _ = self.process.communicate(timeout=timeout)
        if self.process.returncode != 0:
            raise AssertionError(f"the load failed: {self.log.read_text()}{output.decode()}")
        summary: dict[str, Any] = json.loads(output)
        return summary

    def finish(self) -> dict[str, Any]:
        """Ends it now, as `wait` otherwise."""
        self.process.terminate()
        return self.wait()

    def writes(self, prefix: str = "") -> Writes:
        return read_record(self.record, prefix)
