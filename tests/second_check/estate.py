"""A lab whose nodes, etcd members, store and splitters are each a process, and the record of every command
run on it."""

import contextlib
import datetime
import fcntl
import json
import mmap
import os
import pathlib
import pickle
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time

BIN = pathlib.Path(os.environ.get("VARVE_BIN", "build/bin")).resolve()
UPKEEP = "127.0.0.1:7400"  # The run has a network of its own.
HANG = 200  # seconds; no fault lasts a quarter as long


def stamp(ns):
    second = datetime.datetime.fromtimestamp(ns // 10**9, datetime.timezone.utc)
    return f"{second:%Y-%m-%dT%H:%M:%S}.{ns % 10**9:09d}Z"


def instant(text):
    return int(datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp()) * 10**9 + int(
        text[20:29].ljust(9, "0")
    )


def say(*words):
    print(stamp(time.time_ns())[11:23], *words, flush=True)


def alive(pid):
    try:
        return (
            open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


class Estate:
    def __init__(self, folder, exports, power=None):
        """With POWER, the name of a file system, each node and host has one of its own, and a kill is a
        power cut."""
        self.power, self.mounted = power, set()
        self.dir, self.home, self.exports = folder, folder / "lab", exports
        self.kit, self.hosts = self.home / "recovery-kit.toml", sorted({export.host for export in exports})
        self.steps, self.more, self.claims, self.children = (
            {},
            {host: [] for host in self.hosts},
            {host: [] for host in self.hosts},
            [],
        )
        self.pids, self.splitters, self.lock, self.record = (
            {},
            {},
            threading.Lock(),
            open(folder / "events", "wb"),
        )

    def note(self, kind, **fields):
        with self.lock:
            pickle.dump({"kind": kind, "at": time.time_ns(), **fields}, self.record)
            self.record.flush()

    def up(self, *options):
        self.lab("up", *options)
        self.parts = {p["name"]: p for p in json.loads(self.lab("status", "--json"))["processes"]}
        self.nodes, self.etcd = (
            [name for name, p in self.parts.items() if p["role"] == role] for role in ("node", "etcd")
        )
        for host in self.hosts:
            self.lab("credentials", host)
            with open(
                self.home / f"{host}.toml", "a"
            ) as config:  # the hooks record when they ran, by the true clock
                for group in ("span", "gappy"):

                    def tell(what):
                        return f"echo {group} {what} $(LD_PRELOAD= date +%s%N) >> {self.dir}/{host}.hooks"

                    config.write(
                        f'\n[hooks.{group}]\nfreeze = "{tell("freezing")}; sleep 0.2; {tell("frozen")}"\nthaw'
                        f' = "{tell("thawed")}"\ntimeout = "4s"\n'
                    )
        subprocess.run(
            [
                "cc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                self.dir / "step.so",
                pathlib.Path(__file__).with_name("step.c"),
            ],
            check=True,
        )
        self.lab("down")
        for name in [*self.hosts, *self.nodes, "standby"]:
            (self.dir / name).mkdir()
            if self.power:
                subprocess.run(
                    f"truncate -s 700M {name}.disk && mkfs.{self.power} -q {name}.disk",
                    shell=True,
                    cwd=self.dir,
                    check=True,
                )
                self.mount(name)
        for name in self.nodes:
            shutil.move(self.parts[name]["data_dir"], self.dir / name / "data")
            os.symlink(self.dir / name / "data", self.parts[name]["data_dir"])
        self.sync()
        # Each party gets a group id, by which the firewall knows its connections.
        self.gids = {name: 52000 + n for n, name in enumerate([*self.parts, *self.hosts])}
        self.nft(
            "add table ip t",
            "add chain ip t o { type filter hook output priority 0; }",
            *(
                f"add rule ip t o ct state new meta skgid {gid} ct mark set {gid}"
                for gid in self.gids.values()
            ),
        )
        self.start("store", *self.etcd)
        self.start(*self.nodes)

    def add_upkeep_node(self):
        subprocess.run(
            [
                BIN / "varve",
                "--config",
                self.home / "cluster.toml",
                "node",
                "add",
                "upkeep",
                UPKEEP,
                "--out",
                self.home / "upkeep.toml",
            ],
            check=True,
            capture_output=True,
        )
        self.start("upkeep")

    def spawn(self, name, *words, **more):
        with open(self.dir / f"{name}.log", "a") as log:
            self.children.append(
                process := subprocess.Popen(
                    list(map(str, words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **more
                )
            )
        return process

    def add_node(self):
        name = self.lab("add-node").strip()
        part = next(p for p in json.loads(self.lab("status", "--json"))["processes"] if p["name"] == name)
        self.parts[name], self.gids[name] = part, 52000 + len(self.gids)
        self.nft(f"add rule ip t o ct state new meta skgid {self.gids[name]} ct mark set {self.gids[name]}")
        self.pids[name] = part["pid"]
        return name

    def clock(self, name):
        """The environment in which NAME's wall clock can be stepped."""
        if name not in self.steps:
            (self.dir / f"{name}.step").write_bytes(bytes(8))
            self.steps[name] = mmap.mmap(os.open(self.dir / f"{name}.step", os.O_RDWR), 8)
        return {
            **os.environ,
            "LD_PRELOAD": str(self.dir / "step.so"),
            "CLOCK_STEP": str(self.dir / f"{name}.step"),
        }

    def step(self, seconds, *names):
        for name in names:
            self.clock(name)
            memoryview(self.steps[name]).cast("q")[0] = int(seconds * 10**9)

    def down(self):
        for name in self.mounted:
            subprocess.run(["fsfreeze", "--unfreeze", self.dir / name], capture_output=True)
        for process in [*self.splitters.values(), *self.children]:
            process.kill()
        for pid in self.pids.values():
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        self.pids.clear()
        subprocess.run([BIN / "varve-lab", "down", self.home], capture_output=True)
        for name in list(self.mounted):
            self.unmount(name)
            (self.dir / f"{name}.disk").unlink()

    def mount(self, name):
        subprocess.run(
            ["mount", "-o", "loop,discard", self.dir / f"{name}.disk", self.dir / name], check=True
        )
        self.mounted.add(name)

    def unmount(self, name):
        while subprocess.run(["umount", self.dir / name], capture_output=True).returncode and os.path.ismount(
            self.dir / name
        ):
            time.sleep(0.1)
        self.mounted.discard(name)

    def sync(self, *names):
        for name in self.mounted & set(names or self.mounted):
            subprocess.run(["sync", "-f", self.dir / name])

    def nft(self, *lines):
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)

    def lab(self, verb, *words):
        return subprocess.run(
            [BIN / "varve-lab", verb, self.home, *map(str, words)],
            capture_output=True,
            text=True,
            check=True,
            timeout=HANG,
        ).stdout

    def varve(self, *words, must=False, timeout=HANG):
        """Returns the exit code, the JSON, and when it began and ended."""
        began = time.time_ns()
        try:
            done = subprocess.run(
                [BIN / "varve", "--config", self.home / "admin.toml", "--json", *map(str, words)],
                capture_output=True,
                text=True,
                timeout=timeout,
                stdin=subprocess.DEVNULL,
            )
            code, out, err = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired as late:
            code, out, err = "hang", "", (late.stderr or b"").decode()
        ended = time.time_ns()
        try:
            answer = json.loads(out)
            if isinstance(answer, list):
                answer = {"list": answer}
            if (
                code
                and code != 6
                and "groups" not in answer
                and answer.get("exit_code") != code
                and words[0] not in ("drill", "doctor")
            ):
                self.note("no json", words=words, out=out[:300])
        except ValueError:
            code == "hang" or self.note("no json", words=words, code=code, out=out[:300], err=err[-300:])
            answer = {"error": f"no JSON: {out[:200]} {err[-300:]}"}
        self.note(
            "command",
            words=list(map(str, words)),
            code=code,
            began=began,
            ended=ended,
            error=(answer.get("error") or json.dumps(answer)[:600]) if code else "",
            stderr=err[-600:] if code else "",
        )
        assert not (must and code), (words, code, answer)
        return code, answer, began, ended

    def start(self, *names):
        starts = {
            name: subprocess.Popen(
                [BIN / "varve-lab", "start", self.home, name],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                group=self.gids[name],
                env=self.clock(name) if name in self.nodes else None,
            )
            for name in names
            if name in self.parts
        }
        for host in set(names) & set(self.hosts):
            self.protect(host)
        if "upkeep" in names:
            self.pids["upkeep"] = self.spawn(
                "upkeep", BIN / "varve", "--config", self.home / "upkeep.toml", "upkeep"
            ).pid
        for name, start in starts.items():
            if start.wait():
                self.note("no start", name=name, error=start.stderr.read().decode())
        if starts:
            self.pids.update(
                {
                    p["name"]: p["pid"]
                    for p in json.loads(self.lab("status", "--json"))["processes"]
                    if p["name"] in starts and p["pid"]
                }
            )

    def protect(self, host, *more):
        volumes = [
            f"{export.name}={export.device or self.primary(export)}"
            for export in self.exports
            if export.host == host and export.listed
        ]
        with open(self.dir / f"{host}.log", "a") as log:
            process = subprocess.Popen(
                [
                    BIN / "varve",
                    "--config",
                    self.home / f"{host}.toml",
                    "protect",
                    "--state",
                    self.dir / host / "state",
                    "--listen",
                    f"unix:{self.dir}/{host}.sock",
                    *more,
                    *self.more[host],
                    *self.claims[host],
                    *volumes,
                ],
                stdout=log,
                stderr=log,
                group=self.gids[host],
                env=self.clock(host),
            )
        if not more:
            self.splitters[host], self.pids[host] = process, process.pid
        return process

    def run_clone(self, host, folder, volumes):
        clone = subprocess.Popen(
            [
                BIN / "varve",
                "--config",
                self.home / f"{host}.toml",
                "protect",
                "--state",
                folder / "state",
                "--listen",
                f"unix:{folder}/s",
                *volumes,
            ],
            stderr=subprocess.PIPE,
            text=True,
            group=self.gids[host],
        )
        try:
            said = clone.communicate(timeout=25)[1]
        except subprocess.TimeoutExpired:
            clone.kill()
            said = clone.communicate()[1]
        return {"code": clone.returncode, "said": said[-1500:]}

    def primary(self, export):
        return self.dir / export.host / (export.name.replace("/", "-") + ".img")

    def send(self, number, *names):
        for name in names:
            if name in self.pids:
                os.kill(self.pids[name], number)

    def stop(self, *names, number=signal.SIGKILL):
        pids = {name: self.pids.pop(name) for name in names if name in self.pids}
        cut = [name for name in pids if name in self.mounted and number == signal.SIGKILL]
        for name in cut:
            alive(pids[name]) and os.kill(pids[name], signal.SIGSTOP)
        for name in cut:
            time.sleep(0.02)
            root = os.open(self.dir / name, os.O_RDONLY)
            fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, with nothing written back
            os.close(root)
        for pid in filter(alive, pids.values()):
            os.kill(pid, number)
        deadline = time.monotonic() + 100
        for name, pid in pids.items():
            while alive(pid):
                if time.monotonic() > deadline:
                    self.note("no stop", name=name)
                    os.kill(pid, signal.SIGKILL)
                    deadline += 100
                time.sleep(0.02)
        for name in cut:
            self.unmount(name)
            self.mount(name)

    def watch(self, stop):
        while not stop.wait(0.3):
            for name, pid in list(self.pids.items()):
                if not alive(pid) and self.pids.get(name) == pid:
                    del self.pids[name]
                    code = self.splitters[name].poll() if name in self.splitters else None
                    say("EXITED BY ITSELF:", name, code)
                    self.note("exit", name=name, code=code)
                    threading.Thread(target=self.start, args=(name,)).start()

    @contextlib.contextmanager
    def frozen(self, name):
        subprocess.run(["fsfreeze", "--freeze", self.dir / name], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.dir / name], check=True)

    @contextlib.contextmanager
    def filled(self, name):
        with tempfile.TemporaryFile(dir=self.dir / name) as file:
            for size in (1 << 24, 1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            yield

    @contextlib.contextmanager
    def cut(self, ways, fate="drop"):
        """Drops all that each sender sends to its receiver, or gives it another FATE."""
        chain, rules = f"c{time.time_ns()}", []

        def ports(name):
            return ",".join(map(str, self.parts[name]["ports"]))

        for sender, receiver in ways:
            if receiver in self.parts:
                rules.append(f"ct mark {self.gids[sender]} tcp dport {{ {ports(receiver)} }}")
            if sender in self.parts:
                rules.append(f"ct mark {self.gids[receiver]} tcp sport {{ {ports(sender)} }}")
        self.nft(
            f"add chain ip t {chain} {{ type filter hook input priority 0; }}",
            *(f"add rule ip t {chain} {rule} {fate}" for rule in rules),
        )
        try:
            yield
        finally:
            self.nft(f"flush chain ip t {chain}", f"delete chain ip t {chain}")
