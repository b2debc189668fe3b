"""Full restores beside restic's, a rollback, and a volume that has aged.

    /usr/bin/python3 -m bench.restore

The store has its default latency and faults. Every result is compared with the volume. It needs four times
--size of disk.
"""

import filecmp
import shutil
import sys
import time
import tomllib
from collections.abc import Callable

from bench.common import MB, Scorecard, parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.programs import MiB, run

ROUNDS = 3


def measure(lab: Lab, action: Callable[[], object]) -> tuple[int, float]:
    """Returns the bytes downloaded, and the seconds."""
    before, start = lab.status()["store"]["downloaded_bytes"], time.monotonic()
    action()
    seconds = time.monotonic() - start
    return lab.status()["store"]["downloaded_bytes"] - before, seconds


def restore(lab: Lab, group: str, from_store: bool = True) -> tuple[int, float]:
    to = lab.fresh_path("restore")
    result = measure(lab, lambda: lab.try_restore(f"{group}@latest", to, from_store, expect=0))
    if not filecmp.cmp(to / "v.img", lab.primary(f"{group}/v"), shallow=False):
        raise AssertionError(f"{to} is wrong")
    shutil.rmtree(to)
    return result


class Restic:
    """A repository in the lab's bucket, which holds one image."""

    def __init__(self, lab: Lab, volume: str) -> None:
        store = tomllib.loads(lab.kit.read_text())["store"]
        self.lab, self.image = lab, lab.primary(volume)
        self.env = lab.env | {"RESTIC_REPOSITORY": f"s3:{store['url']}/restic", "RESTIC_PASSWORD": "bench"}
        self.env |= {"AWS_ACCESS_KEY_ID": store["access_key"], "AWS_SECRET_ACCESS_KEY": store["secret_key"]}
        lab.set_store(list_delay="0s")
        self.call("init")
        self.call("backup", self.image.name)

    def call(self, *arguments: object, connections: int = 32) -> None:
        options = ("--no-cache", "-o", "s3.region=us-east-1", "-o", f"s3.connections={connections}")
        run("restic", *options, *arguments, env=self.env, cwd=self.image.parent, timeout=3000)

    def restore(self, connections: int) -> float:
        """With the sync at the end that Varve makes too."""
        to, start = self.lab.fresh_path("restic"), time.monotonic()
        self.call("restore", "latest", "--no-lock", "--target", to, connections=connections)
        run("sync", to / self.image.name)
        seconds = time.monotonic() - start
        if not filecmp.cmp(to / self.image.name, self.image, shallow=False):
            raise AssertionError(f"{to} is wrong")
        shutil.rmtree(to)
        return seconds


def fresh(lab: Lab, score: Scorecard, size: int, link: int, data: str) -> None:
    lab.create_group("fresh")
    host = lab.protect("fresh/v", size=size)
    lab.load(host, bytes=size, sizes="1MiB", align=MiB, sequential=1, data=data).wait()
    lab.wait("fresh", "shipped")
    restic = Restic(lab, "fresh/v")
    lab.set_store(bandwidth=f"{link}MB/s")
    for _ in range(ROUNDS):
        full, seconds = restore(lab, "fresh")
        score.add("restore from the store alone", size / seconds / MB, "MB/s")
        score.add("  share of the link in use", full / seconds / MB / link * 100, "%", least=85)
        score.add("  through the cluster", size / restore(lab, "fresh", from_store=False)[1] / MB, "MB/s")
        score.add("  times as fast as restic", restic.restore(connections=5) / seconds, least=2)
        score.add("  and as restic with 32 connections", restic.restore(connections=32) / seconds)

    good = shutil.copy(lab.primary("fresh/v"), lab.dir / "good.img")
    point = lab.bookmark("fresh", "good")
    for name, shape in (("in runs of 1 MiB", {"sizes": "1MiB"}), ("in scattered 8 KiB", {"sizes": "8KiB"})):
        lab.load(host, bytes=size // 100, data=data, **shape).wait()
        lab.wait("fresh", "shipped")
        moved, seconds = measure(lab, lambda: lab.varve("rollback", point))
        if not filecmp.cmp(good, lab.primary("fresh/v"), shallow=False):
            raise AssertionError("the rollback is wrong")
        score.add(f"rollback of 1% {name}", seconds, "s")
        score.add("  downloaded, of a full restore", moved / full * 100, "%", most=5)
        lab.wait("fresh", "shipped")


def aged(lab: Lab, score: Scorecard, size: int, turnovers: int) -> None:
    lab.create_group("aged")
    host = lab.protect("aged/v", size=size)
    lab.load(host, bytes=size, sizes="1MiB", align=MiB, sequential=1).wait()
    lab.wait("aged", "shipped")
    live, _ = restore(lab, "aged")
    for turn in range(1, turnovers + 1):
        before = lab.status()["store"]["uploaded_bytes"]
        lab.load(host, bytes=size, sizes="8KiB", align="8192", rate="50MB/s").wait()
        lab.wait("aged", "shipped")
        uploaded = lab.status()["store"]["uploaded_bytes"] - before
        score.add(f"overwritten {turn} times: uploaded, of the live size", uploaded / live, "times")
        score.add("  fetched by a restore", restore(lab, "aged")[0] / live, "times", most=3)


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("part", nargs="?", choices=("fresh", "aged"), help="(both)")
    parser.add_argument("--size", type=int, default=8192, help="of the fresh volume, in MiB (8192)")
    parser.add_argument("--link", type=int, default=400, help="MB/s (400)")
    parser.add_argument("--data", default="rows", help="as in `varve-lab load` (rows)")
    parser.add_argument("--aged-size", type=int, default=1024, help="MiB (1024)")
    parser.add_argument("--turnovers", type=int, default=8, help="(8)")
    parser.add_argument(
        "--refresh", default="1s", help="a turnover takes seconds here, not days; 0 is never (1s)"
    )
    args = parser.parse_args()
    score = Scorecard()
    if args.part != "aged":
        with scratch_lab(args.scratch, journal_size="512MiB") as lab:
            fresh(lab, score, args.size * MiB, args.link, args.data)
    if args.part != "fresh":
        with scratch_lab(
            args.scratch, journal_size="512MiB", set=f"node.refresh_every={args.refresh}"
        ) as lab:
            aged(lab, score, args.aged_size * MiB, args.turnovers)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
