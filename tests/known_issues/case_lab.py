"""A cluster on loopback for one case. A case exits with 1 while its bug shows, with 0 if it does not, and
with 2 if it could not be set up.
"""

import datetime
import json
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import nbd


if not os.environ.get("VARVE_SANDBOX"):
    sys.exit("A case may change mounts and firewall rules. Run it with scripts/known-issues -k NAME.")

BIN = pathlib.Path(os.environ.get("VARVE_BIN", "build/bin")).resolve()
MiB = 1 << 20
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def stamp(ns=None):
    ns = ns or time.time_ns()
    second = datetime.datetime.fromtimestamp(ns // 10**9, datetime.timezone.utc)
    return f"{second:%Y-%m-%dT%H:%M:%S}.{ns % 10**9:09d}Z"


def sh(*command):
    subprocess.run([str(word) for word in command], check=True)


def differing(one, other):
    """How many 4 KiB blocks differ."""
    return sum(
        one[at : at + 4096] != other[at : at + 4096] for at in range(0, max(len(one), len(other)), 4096)
    )


def overwrite(path, content, offset=0):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)
        os.fsync(file.fileno())


class Lab:
    def __init__(self, *options, nodes=3):
        self.dir = pathlib.Path(tempfile.mkdtemp(prefix="r"))
        self.home, self.children = self.dir / "lab", []
        self.kit = self.home / "recovery-kit.toml"
        self.options = [
            "--nodes",
            nodes,
            "--journal-size",
            "128MiB",
            "--set",
            "node.cache_size=64MiB",
            *options,
        ]

    def __enter__(self):
        try:
            self.lab("up", *self.options)
        except BaseException:
            self.__exit__()
            raise
        self.etcd, self.nodes = list(self.processes("etcd")), list(self.processes("node"))
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        subprocess.run([BIN / "varve-lab", "down", self.home], capture_output=True)
        shutil.rmtree(self.dir)

    def lab(self, verb, *words):
        done = subprocess.run(
            [str(w) for w in (BIN / "varve-lab", verb, self.home, *words)], capture_output=True, text=True
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    def varve(self, *words, check=True):
        done = subprocess.run(
            [str(w) for w in (BIN / "varve", *words)],
            capture_output=True,
            text=True,
            timeout=300,
            env={**os.environ, "VARVE_CONFIG": str(self.home / "admin.toml")},
        )
        assert done.returncode == 0 or not check, f"{words}: exit {done.returncode}: {done.stderr}"
        return done

    def spawn(self, *words, config="admin.toml", log="children"):
        with open(self.dir / f"{log}.log", "a") as out:
            self.children.append(
                subprocess.Popen(
                    [str(w) for w in (BIN / "varve", *words)],
                    stdout=out,
                    stderr=out,
                    env={**os.environ, "VARVE_CONFIG": str(self.home / config)},
                )
            )
        return self.children[-1]

    def processes(self, role=None):
        return {
            p["name"]: p
            for p in json.loads(self.lab("status", "--json"))["processes"]
            if role in (None, p["role"])
        }

    def signal(self, number, *names):
        listed = self.processes()
        for name in names:
            assert listed[name]["pid"] and listed[name]["pid"] > 1, f"{name} is not running"
            os.kill(listed[name]["pid"], number)
        time.sleep(0.3)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)

    def start(self, *names, env=None):
        starts = [
            subprocess.Popen(
                [BIN / "varve-lab", "start", self.home, name],
                stdout=subprocess.DEVNULL,
                env={**os.environ, **(env or {})},
            )
            for name in names
        ]
        assert not any([start.wait() for start in starts]), f"{names} did not start"

    def set_clock(self, name, seconds):
        """Puts a wall clock ahead by whole seconds, for the processes that run with clock_env(NAME)."""
        (self.dir / f"{name}.clock").touch()
        overwrite(self.dir / f"{name}.clock", struct.pack("q", seconds))

    def clock_env(self, name):
        if not (self.dir / f"{name}.clock").exists():
            self.set_clock(name, 0)
        return {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(self.dir / f"{name}.clock")}

    def own_clocks(self, *names):
        """Restarts them with clocks that set_clock() moves."""
        self.kill(*names)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: self.start(name, env=self.clock_env(name)), names))

    def snapshot(self, *names):
        running = [name for name in names if self.processes()[name]["pid"]]
        self.signal(signal.SIGSTOP, *running)
        for name in names:
            sh("cp", "-a", "--sparse=always", self.processes()[name]["data_dir"], self.dir / f"old-{name}")
        self.signal(signal.SIGCONT, *running)

    def revert(self, *names):
        for name in names:
            disk = self.processes()[name]["data_dir"]
            shutil.rmtree(disk)
            os.rename(self.dir / f"old-{name}", disk)

    def primary(self, name, content):
        (self.dir / f"{name}.img").write_bytes(content)
        return self.dir / f"{name}.img"

    def protect(self, host, *volumes, wait=True, config="host.toml"):
        """VOLUMES are GROUP/VOLUME=PATH. The state is in HOST.state, and the log in HOST.log."""
        process = self.spawn(
            "protect",
            "--state",
            self.dir / f"{host}.state",
            "--listen",
            f"unix:{self.dir}/{host}.sock",
            *volumes,
            config=config,
            log=host,
        )
        assert not wait or self.listens(host, process), self.log(host)
        return process

    def listens(self, host, process, seconds=90):
        for _ in range(seconds * 20):
            with socket.socket(socket.AF_UNIX) as probe:
                if probe.connect_ex(f"{self.dir}/{host}.sock") == 0:
                    return True
            if process.poll() is not None:
                break
            time.sleep(0.05)
        return False

    def log(self, host):
        return (self.dir / f"{host}.log").read_text()

    def connect(self, host, export):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///{export}?socket={self.dir}/{host}.sock")
        return handle

    def write(self, host, export, offset, content):
        """Returns once it is acknowledged and flushed."""
        handle = self.connect(host, export)
        for at in range(0, len(content), 4 * MiB):
            handle.pwrite(content[at : at + 4 * MiB], offset + at)
        handle.flush()
        handle.shutdown()

    def restore(self, point, from_store=False):
        """Returns the exit code, and a map from each volume to its bytes."""
        with tempfile.TemporaryDirectory(dir=self.dir) as parent:
            done = self.varve(
                "restore",
                point,
                "--to",
                f"{parent}/o",
                *(["--from-store", self.kit] if from_store else []),
                check=False,
            )
            text = (done.stderr if done.returncode else done.stdout).strip().splitlines()
            say(
                f"restore {point}{' --from-store' * from_store}: exit {done.returncode}:"
                f" {text[-1 if done.returncode else 0][:230]}"
            )
            return done.returncode, {
                image.stem: image.read_bytes() for image in pathlib.Path(parent, "o").glob("*.img")
            }

    def show(self, group):
        return json.loads(self.varve("group", "show", group, "--json").stdout)


def main(scenario):
    """SCENARIO returns how many answers were wrong, and its figure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong, figure = scenario()
    except Exception:
        traceback.print_exc()
        print("could not be set up")
        sys.exit(2)
    print("the bug shows:" if wrong else "the bug does not show:", figure, flush=True)
    sys.exit(1 if wrong else 0)
