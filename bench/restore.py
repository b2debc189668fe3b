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
from lab.harness.exports import NbdServer
from lab.harness.points import Point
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


def fill(lab: Lab, group: str, size: int, data: str = "rows") -> NbdServer:
    lab.create_group(group)
    host = lab.protect(f"{group}/v", size=size)
    lab.load(host, bytes=size, sizes="1MiB", align=MiB, sequential=1, data=data).wait()
    lab.wait(group, "shipped")
    return host


def fresh(lab: Lab, score: Scorecard, size: int, link: int, data: str) -> None:
    fill(lab, "fresh", size, data)
    restic = Restic(lab, "fresh/v")
    lab.set_store(bandwidth=f"{link}MB/s")
    for _ in range(ROUNDS):
        full, seconds = restore(lab, "fresh")
        score.add("restore from the store alone", size / seconds / MB, "MB/s")
        score.add("  share of the link in use", full / seconds / MB / link * 100, "%", least=85)
        score.add("  through the cluster", size / restore(lab, "fresh", from_store=False)[1] / MB, "MB/s")
        score.add("  times as fast as restic", restic.restore(connections=5) / seconds, least=2)
        score.add("  and as restic with 32 connections", restic.restore(connections=32) / seconds)



def rollback(lab: Lab, score: Scorecard, size: int, data: str) -> None:
    """First while the nodes still hold what they uploaded, and then after they have forgotten it."""
    host = fill(lab, "back", size, data)
    full, _ = restore(lab, "back")
    good = shutil.copy(lab.primary("back/v"), lab.dir / "good.img")
    for held in ("held by a node", "only in the store"):
        for shape, sizes in (("runs of 1 MiB", "1MiB"), ("scattered 8 KiB", "8KiB")):
            point = Point.at("back", time.time_ns())
            lab.load(host, bytes=size // 100, data=data, sizes=sizes).wait()
            lab.wait("back", "shipped")
            moved, seconds = measure(lab, lambda: lab.varve("rollback", point))
            if not filecmp.cmp(good, lab.primary("back/v"), shallow=False):
                raise AssertionError("the rollback is wrong")
            score.add(f"rollback of 1% in {shape}, {held}", seconds, "s")
            score.add("  downloaded, of a full restore", moved / full * 100, "%", most=5)
            lab.wait("back", "shipped")
        for node in lab.names("node"):
            lab.kill(node)
            lab.start(node)
        lab.wait("back", "protected")


def aged(lab: Lab, score: Scorecard, size: int, turnovers: int) -> None:
    host = fill(lab, "aged", size)
    live, _ = restore(lab, "aged")
    total = 0
    for turn in range(1, turnovers + 1):
        before = lab.status()["store"]["uploaded_bytes"]
        lab.load(host, bytes=size, sizes="8KiB", align="8192", rate="50MB/s").wait()
        lab.wait("aged", "shipped")
        uploaded = lab.status()["store"]["uploaded_bytes"] - before
        score.add(f"overwritten {turn} times: uploaded, of the live size", uploaded / live, "times")
        fetched, seconds = restore(lab, "aged")
        score.add("  fetched by a restore", fetched / live, "times", most=3)
        score.add("  which took", seconds, "s")
        total += uploaded
    score.add("more uplink in all", (total / live / turnovers - 1) * 100, "%", most=10)


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("part", nargs="?", choices=("fresh", "rollback", "aged"), help="(all)")
    parser.add_argument("--size", type=int, default=8192, help="of the first two volumes, in MiB (8192)")
    parser.add_argument("--link", type=int, default=400, help="MB/s (400)")
    parser.add_argument("--data", default="rows", help="as in `varve-lab load` (rows)")
    parser.add_argument("--aged-size", type=int, default=1024, help="MiB (1024)")
    parser.add_argument("--turnovers", type=int, default=8, help="(8)")
    parser.add_argument("--no-refresh", action="store_true")
    args = parser.parse_args()
    score = Scorecard()
    if args.part in (None, "fresh"):
        with scratch_lab(args.scratch, journal_size="512MiB") as lab:
            fresh(lab, score, args.size * MiB, args.link, args.data)
    if args.part in (None, "rollback"):
        with scratch_lab(args.scratch, journal_size=f"{args.size // 3}MiB") as lab:
            rollback(lab, score, args.size * MiB, args.data)
    if args.part in (None, "aged"):
        settings = {"set": "node.refresh_every=0"} if args.no_refresh else {}
        with scratch_lab(args.scratch, journal_size="512MiB", **settings) as lab:
            aged(lab, score, args.aged_size * MiB, args.turnovers)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
