"""Times each command, API call and console page, on a small estate and on a large one.

usage: python3 -m bench.features [--sizes small,large] [--only PATTERN]

The store has the lab's default latency and faults. A step that can be repeated gives the median
of up to three runs.
"""

import argparse
import os
import re
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from selenium.webdriver.common.by import By

from bench.common import parser_for, scratch_lab
from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import GiB, KiB, MiB, run, wait_until
from lab.harness.web import get, open_browser

PATIENCE = 300
Action = Callable[[], object]


@dataclass
class Size:
    groups: int  # of six volumes each
    volumes: int  # in the group `wide`
    bookmarks: int  # in the group `marks`
    writes: int  # of 4 KiB, scattered over the one volume of the group `long`
    long_size: int
    full_size: int  # of the one volume of the group `full`, which is written once, in order
    sparse_size: int  # of the one volume of the group `sparse`, which holds 64 MiB
    files: int  # of 4 KiB, in the one ext4 volume of the group `files`
    credentials: int


SIZES = {
    "small": Size(1, 1, 1, 1000, 16 * MiB, 16 * MiB, GiB, 10, 1),
    "large": Size(400, 1000, 4000, 1_000_000, GiB, 512 * MiB, 64 * 10**12, 100_000, 1000),
}


class Stopwatch:
    def __init__(self, only: str) -> None:
        self.only = re.compile(only)
        self.seconds: dict[str, float] = {}

    def once(self, name: str, action: Action) -> None:
        """For a step that others build on, or that cannot be repeated."""
        self._time(name, action, 1)

    def thrice(self, name: str, action: Action) -> None:
        if self.only.search(name):
            self._time(name, action, 3)

    def _time(self, name: str, action: Action, runs: int) -> None:
        times: list[float] = []
        while len(times) < runs and sum(times) < 20:
            began = time.monotonic()
            action()
            times.append(time.monotonic() - began)
        self.seconds[name] = statistics.median(times)
        print(f"{name:<50} {self.seconds[name]:8.2f} s", flush=True)


def in_parallel(action: Callable[[int], object], count: int) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(action, range(count)))


class Estate:
    def __init__(self, lab: Lab, size: Size, sparse_folder: Path, watch: Stopwatch) -> None:
        self.lab, self.size, self.sparse_folder, self.watch = lab, size, sparse_folder, watch
        self.hosts: dict[str, NbdServer] = {}

    def command(self, line: str) -> Action:
        paths = {"KIT": self.lab.kit, "CLUSTER": self.lab.root / "cluster.toml"}
        words = [paths.get(word, word) for word in line.split()]
        return partial(self.lab.varve, *words, timeout=PATIENCE, cwd=self.lab.dir)

    def protect(self, group: str, volumes: list[str], size: int) -> None:
        config = self.lab.root / f"host-{group}.toml"
        config.write_text(f'{self.lab.host_config.read_text()}\n[hooks.{group}]\nfreeze = ":"\nthaw = ":"\n')
        names = (f"{group}/{volume}" for volume in volumes)
        self.hosts[group] = self.lab.protect(*names, size=size, config=config)

    def build_file_system(self) -> None:
        tree = self.lab.dir / "tree"
        for number in range(self.size.files):
            path = tree / f"{number // 300}/{number}"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(4 * KiB))
        run("mkfs.ext4", "-q", "-d", tree, self.lab.primary("files/v"), f"{32 + self.size.files // 50}M")
        shutil.rmtree(tree)
        self.lab.protect("files/v")
        self.lab.wait("files", "shipped")

    def build(self) -> None:
        lab, size, once = self.lab, self.size, self.watch.once
        in_parallel(lambda i: lab.create_group(f"g{i}"), size.groups)
        for first in range(0, size.groups, 20):
            groups = range(first, min(first + 20, size.groups))
            lab.protect(*(f"g{group}/v{volume}" for group in groups for volume in range(6)), size=MiB)
        once("group create", self.command("group create wide"))
        for group in ("marks", "long", "full", "sparse", "files"):
            lab.create_group(group)
        in_parallel(lambda i: self.command(f"--config CLUSTER enrol host h{i}")(), size.credentials)
        self.build_file_system()

        once(
            "protect, many volumes",
            partial(self.protect, "wide", [f"v{i}" for i in range(size.volumes)], MiB),
        )
        for volume in self.hosts["wide"].volumes:
            self.hosts["wide"].client(volume).pwrite(os.urandom(4 * KiB), 0)
        self.protect("marks", ["v"], MiB)
        in_parallel(lambda i: lab.bookmark("marks", f"mark-{i}"), size.bookmarks)

        with (self.sparse_folder / "v.img").open("wb") as primary:
            for piece in range(64):
                primary.seek(size.sparse_size // 64 // MiB * MiB * piece)
                primary.write(os.urandom(MiB))
            primary.truncate(size.sparse_size)
        lab.primary("sparse/v").symlink_to(self.sparse_folder / "v.img")
        once("protect, sparse", partial(self.protect, "sparse", ["v"], size.sparse_size))

        lab.primary("full/v").write_bytes(b"".join(os.urandom(MiB) for _ in range(size.full_size // MiB)))
        self.protect("full", ["v"], size.full_size)
        self.protect("long", ["v"], size.long_size)
        for group in self.hosts:
            lab.bookmark(group, "early")
        lab.load(self.hosts["long"], sizes="4KiB", bytes=size.writes * 4 * KiB).wait(timeout=1800)
        for group, host in self.hosts.items():
            lab.bookmark(group, "good")
            host.client(host.volumes[0]).pwrite(b"broken", 0)
        once("wait --shipped", self.command("wait long --shipped --timeout 10m"))
        for group in self.hosts:
            lab.wait(group, "shipped")

    def restore(self, point: str, extra: str = "") -> None:
        folder = (
            self.sparse_folder / "restored" if point.startswith("sparse") else self.lab.fresh_path("restored")
        )
        self.command(f"restore {point} --to {folder} {extra}")()
        shutil.rmtree(folder)

    def first_read(self, group: str) -> None:
        with self.lab.serve(f"{group}@good") as server:
            server.client(self.hosts[group].volumes[0]).pread(4 * KiB, 0)

    def mount(self, read: str) -> None:
        """Until every file that matches the pattern is read."""
        place = self.lab.fresh_path("mount")
        mounter = self.lab.start_varve("mount", "files@latest", place)
        wait_until(lambda: "mounted as of" in mounter.log.read_text(), "the mount", PATIENCE, 0.01)
        assert {len(path.read_bytes()) for path in place.glob(read)} == {4 * KiB}
        mounter.stop()

    def create_cluster(self) -> None:
        nodes = " ".join(f"n{i}=127.0.0.{i + 1}" for i in range(3 + self.size.groups // 3))
        self.command(f"cluster create {self.lab.fresh_path('site')} --kit KIT {nodes}")()

    def bisect(self) -> None:
        check = (
            '! qemu-io -r -f raw -c "read -v 0 6" "nbd+unix:///long/v?socket=$VARVE_SOCKET" | grep -q broken'
        )
        self.lab.varve(
            "bisect", "long", "--good=early", "--bad=latest", "--", "sh", "-c", check, timeout=PATIENCE
        )

    def commands(self) -> Iterator[tuple[str, Action]]:
        for line in (
            *("status", "status --json", "doctor", "node list", "audit", "credentials list", "token"),
            *(
                "plan --measure --uplink 400MB/s",
                "group list",
                "group list --from-store KIT",
                "group show wide",
            ),
            *(
                "group set wide --max-stall 4s",
                "volume list wide",
                "wait wide --protected",
                "bookmark list marks",
            ),
            *("bookmark list marks --from-store KIT", "bookmark pin marks good", "bookmark unpin marks good"),
            *("history long", "history wide", "diff long@early long@good --summary"),
            *("diff long@good long@latest", "diff sparse@good sparse@latest", "diff wide@good wide@latest"),
            *("verify long", "verify sparse", "verify wide", "drill long -- true"),
            *("check", "check long --read-data", "check --from-store KIT", "gc --dry-run", "gc"),
        ):
            yield line, self.command(line)
        for group in ("long", "full", "sparse", "wide"):
            yield f"restore {group}", partial(self.restore, f"{group}@good")
            yield f"restore {group} --from-store", partial(self.restore, f"{group}@good", "--from-store KIT")
            yield f"serve {group}, to the first read", partial(self.first_read, group)
        if CAN_MOUNT:
            yield "mount, and read one file", partial(self.mount, "v/0/0")
            yield "mount, and read every file", partial(self.mount, "v/[0-9]*/*")
        yield "cluster create", self.create_cluster
        yield "bisect long", self.bisect

    def changes(self) -> Iterator[tuple[str, Action]]:
        for line in (
            *("bookmark create marks last", "bookmark delete marks last"),
            *(f"bookmark create {group} frozen --freeze" for group in ("marks", "wide")),
            *("--config CLUSTER enrol host new", "--config CLUSTER credentials renew new.toml"),
            *("credentials revoke new --yes", "--config CLUSTER node add node9 127.0.0.1:9"),
            *(f"rollback {group}@good" for group in ("long", "sparse", "wide")),
            *("volume resize wide/v0 2MiB", "volume retire wide/v0 --yes", "group move long node1 node2"),
            *("volume move long/v h0 --yes", "node drain node3", "node add node3", "node remove node2"),
            "group delete marks --yes",
        ):
            yield line, self.command(line)

    def time_the_web(self) -> None:
        token = self.lab.varve("token", "--role", "admin").stdout.strip()

        def fetch(path: str) -> None:
            status, body = get(self.lab, path, token)
            assert status == 200, body

        for path in (
            *("status", "status?history", "trend", "audit", "groups/wide", "groups/marks/bookmarks"),
            *("groups/long/activity", "groups/wide/activity", "groups/long/point?at=good"),
            *("groups/full/images/v?at=good", "groups/long/images/v?at=good"),
        ):
            self.watch.thrice(f"GET {path}", partial(fetch, f"/api/v1/{path}"))
        self.watch.thrice("GET /metrics", partial(fetch, "/metrics"))
        if self.watch.only.search("console"):
            self.time_the_console(token)

    def time_the_console(self, token: str) -> None:
        url = self.lab.process("node3")["url"]
        with open_browser(self.lab.fresh_path("browser")) as browser:

            def find(selector: str) -> list[object]:
                return wait_until(
                    lambda: list(browser.find_elements(By.CSS_SELECTOR, selector)), selector, PATIENCE, 0.01
                )

            def show(page: str, last_drawn: str) -> None:
                browser.get("about:blank")
                browser.get(f"{url}/#/{page}")
                find(last_drawn)

            show("", "#token")
            browser.find_element(By.ID, "token").send_keys(token + "\n")
            find("#log-out")
            for page, last_drawn in (
                *(("", ".series"), ("audit", "tbody"), ("group/marks", "path.bookmark")),
                *(("group/long", "rect.writes"), ("group/wide", "rect.writes")),
            ):
                self.watch.thrice(f"console {page or 'overview'}", partial(show, page, last_drawn))

    def time_everything(self) -> None:
        for name, action in self.commands():
            self.watch.thrice(name, action)
        self.time_the_web()
        self.lab.stopped.add("node2")
        for name, action in self.changes():
            if self.watch.only.search(name):
                self.watch.once(name, action)


def measure(size: Size, options: argparse.Namespace) -> dict[str, float]:
    watch = Stopwatch(options.only)
    with ExitStack() as stack:
        sparse_folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.sparse_in)))
        lab = stack.enter_context(scratch_lab(options.scratch))
        estate = Estate(lab, size, sparse_folder, watch)
        estate.build()
        estate.time_everything()
        with scratch_lab(options.scratch, kit=lab.kit) as successor:
            watch.once("adopt", partial(successor.varve, "adopt", "--yes", "--fence", timeout=PATIENCE))
    return watch.seconds


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--sizes", default="small,large")
    parser.add_argument("--only", default="", help="time only the steps whose names match this")
    parser.add_argument(
        "--sparse-in", default="/dev/shm", help="takes a sparse file of 64 TB, as ext4 does not"
    )
    options = parser.parse_args()
    results = {size: measure(SIZES[size], options) for size in options.sizes.split(",")}
    print(f"\n{'Seconds':<50}", *(f"{size:>8}" for size in results))
    for name in next(iter(results.values())):
        print(f"{name:<50}", *(f"{seconds[name]:8.2f}" for seconds in results.values()))


if __name__ == "__main__":
    main()
