"""Where the subjects run: the cores and disks of each party, and Varve and the floor on them."""

import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench.common import folder_in_memory
from bench.peers.subjects import Served, prefill, serve_groups
from lab.harness.estate import Lab
from lab.harness.programs import BIN, Background, MiB

FLOOR_JOURNAL = 128 * MiB


@dataclass(frozen=True)
class Cores:
    hosts: list[int]  # with their clients
    nodes: list[list[int]]
    others: list[int]  # etcd and the store

    @staticmethod
    def of(nodes: int, shared: bool) -> "Cores":
        """Of 32, nodes get 18, hosts 11 and the others 3. With too few for that, all share them all."""
        cores = sorted(os.sched_getaffinity(0))
        each, others = len(cores) * 9 // 16 // nodes, len(cores) // 10
        if shared or each < 2 or others == 0:
            return Cores(cores, [cores] * nodes, cores)
        own = [cores[node * each : (node + 1) * each] for node in range(nodes)]
        return Cores(cores[nodes * each : -others], own, cores[-others:])


@contextmanager
def on_cores(cores: list[int]) -> Iterator[None]:
    """For the programs that are started meanwhile."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def give_own_disks(sync_us: int) -> None:
    """To all programs that are started from now on. Their files must be in /dev/shm."""
    os.environ |= {"LD_PRELOAD": str(BIN / "own-disks.so"), "OWN_DISKS_SYNC_US": str(sync_us)}


@dataclass
class Site:
    stack: ExitStack
    scratch: Path | None
    cores: Cores
    hosts: list[list[str]]  # the volumes of each, as G/VOL
    volume_size: int

    def new_folder(self) -> Path:
        return Path(self.stack.enter_context(tempfile.TemporaryDirectory(prefix="floor-", dir=self.scratch)))


def varve(site: Site, **options: object) -> Served:
    """The store is in memory, since it belongs on other machines."""
    folder, cores = site.new_folder(), site.cores
    site.stack.enter_context(folder_in_memory(folder / "lab/data/store"))
    with on_cores(cores.others):
        lab = site.stack.enter_context(Lab(folder, None, nodes=len(cores.nodes), **options))
    lab.kill(*(nodes := lab.names("node")), how=signal.SIGTERM)

    def start(node: str, own: list[int]) -> None:
        with on_cores(own):
            lab.start(node)

    volumes = [volume for own in site.hosts for volume in own]
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(start, nodes, cores.nodes))
        list(pool.map(lambda volume: prefill(lab.primary(volume), site.volume_size), volumes))
    for group in sorted({volume.split("/")[0] for volume in volumes}):
        lab.create_group(group)
    served = serve_groups(lab, [lab.protect(*own, wait=False) for own in site.hosts])
    served.node_pids = [node["pid"] for node in lab.processes("node")]
    served.etcd_pids = [member["pid"] for member in lab.processes("etcd")]
    return served


def floor(site: Site, nodes: int, poll_us: int) -> Served:
    """Groups take the nodes in turn. With two nodes, one leads them all."""
    folder, served = site.new_folder(), Served()
    sockets = Path(site.stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))

    def start(role: str, *arguments: object) -> tuple[int, str]:
        command = (BIN / "write-floor", role, poll_us, *arguments)
        program = site.stack.enter_context(Background(*command, log=folder / "log", stdout=subprocess.PIPE))
        assert program.process.stdout
        if not (line := site.stack.enter_context(program.process.stdout).readline()):
            raise AssertionError(f"the floor did not start: {program.log.read_text()}")
        return program.pid, line.decode().strip()

    ports = []
    for node, cores in enumerate(site.cores.nodes[:nodes]):
        prefill(journal := folder / f"journal{node}", FLOOR_JOURNAL)
        with on_cores(cores):
            pid, port = start("node", journal)
        served.node_pids.append(pid)
        ports.append(port)
    groups = sorted({volume.split("/")[0] for own in site.hosts for volume in own})
    for host, own in enumerate(site.hosts):
        socket, arguments = sockets / str(host), []
        for index, volume in enumerate(own):
            group = volume.split("/")[0]
            leader = groups.index(group) % nodes if nodes > 2 else 0
            prefill(primary := folder / f"primary{host}-{index}", site.volume_size)
            arguments += [str(primary), ports[leader], ports[(leader + 1) % nodes]]
            served.uris.append(f"nbd+unix:///{group}/{index}?socket={socket}")
        served.host_pids.append(start("splitter", socket, *arguments)[0])
    return served


def sleeps_of(pid: int) -> int:
    """How often its present threads have slept, and so were woken."""
    count = 0
    for status in Path(f"/proc/{pid}/task").glob("*/status"):
        with suppress(OSError):
            count += int(status.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
    return count


def queued_seconds(pid: int) -> float:
    """For how long its first thread, which runs the loop, could have run but had no core."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9


def stolen_seconds() -> float:
    """What the host of this virtual machine has taken from its cores."""
    return float(psutil.cpu_times().steal)
