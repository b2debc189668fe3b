"""Every way of reading a volume that has been overwritten at random, at two sizes.

    /usr/bin/python3 -m bench.aged [--sizes 512 4096] [--only restore verify ...]

Each volume is filled in writes of 1 MiB, gets a bookmark, and is then overwritten once over, at random, in
8 KiB. The nodes keep none of their uploads. Every result is compared with the volume. The store needs 0.6
times the larger size of disk, and the volume its own size, which --volume-in can take elsewhere. The restored
image takes the volume's place. A volume that was kept is of no more use after `rollback` or `restore`.
"""

import os
import random
import shutil
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.common import MB, Scorecard, open_lab, parser_for, peak_memory
from bench.restore import fill
from bench.restoring import check, digest
from lab.harness.estate import Lab
from lab.harness.programs import KiB, MiB, wait_until

PAGE = 8 * KiB
COLD_READS = 50
PATIENCE = 6000
SETTINGS = ["node.upload_cache=0", "node.disk_cache=0", "node.effort=2"]


@dataclass
class Cost:
    seconds: float
    downloaded: int
    memory: int  # The peak of the command, plus the most that a node or the splitter has grown by.


class AgedVolume:
    def __init__(self, lab: Lab, size: int, data: str) -> None:
        self.lab, self.size = lab, size
        self.primary, self.command_memory = lab.primary("g0/v"), 0
        young = lab.dir / "young.digest"
        if young.exists():
            self.host, self.young = lab.protect("g0/v"), young.read_bytes()
        else:
            self.age(data)
            young.write_bytes(self.young)
        self.aged = digest(self.primary)

    def age(self, data: str) -> None:
        lab, size = self.lab, self.size
        self.host = fill(lab, size, data)
        self.young = digest(self.primary)
        lab.varve("bookmark", "create", "g0", "young")
        lab.load(self.host, bytes=size, sizes="8KiB", align=PAGE, data=data).process.wait(PATIENCE)
        lab.varve("bookmark", "create", "g0", "aged")
        lab.wait("g0", "shipped", PATIENCE)

    def downloaded(self) -> int:
        return int(self.lab.status()["store"]["downloaded_bytes"])

    def restart_nodes(self) -> None:
        self.lab.kill(*self.lab.names("node"))
        for node in self.lab.names("node"):
            self.lab.start(node)

    def measure(self, action: Callable[[], object], afterwards: Callable[[], object] = lambda: None) -> Cost:
        """From nodes that have just started, and so remember nothing."""
        self.restart_nodes()
        pids = [node["pid"] for node in self.lab.processes("node")]
        if self.host.running():
            self.lab.wait("g0", "protected", PATIENCE)
            pids.append(self.host.pid)
        self.lab.wait("g0", "shipped", PATIENCE)
        for pid in pids:
            Path(f"/proc/{pid}/clear_refs").write_text("5")
        peaks, before, start = [peak_memory(pid) for pid in pids], self.downloaded(), time.monotonic()
        action()
        seconds, downloaded = time.monotonic() - start, self.downloaded() - before
        grown = max(peak_memory(pid) - peak for pid, peak in zip(pids, peaks))
        afterwards()
        return Cost(seconds, downloaded, grown + self.command_memory)

    def run(self, *arguments: object) -> None:
        command = self.lab.start_varve(*arguments)
        while command.running():
            with suppress(IndexError):  # It has just ended.
                self.command_memory = peak_memory(command.pid)
            time.sleep(0.02)
        if command.process.returncode != 0:
            raise AssertionError(command.log.read_text()[-2000:])

    def compare(self) -> Cost:
        """The one that follows a power cut of the whole site. Its time includes the splitter's start."""
        self.host.kill()
        self.host.log.write_text("")
        self.restart_nodes()
        before, start = self.downloaded(), time.monotonic()
        self.host.start()
        wait_until(lambda: "has been compared" in self.host.log.read_text(), "the comparison", PATIENCE)
        if self.lab.group("g0")["gaps"]:
            raise AssertionError("the comparison has opened a gap")
        return Cost(time.monotonic() - start, self.downloaded() - before, peak_memory(self.host.pid))

    def restore(self) -> Cost:
        """The last step, as it needs the volume's room."""
        to = self.primary.with_name("restored")
        self.lab.wait("g0", "shipped", PATIENCE)
        self.host.stop()
        self.primary.unlink()
        cost = self.measure(lambda: self.run("restore", "g0@aged", "--to", to))
        check(to / "v.img", self.aged)
        shutil.rmtree(to)
        return cost

    def verify(self) -> Cost:
        return self.measure(lambda: self.run("verify", "g0"))

    def quick_diff(self) -> Cost:
        return self.measure(lambda: self.run("diff", "g0@young", "g0@latest", "--quick", "--summary"))

    def diff(self) -> Cost:
        return self.measure(lambda: self.run("diff", "g0@young", "g0@latest", "--summary"))

    def check(self) -> Cost:
        return self.measure(lambda: self.run("check", "g0", "--read-data"))

    def serve(self) -> Cost:
        """Cold reads of one page, one at a time. The download is counted once the moment is open."""
        opened: list[int] = []

        def read() -> None:
            with self.lab.serve("g0@latest") as server, self.primary.open("rb") as primary:
                client = server.client("g0/v")
                client.pread(PAGE, 0)
                time.sleep(2)
                opened.append(self.downloaded())
                for page in random.Random(1).sample(range(self.size // PAGE), COLD_READS):
                    if client.pread(PAGE, page * PAGE) != os.pread(primary.fileno(), PAGE, page * PAGE):
                        raise AssertionError(f"page {page} is wrong")
                self.command_memory = peak_memory(server.pid)

        return replace(self.measure(read), downloaded=self.downloaded() - opened[0])

    def rollback(self) -> Cost:
        return self.measure(lambda: self.run("rollback", "g0@young"), lambda: check(self.primary, self.young))


STEPS = ("compare", "verify", "quick_diff", "diff", "check", "serve", "rollback", "restore")


def report(score: Scorecard, step: str, size: int, cost: Cost) -> None:
    score.add(f"{step}, {size // MiB} MiB", cost.seconds, "s")
    if step == "serve":
        score.add("  downloaded for each read", cost.downloaded / COLD_READS / 1000, "KB", most=128)
    elif step == "quick_diff":
        score.add("  downloaded for each change", cost.downloaded / (size / PAGE), "bytes", most=30)
    else:
        most = {"compare": 5, "verify": 100}.get(step)
        score.add("  downloaded, of the volume", cost.downloaded / size * 100, "%", most=most)
    score.add("  memory", cost.memory // MB, "MB")


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[512, 4096], help="MiB (512 4096)")
    parser.add_argument("--only", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--data", default="rows", help="as in `varve-lab load` (rows)")
    parser.add_argument("--volume-in", type=Path, help="a folder for the volume, such as /dev/shm")
    parser.add_argument("--keep", type=Path, help="keep the aged volumes here, or use those that were kept")
    parser.add_argument("--journal-size", default="512MiB", help="over the free disk, nodes have no scratch")
    args = parser.parse_args()
    score, options = Scorecard(), {"nodes": 2, "journal_size": args.journal_size, "set": SETTINGS}
    costs: dict[str, list[Cost]] = {step: [] for step in STEPS if step in args.only}
    for size in args.sizes:
        opened = open_lab(args.scratch, args.keep and args.keep / str(size), **options)
        with opened as lab, TemporaryDirectory(dir=args.volume_in) as elsewhere:
            if args.volume_in:
                (lab.dir / "primary").symlink_to(elsewhere)
            volume = AgedVolume(lab, size * MiB, args.data)
            for step, found in costs.items():
                found.append(getattr(volume, step)())
                report(score, step, size * MiB, found[-1])
            volume.host.stop()
    growth = args.sizes[-1] / args.sizes[0]
    for step, (small, *_, large) in costs.items() if len(args.sizes) > 1 else ():
        for what in ("seconds", "downloaded", "memory"):
            ratio = getattr(large, what) / getattr(small, what) / growth
            score.add(f"{step}: {what} for each byte, large to small", ratio, "times", most=1.5)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
