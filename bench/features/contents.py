"""What disks hold, in a form that is quick to take of a sparse one."""

import errno
import hashlib
import os
from pathlib import Path

from lab.harness.programs import MiB

Content = tuple[int, dict[int, bytes]]


def content_of(image: Path) -> Content:
    """Its size, and the digest of each MiB that is not all zeros."""
    digests = {}
    with image.open("rb", buffering=0) as file:
        try:
            while True:
                start = file.seek(file.seek(file.tell(), os.SEEK_DATA) // MiB * MiB)
                if (data := file.read(MiB)) != bytes(len(data)):
                    digests[start] = hashlib.sha256(data).digest()
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
    return image.stat().st_size, digests


def contents_of(folder: Path) -> dict[str, Content]:
    return {image.stem: content_of(image) for image in folder.glob("*.img")}
