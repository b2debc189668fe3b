"""The fio jobs, and running one against NBD exports."""

import json
from dataclasses import dataclass
from pathlib import Path

from lab.harness.programs import run


@dataclass(frozen=True)
class Job:
    options: tuple[str, ...]
    volumes: int = 1
    direction: str = "write"


JOBS = {
    "rand4k": Job(("rw=randwrite", "bs=4k", "iodepth=1")),
    "commit8k": Job(("rw=randwrite", "bs=8k", "iodepth=1", "fsync=1")),
    "commit8k-log": Job(("rw=write", "bs=8k", "iodepth=1", "fsync=1")),
    "commit8k-eight": Job(("rw=randwrite", "bs=8k", "iodepth=1", "fsync=1", "numjobs=8")),
    "deep8k": Job(("rw=randwrite", "bs=8k", "iodepth=32")),
    "zipf8k": Job(("rw=randwrite", "bs=8k", "iodepth=16", "random_distribution=zipf:1.1"), volumes=4),
    "seq256k": Job(("rw=write", "bs=256k", "iodepth=8")),
    "read8k": Job(("rw=randread", "bs=8k", "iodepth=16"), volumes=4, direction="read"),
    "read256k": Job(("rw=read", "bs=256k", "iodepth=8"), direction="read"),
}

# Every write is new data, of which half compresses away.
COMMON = (
    "group_reporting=1 norandommap=1 randrepeat=0 refill_buffers=1 lat_percentiles=1 "
    "buffer_compress_percentage=50 buffer_compress_chunk=4096 clat_percentiles=0"
).split()


@dataclass(frozen=True)
class Outcome:
    bytes: int
    mb_per_second: float
    p50_us: float
    p99_us: float
    per_second: float


def engine_for(uri: str) -> list[str]:
    if uri.startswith("file:"):
        return ["ioengine=io_uring", "direct=1", "sync=dsync", f"filename={uri.removeprefix('file:')}"]
    return ["ioengine=nbd", f"uri={uri}"]


def run_job(job: Job, uris: list[str], folder: Path, volume_size: int, seconds: float, most: int) -> Outcome:
    """Ends after `seconds`, or once it has written `most` bytes, which bounds the journals."""
    limit = f"io_size={most // job.volumes}" if job.direction == "write" else "time_based=1"
    lines = [
        "[global]",
        *COMMON,
        *job.options,
        f"size={volume_size}",
        f"runtime={seconds * 1000:.0f}ms",
        limit,
    ]
    for number, uri in enumerate(uris):
        lines += [f"[v{number}]", *engine_for(uri)]
    (folder / "job.fio").write_text("\n".join(lines) + "\n")
    run("fio", "--output-format=json", f"--output={folder}/fio.out", folder / "job.fio")
    text = (folder / "fio.out").read_text()
    done = json.loads(text[text.index("{") :])["jobs"][0][job.direction]
    p50, p99 = (done["lat_ns"]["percentile"][f"{share}.000000"] / 1e3 for share in (50, 99))
    copies = len(uris) // job.volumes
    return Outcome(
        done["io_bytes"] // copies, done["bw_bytes"] / copies / 1e6, p50, p99, done["iops"] / copies
    )
