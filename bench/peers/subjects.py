"""What is measured. Each subject serves fresh volumes on loopback, until its stack is closed."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.programs import GiB, MiB, run

VOLUME_SIZE = 512 * MiB


@dataclass
class Setting:
    stack: ExitStack
    folder: Path
    volumes: int
    most_written: int
    with_content: bool  # for reads
    effort: str  # of Varve's compression


@dataclass
class Served:
    uris: list[str] = field(default_factory=list)
    pids: list[int] = field(default_factory=list)  # whose CPU counts
    drain: Callable[[], None] = lambda: None  # work that the writes left behind, whose CPU counts too
    verify: Callable[[], None] = lambda: None
    host_pids: list[int] = field(default_factory=list)  # these three are for CPU by party
    node_pids: list[int] = field(default_factory=list)
    etcd_pids: list[int] = field(default_factory=list)


def prefill(path: Path, size: int, with_content: bool = False) -> None:
    """Fully written, so that a run overwrites in place and never allocates."""
    block = os.urandom(MiB) if with_content else bytes(MiB)
    with path.open("wb") as file:
        for _ in range(size // MiB):
            file.write(block)
        file.flush()
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def start_export(setting: Setting, served: Served, socket: Path, *command: object) -> NbdServer:
    server = NbdServer(*command, address=socket, volumes=[], log=setting.folder / "servers.log")
    served.pids.append(setting.stack.enter_context(server).pid)
    return server


def nbdkit(setting: Setting) -> Served:
    """The floor: no protection, and no sync."""
    served = Served()
    for volume in range(setting.volumes):
        image, socket = setting.folder / f"v{volume}.img", setting.folder / f"v{volume}.sock"
        prefill(image, VOLUME_SIZE, setting.with_content)
        served.uris.append(
            start_export(setting, served, socket, "nbdkit", "-fU", socket, "file", image).uri("")
        )
    return served


def qemu_nbd(setting: Setting) -> Served:
    """An unprotected disk, with direct I/O. A flush syncs it."""
    served = Served()
    for volume in range(setting.volumes):
        image, socket = setting.folder / f"v{volume}.img", setting.folder / f"v{volume}.sock"
        prefill(image, VOLUME_SIZE, setting.with_content)
        options = ("--format=raw", "--cache=none", "--aio=native", "--persistent", "--shared=0")
        served.uris.append(
            start_export(setting, served, socket, "qemu-nbd", *options, f"--socket={socket}", image).uri("")
        )
    return served


def qemu(setting: Setting) -> Served:
    """A quorum of the primary and two remote write logs, for each volume.

    QEMU's flushes queue behind each other, so this avoids them: O_DIRECT, logs written beforehand, and
    `chattr +S` so that the kernel syncs each write. That is a generous bound for QEMU.
    """
    served = Served()

    def synced_file(name: str, size: int, with_content: bool = False) -> str:
        prefill(setting.folder / name, size, with_content)
        run("chattr", "+S", setting.folder / name)
        return f"driver=file,filename={setting.folder / name},cache.direct=on"

    def export(socket: Path, *devices: str) -> NbdServer:
        return start_export(
            *(setting, served, socket, "qemu-storage-daemon"),
            *(word for device in devices for word in ("--blockdev", device)),
            *("--nbd-server", f"addr.type=unix,addr.path={socket}"),
            *("--export", "type=nbd,id=e,node-name=top,name=,writable=on,writethrough=off"),
        )

    log_size = setting.most_written * 8 // 5 // setting.volumes  # each write has a 4 KiB header
    for volume in range(setting.volumes):
        devices = [f"node-name=p,{synced_file(f'v{volume}.img', VOLUME_SIZE, setting.with_content)}"]
        for copy in (1, 2):
            socket = setting.folder / f"v{volume}-{copy}.sock"
            export(
                socket,
                f"node-name=data,driver=null-co,size={VOLUME_SIZE}",
                f"node-name=log,{synced_file(f'v{volume}-{copy}.log', log_size)}",
                "node-name=top,driver=blklogwrites,file=data,log=log,log-sector-size=4096",
            )
            devices.append(f"node-name=r{copy},driver=nbd,server.type=unix,server.path={socket}")
        devices.append(
            "node-name=top,driver=quorum,vote-threshold=3,children.0=p,children.1=r1,children.2=r2"
        )
        served.uris.append(export(setting.folder / f"v{volume}.sock", *devices).uri(""))
    return served


def varve(setting: Setting, one_group: bool = False, splitter_each: bool = False) -> Served:
    """With its defaults, but the peers ship nothing, so journals and uplink are sized not to be the limit."""
    journal_size = max(4 * GiB, 2 * setting.most_written)
    lab = setting.stack.enter_context(
        Lab(
            setting.folder,
            journal_size=journal_size,
            store_bandwidth="10GB/s",
            set=f"node.effort={setting.effort}",
        )
    )
    volumes = [f"g{0 if one_group else number}/v{number}" for number in range(setting.volumes)]
    groups = sorted({volume.split("/")[0] for volume in volumes})
    for group in groups:
        lab.create_group(group)
    for volume in volumes:
        prefill(lab.primary(volume), VOLUME_SIZE, setting.with_content)
    hosts = [lab.protect(volume) for volume in volumes] if splitter_each else [lab.protect(*volumes)]
    return serve_groups(lab, hosts)


def serve_groups(lab: Lab, hosts: list[NbdServer]) -> Served:
    """Returns once the first copies are in the store."""
    volumes = [volume for host in hosts for volume in host.volumes]
    groups = sorted({volume.split("/")[0] for volume in volumes})

    def for_each_group(work: Callable[[str], None]) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(work, groups))

    def drain() -> None:
        for_each_group(lambda group: lab.wait(group, "shipped"))

    def compare(group: str) -> None:
        restored = lab.restore(f"{group}@latest", from_store=True)
        for volume in volumes:
            if volume.startswith(f"{group}/"):
                run("cmp", restored / f"{volume.split('/')[1]}.img", lab.primary(volume))

    for_each_group(lambda group: lab.wait(group, "protected"))
    drain()
    host_pids = [host.pid for host in hosts]
    servers = [process["pid"] for process in lab.processes() if process["role"] != "store"]
    uris = [uri for host in hosts for uri in host.uris()]
    return Served(uris, host_pids + servers, drain, lambda: for_each_group(compare), host_pids)


def disk(setting: Setting) -> Served:
    """The ceiling: fio itself writes and syncs two files for each volume. Their bytes count as one copy."""
    files = [setting.folder / f"copy{number}" for number in range(2 * setting.volumes)]
    for file in files:
        prefill(file, VOLUME_SIZE)
    return Served([f"file:{file}" for file in files])
