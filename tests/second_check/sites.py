"""The second site: a standby, rehearsals of a plan, and a mirror. Whatever names a moment goes to the one
judge of images."""

import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import traceback

from admin import images_in
from estate import BIN, HANG, instant, stamp

SECOND_PORT, SECOND_KEYS = 7390, ("second", "second-secret")  # The run has a network of its own.
COPIES = """import nbd, os, sys
names, lister = [], nbd.NBD()
lister.set_opt_mode(True)
lister.connect_unix(os.environ["VARVE_SOCKET"])
lister.opt_list(lambda name, _: names.append(name) or 0)
lister.opt_abort()
for name in (name for name in names if name.startswith(os.environ["VARVE_GROUP"] + "/")):
    (handle := nbd.NBD()).connect_uri(f"nbd+unix:///{name}?socket={os.environ['VARVE_SOCKET']}")
    os.makedirs(os.path.dirname(path := f"{sys.argv[1]}/{name}.img"), exist_ok=True)
    with open(path, "wb") as file:
        for at in range(0, size := handle.get_size(), 1 << 22):
            file.write(handle.pread(min(1 << 22, size - at), at))
    handle.pwrite(b"a rehearsal", 0)
"""


class SecondSite:
    def __init__(self, estate, operator, quick):
        self.e, self.operator, self.mirror_kit = estate, operator, estate.dir / "mirror-kit.toml"
        self.fetching = ["--from-store", estate.kit, "--cache", "128MiB", "--disk-cache", "64MiB"]
        self.mirroring = [
            "mirror",
            "--from-store",
            estate.kit,
            "--to",
            f"http://127.0.0.1:{SECOND_PORT}/varve",
            "--kit",
            self.mirror_kit,
            "--delete-after",
            "30s",
        ]
        os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"] = SECOND_KEYS
        estate.spawn(
            "second-store",
            BIN / "varve-lab",
            "s3",
            estate.home / "data/second",
            "--port",
            SECOND_PORT,
            "--store-latency",
            "1ms-3ms" if quick else "1ms-30ms",
            "--store-list-delay",
            "3s",
            *(["--store-errors", 0] if quick else ["--store-quirks", 0.02]),
            env={
                **os.environ,
                "VARVE_STORE_ACCESS_KEY": SECOND_KEYS[0],
                "VARVE_STORE_SECRET_KEY": SECOND_KEYS[1],
            },
        )

    def run(self, turn, draw, stop):
        while not stop.wait(1):
            try:
                turn(draw, stop)
            except Exception:
                self.e.note("checker error", error=traceback.format_exc())

    def end(self, name, process, number):
        if process.poll() is not None:
            return self.e.note("exit", name=name, code=process.returncode)
        if number == signal.SIGKILL and name in self.e.mounted:  # a power cut
            self.e.pids[name] = process.pid
            self.e.stop(name)
        process.send_signal(number)
        try:
            process.wait(HANG)
        except subprocess.TimeoutExpired:
            self.e.note("no stop", name=name)
            process.kill(), process.wait()
        self.e.note("same", what=f"{name} {'killed' if number == signal.SIGKILL else 'stopped'}", same=True)

    def standby(self, why, folder, *words, point="latest", since=None, until=None, must=False):
        """Each moment that the command names is judged by the disks. With MUST, every group that has an
        image has a moment."""
        code, answer, began, ended = self.e.varve("standby", *words, "--to", self.e.dir / folder)
        for entry in answer.get("groups", []):
            images = images_in(self.e.dir / folder / entry["group"])
            if entry.get("time") and not entry.get("error"):
                self.operator.seen(
                    entry["group"],
                    point,
                    True,
                    since,
                    until,
                    why,
                    False,
                    0,
                    entry,
                    began,
                    ended,
                    images,
                    aside=True,
                )
            elif must and images:
                self.e.note("same", what=f"standby {why} holds no moment: {entry}", same=False)
        return code

    def standby_turn(self, draw, stop):
        process = self.e.spawn(
            "standby",
            BIN / "varve",
            "standby",
            "--all",
            "--to",
            self.e.dir / "standby",
            "--every",
            "500ms",
            "--verify-within",
            draw.choice(("7d", "20s")),
            *self.fetching,
        )
        stop.wait(draw.uniform(3, 15))
        if draw.random() < 0.4:
            self.rehearse(draw)
        self.end("standby", process, number := draw.choice((signal.SIGTERM, signal.SIGKILL)))
        if number == signal.SIGTERM or draw.random() < 0.5:
            self.standby("standby", "standby", "--all", "--status", must=number == signal.SIGTERM)
        else:
            self.standby("released", "standby", "--all", "--release", must=True)
            while self.standby(
                "taken-back", "standby", "--all", "--take-back", "--once", *self.fetching
            ) and not stop.wait(2):
                pass

    def travel_turn(self, draw, stop):
        """A second standby goes back and forth."""
        group, point, since, until = self.operator.point(draw)
        if not point.startswith("-"):
            self.standby(
                "standby-at",
                "travels",
                group,
                "--once",
                "--at",
                point,
                "--verify-within",
                draw.choice(("0s", "7d", "7d")),
                *self.fetching,
                point=point,
                since=since,
                until=until,
            )

    def rehearse(self, draw):
        groups = draw.sample(self.operator.main, 3)
        with tempfile.TemporaryDirectory(dir=self.e.dir) as parent:
            (parent := pathlib.Path(parent)).joinpath("copies.py").write_text(COPIES)
            (parent / "plan.toml").write_text(
                f'kit = "{self.e.kit}"\nstandby = "{self.e.dir}/standby"\n'
                + "".join(
                    f'[[group]]\nname = "{g}"\nstart = "echo start {g} >> {parent}/order;'
                    f' {sys.executable} {parent}/copies.py {parent}/o"\nstop = "echo stop {g} >>'
                    f' {parent}/order"\n'
                    for g in groups
                )
            )
            code, answer, began, ended = self.e.varve(
                "recover",
                parent / "plan.toml",
                "--test",
                "--report",
                parent / "report",
                "--cache",
                "128MiB",
                "--scratch",
                parent,
            )
            for entry in (entry for entry in answer.get("groups", []) if entry["result"] == "up"):
                self.operator.seen(
                    entry["group"],
                    "latest",
                    True,
                    None,
                    None,
                    "rehearsal",
                    False,
                    0,
                    entry,
                    began,
                    ended,
                    images_in(parent / "o" / entry["group"]),
                    aside=True,
                )
            report = parent / "report/report.json"
            self.e.note(
                "same",
                what=f"recover's report: {code} {answer}",
                same=report.exists() and json.loads(report.read_text())["passed"] == (code == 0),
            )
            code or self.e.note(
                "same",
                what=f"recover's order: {groups}",
                same=(parent / "order").read_text().splitlines()
                == [f"start {g}" for g in groups] + [f"stop {g}" for g in groups[::-1]],
            )

    def mirror_turn(self, draw, stop):
        process = self.e.spawn("mirror", BIN / "varve", *self.mirroring, "--every", "1s")
        stop.wait(draw.uniform(9, 30))
        self.end("mirror", process, draw.choice((signal.SIGTERM, signal.SIGKILL, signal.SIGKILL)))
        for group in draw.sample(self.operator.main, 4) if self.mirror_kit.exists() else ():
            code, answer, _, _ = self.e.varve("group", "show", group, "--from-store", self.mirror_kit)
            if code == 0 and answer["restorable"]:
                span = draw.choice(answer["restorable"])
                low, high = instant(span["from"]), instant(span["to"] or answer["shipped_until"])
                self.operator.restore(
                    group,
                    stamp(draw.choice((low, high, draw.randint(low, max(low, high))))),
                    True,
                    why="mirrored",
                    must=True,
                    kit=self.mirror_kit,
                )

    def standby_catches_up(self, healed):
        self.standby(
            "last-standby",
            "standby",
            "--all",
            "--take-back",
            "--once",
            *self.fetching,
            since=healed,
            must=True,
        )

    def mirror_catches_up(self, healed, checks):
        if self.e.varve(*self.mirroring, "--once")[0]:
            return  # which is reported
        checks and self.e.varve("check", "--read-data", "--from-store", self.mirror_kit, timeout=400)
        for group in self.operator.main:
            self.operator.restore(
                group, "latest", True, since=healed, why="last-mirrored", must=True, kit=self.mirror_kit
            )
