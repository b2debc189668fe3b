"""A running lab: its cluster, store and hosts."""

import json
import os
import shutil
import signal
import ssl
import struct
import tempfile
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import psutil

from lab.harness.cluster import Cluster
from lab.harness.exports import NbdServer
from lab.harness.load import Load
from lab.harness.points import Point
from lab.harness.programs import (
    BIN,
    VARVE,
    VARVE_LAB,
    Background,
    MiB,
    Result,
    flags,
    pause_processes,
    run,
    wait_until,
)


class Lab(Cluster):
    """Starts with the options of `varve-lab up`. It is a context manager; its files stay in `dir`.

    Leaving it raises if a sanitizer reported anything, or if a lab process died by itself.
    """

    def __init__(self, folder: Path, env: dict[str, str] | None = None, **options: object) -> None:
        self.root = folder / "lab"
        super().__init__(folder, self.root / "admin.toml", self.root / "recovery-kit.toml")
        self.host_config = self.root / "host.toml"
        self.env |= {f"{tool}SAN_OPTIONS": f"log_path={folder}/sanitizer" for tool in ("A", "UB", "T")}
        self.env |= env or {}
        self.stopped: set[str] = set()  # processes that may be down; add one that a test expects to exit
        self._children: list[Background] = []
        self.sockets = Path(tempfile.mkdtemp(prefix="varve-", dir="/tmp"))  # their paths must be short
        try:
            self.lab("up", *flags(options))
        except BaseException:
            self._close()
            raise

    def __enter__(self) -> "Lab":
        return self

    def __exit__(self, *_: object) -> None:
        try:
            died = [p["name"] for p in self.processes() if not p["pid"] and p["name"] not in self.stopped]
        finally:
            self._close()
        reports = [path.read_text() for path in self.dir.glob("sanitizer.*")]
        if died or reports:
            raise AssertionError("\n".join([*(f"{name} died by itself" for name in died), *reports]))

    def _close(self) -> None:
        for child in reversed(self._children):
            child.kill()
        self.lab("down", expect=None)
        shutil.rmtree(self.sockets)

    def lab(self, command: str, *arguments: object, **options: Any) -> Result:
        options.setdefault("env", self.env)
        return run(VARVE_LAB, command, self.root, *arguments, **options)

    def primary(self, volume: str) -> Path:
        """The file behind G/VOL. Fill it before `protect` for a first copy."""
        path = self.dir / "primary" / f"{volume}.img"
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def protect(
        self,
        *volumes: str,
        size: int = 16 * MiB,
        port: int = 0,
        config: Path | None = None,
        wait: bool = True,
        state: Path | None = None,
        holds: Point | str | None = None,
        supersede: bool = False,
        fill: bool = False,
    ) -> NbdServer:
        """Starts a host's splitter. A volume that has no primary yet gets an empty one.

        For another disk than the volume's own, name the point that it `holds`, or let it `supersede`.
        With `fill` it is filled from that point.
        """
        for path in map(self.primary, volumes):
            if not path.exists() and not fill:
                path.touch()
                os.truncate(path, size)
        state = state or self.fresh_path("host")
        pairs = [f"{volume}={self.primary(volume)}" for volume in volumes]
        claim = ("--from", holds, *(["--fill"] if fill else [])) if holds else ()
        consent = ("--supersede", "2200-01-01T00:00:00Z") if supersede else ()
        command = ("protect", "--state", state, *claim, *consent, *pairs)
        host = self._export(state, command, volumes, config or self.host_config, port)
        for group in sorted({volume.split("/")[0] for volume in volumes}) if wait else ():
            self.wait(group, "protected")
        return host

    def serve(self, point: Point | str, *arguments: object) -> NbdServer:
        return self._export(self.fresh_path("serve"), ("serve", point, *arguments), (), self.admin_config, 0)

    def start_varve(self, *arguments: object) -> Background:
        log = self.fresh_path(str(arguments[0])).with_suffix(".log")
        self._children.append(Background(VARVE, *arguments, log=log, env=self.env_with(self.admin_config)))
        return self._children[-1]

    def _export(
        self, name: Path, command: Iterable[object], volumes: Iterable[str], config: Path, port: int
    ) -> NbdServer:
        address = port or self.sockets / name.name
        server = NbdServer(
            *(VARVE, *command, "--listen", f"127.0.0.1:{port}" if port else f"unix:{address}"),
            address=address,
            volumes=list(volumes),
            log=name.with_suffix(".log"),
            env=self.env_with(config),
        )
        self._children.append(server)
        return server

    def load(self, *hosts: NbdServer, volumes: str = "", **options: object) -> Load:
        """Starts writing to the hosts' volumes whose names start with `volumes`. Each load has a new seed."""
        record = self.fresh_path("load").with_suffix(".record")
        uris = [host.uri(volume) for host in hosts for volume in host.volumes if volume.startswith(volumes)]
        load = Load(record, uris, **({"seed": next(self._serial)} | options))
        self._children.append(load)
        self.records.append(record)
        return load

    # The lab's own processes, by name.

    def status(self) -> Any:
        return json.loads(self.lab("status", "--json").stdout)

    def processes(self, role: str = "") -> list[Any]:
        return [process for process in self.status()["processes"] if role in ("", process["role"])]

    def names(self, role: str) -> list[str]:
        return [process["name"] for process in self.processes(role)]

    def process(self, name: str) -> Any:
        return next(process for process in self.processes() if process["name"] == name)

    def data_dir(self, name: str) -> Path:
        return Path(self.process(name)["data_dir"])

    def etcd_status(self, name: str) -> Any:
        """What that member says of itself, such as its `raftTerm`."""
        tls = self.data_dir(name) / "tls"
        context = ssl.create_default_context(cafile=tls / "ca.pem")
        context.load_cert_chain(tls / "member.pem")
        with closing(HTTPSConnection(self.process(name)["address"], context=context, timeout=60)) as member:

            def is_listening() -> bool:
                with suppress(ConnectionRefusedError):
                    member.connect()
                return member.sock is not None

            # A start returns at once if the other members have not been launched yet.
            wait_until(is_listening, f"{name} to listen")
            member.request("POST", "/v3/maintenance/status", "{}")
            return json.load(member.getresponse())

    def etcd_leader(self) -> str:
        """Every member must be running."""
        while True:
            for name in self.names("etcd"):
                status = self.etcd_status(name)
                if status.get("leader") == status["header"]["member_id"]:
                    return name

    def _pids(self, names: Iterable[str]) -> list[int]:
        return [p["pid"] for p in self.processes() if p["name"] in names and p["pid"]]

    def _signal(self, names: Iterable[str], number: int) -> list[int]:
        pids = self._pids(names)
        for pid in pids:
            os.kill(pid, number)
        return pids

    def kill(self, *names: str, how: int = signal.SIGKILL) -> None:
        """All at once. Returns when they are gone."""
        self.stopped |= set(names)
        pids = self._signal(names, how)
        wait_until(lambda: not any(map(_is_alive, pids)), f"{names} to die", pause=0.01)

    def pause(self, *names: str) -> None:
        pause_processes(*self._pids(names))

    def resume(self, *names: str) -> None:
        self._signal(names, signal.SIGCONT)

    def start(self, name: str, **options: Any) -> None:
        self.lab("start", name, **options)
        self.stopped.discard(name)

    def start_together(self, *names: str) -> None:
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(self.start, names))

    def forget_shipped_writes(self, group: str) -> None:
        """Restarts the nodes of a lab with one group, as if its writes had long left their journals."""
        self.kill(*self.names("node"))
        written = []
        for node in self.names("node"):
            for segment in self.data_dir(node).rglob("journal-*.segment"):
                with segment.open("rb") as file:
                    if any(file.read(8)):
                        written.append(segment)
        self.start_together(*self.names("node"))
        self.varve("wait", group, "--shipped", "--timeout=60s")
        for segment in written:
            with segment.open("r+b") as file:
                file.write(bytes(segment.stat().st_size))

    def restart_nodes_with_one_clock(self, lead: int = 0) -> Callable[[int], None]:
        """Their wall clocks are `lead` seconds ahead. The result steps them to another lead."""
        (setting := self.fresh_path("step")).write_bytes(struct.pack("q", lead))
        stepped = self.env | {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(setting)}
        self.kill(*(nodes := self.names("node")))
        for node in nodes:
            self.start(node, env=stepped)

        def step_to(lead: int) -> None:
            with setting.open("r+b") as file:
                file.write(struct.pack("q", lead))

        return step_to

    def set_store(self, **options: object) -> None:
        """Such as `errors=1` or `bandwidth="10MB/s"`."""
        self.lab("store", *flags({f"store_{name}": value for name, value in options.items()}))


def _is_alive(pid: int) -> bool:
    """A process has closed its files only when its last thread is gone."""
    with suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        return bool(process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    return False
