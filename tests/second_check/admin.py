"""What operators do meanwhile. Every image that they get is recorded, with the times that it must lie
between."""

import contextlib
import http.client
import json
import os
import pathlib
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback

import nbd
import numpy as np

from estate import BIN, HANG, instant, stamp
from judge import SECTOR, Op, sums

MiB = 1 << 20
# These groups keep every write for KEEP_ALL seconds, and then a point each PERIOD for KEPT.
BRIEF = ("short", "brief")
KEEP_ALL, PERIOD, KEPT = 15, 20, 100
HELD_BACK = "the last proven moment. Any later"
COUNTS_LESS = (
    "import nbd,os,sys; h=nbd.NBD();"
    " h.connect_uri('nbd+unix:///span/count?socket='+os.environ['VARVE_SOCKET']);"
    " sys.exit(int(h.pread(512,0))>=int(sys.argv[1]))"
)


def images_in(folder):
    return {path.stem: sums(path.read_bytes()) for path in pathlib.Path(folder).glob("*.img")}


def is_fixed(point):
    return point != "latest" and not point.startswith("-")


class Operator:
    def __init__(self, estate, born):
        self.e, self.born, self.marks, self.times, self.busy = estate, born, [], [], threading.Lock()
        self.placing, self.sweeping, self.token = threading.Lock(), threading.Lock(), None
        self.sizes, self.disks, self.counts, self.positions, self.doubted = {}, {}, [], [], []
        self.groups = sorted({export.group for export in estate.exports})
        self.main = [group for group in self.groups if not group.startswith("q")]

    def group(self, draw):
        return draw.choice(self.groups if draw.random() < 0.25 else self.main)

    def restore(self, group, point, store=False, since=None, until=None, why="restore", must=False, **more):
        """A moment that is refused as doubtful is asked for again, with `--unproven`."""
        options = ["--from-store", more.get("kit") or self.e.kit] * store
        options += ["--unproven"] * more.get("consent", False)
        with tempfile.TemporaryDirectory(dir=self.e.dir) as parent:
            result = self.e.varve(
                "restore", f"{group}@{point}", "--to", f"{parent}/o", "--cache", "128MiB", *options
            )
            images = images_in(f"{parent}/o")
        self.seen(group, point, store, since, until, why, must, *result, images, aside="kit" in more, **more)
        code, answer, began, _ = result
        error = answer.get("error", "")
        if "`--unproven`" in error and is_fixed(point) and not more.get("consent"):
            self.restore(group, point, store, since, until, "unproven", must, **{**more, "consent": True})
            if why != "again" and "kit" not in more:
                self.doubted.append((group, point, since, until))
        if newest := re.search(r"The newest that `--unproven` gives is (\S+Z)", str(answer.get("warnings"))):
            self.restore(group, newest[1], store, why="newest", **{**more, "consent": True})
        if why == "restore" and (named := re.search(r"The nearest points? (?:is|are) (.*?Z)\.", error)):
            for near in named[1].split(" and ") + re.findall(r"position:\d+", error.partition(named[0])[2]):
                self.restore(group, near, store, why="nearest", **{**more, "named": began})
        return code, answer, images

    def seen(self, group, point, store, since, until, why, must, code, answer, began, ended, images, **more):
        if code == 0 and point == "latest" and not store and HELD_BACK not in str(answer["warnings"]):
            since = max(since or 0, began)
        self.e.note(
            "image",
            group=group,
            point=point,
            store=store,
            since=since,
            until=until,
            why=why,
            must=must,
            code=code,
            answer=answer,
            began=began,
            ended=ended,
            images=images,
            **more,
        )
        if code == 0 and not answer["unproven"]:
            self.times.append((group, answer["time"]))
            self.positions.append((group, answer.get("position") or 0))

    def point(self, draw):
        if self.positions and draw.random() < 0.15:
            group, position = draw.choice(self.positions[-60:])
            return (
                group,
                f"position:{max(1, position + draw.choice((0, 0, -1, 1, draw.randint(-300, 300))))}",
                None,
                None,
            )
        luck = draw.random()
        if luck < 0.25 and self.marks:
            return draw.choice(self.marks[-30:])[:4]
        if luck < 0.35 and self.times:
            return *draw.choice(self.times), None, None
        if luck < 0.6:
            return self.group(draw), "latest", None, None
        if luck < 0.65:
            return self.group(draw), f"-{draw.randint(1, 12000)}ms", None, None
        return (
            self.group(draw),
            stamp(max(self.born, time.time_ns() - int(draw.choice((1, 5, 20, 200)) * draw.random() * 1e9))),
            None,
            None,
        )

    def do_restore(self, draw):
        group, point, since, until = self.point(draw)
        consent = is_fixed(point) and draw.random() < 0.1
        self.restore(group, point, draw.random() < 0.3, since, until, consent=consent)

    def do_serve(self, draw):
        (group, point, since, until), store = self.point(draw), draw.random() < 0.3
        with tempfile.TemporaryDirectory(dir=self.e.dir) as parent:
            began, text, images, writable = time.time_ns(), "", {}, draw.random() < 0.4
            server = subprocess.Popen(
                [
                    "timeout",
                    "--foreground",
                    "-s",
                    "KILL",
                    str(HANG),
                    BIN / "varve",
                    "--config",
                    self.e.home / "admin.toml",
                    "--json",
                    "serve",
                    f"{group}@{point}",
                    "--listen",
                    f"unix:{parent}/s",
                    "--cache",
                    "64MiB",
                    "--scratch",
                    parent,
                    *(["--from-store", self.e.kit] * store),
                    *["--writable"] * writable,
                ],
                stdout=subprocess.PIPE,
                stderr=open(f"{parent}/log", "w"),
                text=True,
            )
            while (line := server.stdout.readline()) and not (text := text + line).endswith("\n}\n"):
                pass
            answer = json.loads(text) if text else {"error": "nothing", "exit_code": server.wait()}
            code = answer.get("exit_code", 0)
            time.sleep(
                draw.choice((0, 0, 3, 12)) * (not code)
            )  # the moment is shipped, freed or thinned meanwhile
            try:
                for export in answer.get("exports", []):
                    handle = nbd.NBD()
                    handle.connect_uri(f"nbd+unix:///{export}?socket={parent}/s")
                    size = handle.get_size()
                    cuts = sorted(
                        {0, size, *(draw.randrange(size) for _ in range(12)), *range(0, size, 4 * MiB)}
                    )
                    data = bytearray(size)
                    for low, high in draw.sample(list(zip(cuts, cuts[1:])), len(cuts) - 1):
                        data[low:high] = handle.pread(high - low, low)
                    images[export.split("/")[1]] = sums(data)
                    if writable:
                        for at, new in self.scribbles(draw, handle):
                            data[at : at + len(new)] = new
                        self.e.note(
                            "same",
                            what=f"serve --writable {export}@{point}",
                            same=data
                            == b"".join(
                                handle.pread(min(4 * MiB, size - at), at) for at in range(0, size, 4 * MiB)
                            ),
                        )
                    handle.shutdown()
            except nbd.Error as error:
                code, answer, images = (
                    "io",
                    {**answer, "error": f"{error.string}: {open(f'{parent}/log').read()[-400:]}"},
                    {},
                )
            ended = time.time_ns()
            server.terminate()
            if server.wait() and not answer.get("exit_code"):
                self.e.note("exit", name=f"serve {group}@{point}", code=server.returncode)
        self.seen(group, point, store, since, until, "serve", False, code, answer, began, ended, images)

    @staticmethod
    def scribbles(draw, handle):
        for _ in range(10):
            size = draw.randint(1, min(handle.get_size() - 1, draw.choice((700, 9000, 400_000))))
            at, kind = draw.randrange(handle.get_size() - size), draw.choice(
                ("write", "write", "zero", "trim")
            )
            data = draw.randbytes(size) if kind == "write" else bytes(size)
            handle.pwrite(data, at) if kind == "write" else getattr(handle, kind)(size, at)
            yield at, data

    def command(self, *words, log=subprocess.DEVNULL):
        return subprocess.Popen(
            [BIN / "varve", "--config", self.e.home / "admin.toml", "--json", *map(str, words)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=log,
        )

    def do_resume(self, draw):
        """A restore is killed, and run again."""
        if self.times:
            (group, point), store = draw.choice(self.times[-40:]), draw.random() < 0.3
            with tempfile.TemporaryDirectory(dir=self.e.dir) as parent:
                words = [
                    "restore",
                    f"{group}@{point}",
                    "--to",
                    f"{parent}/o",
                    "--cache",
                    "64MiB",
                    *(["--from-store", self.e.kit] * store),
                ]
                began = time.time_ns()
                for _ in range(2):
                    first = self.command(*words)
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        first.wait(draw.uniform(0.2, 2.5))
                    first.send_signal(draw.choice((9, 9, 15, 2)))
                    first.wait()
                    if images_in(f"{parent}/o"):
                        return
                code, answer, _, ended = self.e.varve(*words)
                self.seen(
                    group,
                    point,
                    store,
                    None,
                    None,
                    "resumed",
                    False,
                    code,
                    answer,
                    began,
                    ended,
                    images_in(f"{parent}/o"),
                )

    def do_onto(self, draw):
        """The target holds rubbish, or another moment with a few changed bytes. The restore may be killed
        first."""
        (group, point, since, until), store = self.point(draw), draw.random() < 0.3
        export = draw.choice([x for x in self.e.exports if x.group == group and not x.spare])
        old = bytearray(self.disks.get(export.name, b"") if draw.random() < 0.8 else b"") or bytearray(
            b"\xee" * draw.randrange(1, 2 * export.room)
        )
        for _ in range(draw.choice((0, 1, 30))):
            old[
                draw.choice((len(old) - 1, draw.randrange(len(old)), draw.randrange(len(old))))
            ] ^= 1 << draw.randrange(8)
        with tempfile.NamedTemporaryFile(dir=self.e.dir, delete=False) as target:
            target.write(old)
        words = [
            "restore",
            f"{group}@{point}",
            "--onto",
            f"{(volume := export.name.split('/')[1])}={target.name}",
            "--yes",
            "--cache",
            "128MiB",
            *["--full"] * (draw.random() < 0.2),
            *(["--from-store", self.e.kit] * store),
        ]
        if draw.random() < 0.3:
            first = self.command(*words)
            with contextlib.suppress(subprocess.TimeoutExpired):
                first.wait(draw.uniform(0.3, 2.5))
            first.kill()
            first.wait()
        code, answer, began, ended = self.e.varve(*words)
        self.disks[export.name] = data = pathlib.Path(target.name).read_bytes()
        self.seen(
            group,
            point,
            store,
            since,
            until,
            "onto",
            False,
            code,
            answer,
            began,
            ended,
            {} if code else {volume: sums(data)},
            partial=True,
        )
        os.unlink(target.name)

    def do_many(self, draw):
        point, store = (
            draw.choice(("latest", stamp(max(self.born, time.time_ns() - int(draw.random() * 30e9))))),
            draw.random() < 0.3,
        )
        with tempfile.TemporaryDirectory(dir=self.e.dir) as parent:
            groups = draw.sample(self.groups, 3) if draw.random() < 0.7 else ["--all"]
            _, answer, began, ended = self.e.varve(
                "restore",
                *groups,
                "--at",
                point,
                "--to",
                f"{parent}/o",
                "--cache",
                "128MiB",
                *(["--from-store", self.e.kit] * store),
            )
            for entry in answer.get("groups", []):
                self.seen(
                    entry["group"],
                    point,
                    store,
                    None,
                    None,
                    "many",
                    False,
                    entry.get("exit_code", 0),
                    entry,
                    began,
                    ended,
                    images_in(f"{parent}/o/{entry['group']}"),
                )
            if "groups" in answer and groups == ["--all"]:
                self.e.note(
                    "same",
                    what=f"the groups of restore --all: {answer}",
                    same={entry["group"] for entry in answer["groups"]} >= set(self.groups)
                    or time.time_ns() < self.born + 40e9,
                )

    def get(self, draw, path, **headers):
        tls = ssl.create_default_context(
            cadata=tomllib.loads((self.e.home / "admin.toml").read_text())["tls"]["ca"]
        )
        tls.check_hostname = False
        link = http.client.HTTPSConnection(
            "127.0.0.1", self.e.parts[draw.choice(self.e.nodes)]["ports"][1], context=tls, timeout=60
        )
        link.request("GET", f"/api/v1/{path}", headers={"Authorization": f"Bearer {self.token}", **headers})
        reply = link.getresponse()
        return reply.status, reply.read()

    def do_api(self, draw):
        """Each volume comes in ranges, from any of the nodes."""
        self.token, (group, point, since, until) = self.token or self.e.varve("token")[1].get(
            "token"
        ), self.point(draw)
        began, images = time.time_ns(), {}
        with contextlib.suppress(OSError, http.client.HTTPException):
            status, body = self.get(draw, f"groups/{group}/point?at={point}")
            answer = json.loads(body)
            for volume in answer.get("volumes", []):
                cuts, data = [
                    0,
                    *sorted({draw.randrange(1, volume["size"]) for _ in range(2)}),
                    volume["size"],
                ], b""
                for low, high in zip(cuts, cuts[1:]):
                    status, body = self.get(
                        draw,
                        (
                            f"groups/{group}/images/{volume['name']}"
                            f"?at={point if point[0] in 'bp' else answer['time']}"
                        ),
                        Range=f"bytes={low}-{high - 1}",
                    )
                    if status != 206:
                        return self.seen(
                            group,
                            point,
                            False,
                            since,
                            until,
                            "api",
                            False,
                            json.loads(body).get("exit_code", 1),
                            json.loads(body),
                            began,
                            time.time_ns(),
                            {},
                        )
                    data += body
                images[volume["name"]] = sums(data)
            self.token = self.token if status != 401 else None
            self.seen(
                group,
                point,
                False,
                since,
                until,
                "api",
                False,
                answer.get("exit_code", 0),
                answer,
                began,
                time.time_ns(),
                images,
            )

    def do_bisect(self, draw):
        number = next(x for x in self.e.exports if x.style == "counter").counter.value
        self.counts.append((time.time_ns(), number))
        (early, low), (late, high) = sorted((draw.choice(self.counts[-6:]), self.counts[-1]))
        if low and high > low + 4:
            number = draw.randint(low + 3, high - 1)
            code, answer, began, _ = self.e.varve(
                "bisect",
                "span",
                "--good",
                stamp(early),
                "--bad",
                stamp(late),
                "--",
                sys.executable,
                "-c",
                COUNTS_LESS,
                number,
            )
            code or self.e.note("bisect", number=number, answer=answer, began=began)

    def do_tier(self, draw):
        """The first moment of a period that the policy still keeps."""
        start = (time.time_ns() // (PERIOD * 10**9) - draw.randrange(KEPT // PERIOD - 1)) * PERIOD * 10**9
        start > self.born and self.restore(draw.choice(BRIEF), stamp(start), draw.random() < 0.3, why="tier")

    def do_bookmark(self, draw):
        group, name, pin = draw.choice(self.main + list(BRIEF)), f"b{time.time_ns()}", draw.random() < 0.5
        freeze, past = group in ("span", "gappy") and draw.random() < 0.6, time.time_ns() - int(
            draw.random() * (KEEP_ALL + 8) * 1e9
        )
        at = not freeze and past > self.born and draw.random() < 0.3  # at times just as that moment expires
        code, answer, began, ended = self.e.varve(
            "bookmark",
            "create",
            group,
            name,
            *["--pin"] * pin,
            *["--freeze"] * freeze,
            *["--at", stamp(past)] * at,
        )
        if code == 0:
            self.e.note(
                "marked", group=group, name=name, freeze=freeze, time=instant(answer["time"]), began=began
            )
            self.marks.append((group, name, *((past, past) if at else (began, ended)), pin, ended))

    def do_pin(self, draw):
        """A bookmark is pinned about when it expires. If that succeeds, it is kept."""
        if marks := [
            n
            for n, m in enumerate(self.marks)
            if m[0] in BRIEF and not m[4] and m[3] > time.time_ns() - 3 * KEEP_ALL * 10**9
        ]:
            mark = self.marks[index := draw.choice(marks)]
            code, _, _, ended = self.e.varve("bookmark", "pin", *mark[:2])
            if code == 0:
                self.marks[index] = (*mark[:4], True, ended)

    def do_lag(self, draw):
        """The store alone must have every write that is older than the lag, and reach `shipped_until`."""
        code, answer, began, _ = self.e.varve("group", "show", group := self.group(draw))
        if code == 0 and answer["lag_seconds"] is not None:
            self.restore(
                group,
                "latest",
                True,
                since=began - int(answer["lag_seconds"] * 1e9),
                why=(
                    f"lag {answer['lag_seconds']:.2f} shipped_until"
                    f" {answer['shipped_until']} {answer['state']}"
                ),
            )

    def do_shipped(self, draw):
        code, answer, began, _ = self.e.varve(
            "wait", group := self.group(draw), "--shipped", "--timeout", "15s"
        )
        if code == 0:
            for mark in [m for m in self.marks if m[0] == group and m[5] < began and m[4]][-1:]:
                code, told, _ = self.restore(*mark[:2], True, *mark[2:4], why="marked")
                if code in (1, 5):
                    self.e.note(
                        "stuck", name=f"{mark[:2]} is not in the store after wait --shipped", status=told
                    )
            self.restore(group, "latest", True, since=began, why=f"shipped {answer['time']}")
            self.restore(group, answer["time"], True, why="in-store", named=began)

    def do_listed(self, draw):
        store = draw.random() < 0.3
        code, answer, began, _ = self.e.varve(
            "group",
            "show",
            group := draw.choice([g for g in self.main if g not in BRIEF]),
            *(["--from-store", self.e.kit] * store),
        )
        if code == 0 and answer["restorable"]:
            span = draw.choice(answer["restorable"][-4:])
            low, high = instant(span["from"]), instant(
                span["to"] or answer.get("time") or answer["shipped_until"]
            )
            self.restore(
                group,
                stamp(draw.choice((low, high, draw.randint(low, max(low, high))))),
                store,
                why="listed",
                named=began,
            )

    def do_protected(self, draw):
        code, answer, began, _ = self.e.varve(
            "wait", group := self.group(draw), "--protected", "--timeout", "10s"
        )
        code or self.restore(group, answer["time"], why="protected", named=began)

    def do_clean(self, draw):
        """The random data raises alarms of encryption, and each pins a moment."""
        volumes = self.e.varve("group", "show", group := draw.choice(self.main + list(BRIEF)))[1].get(
            "volumes", []
        )
        if times := [volume["last_clean"] for volume in volumes if volume["last_clean"]]:
            self.restore(group, draw.choice(times), why="clean")

    def upkeep(self, *words):
        """One at a time, since they queue for minutes, and would hold up every operator."""
        if self.sweeping.acquire(blocking=False):
            self.e.varve(*words)
            self.sweeping.release()

    def do_gc(self, draw):
        self.upkeep("gc")

    def do_verify(self, draw):
        self.e.varve("verify", self.group(draw))

    def do_check(self, draw):
        self.upkeep("check", self.group(draw), *["--read-data"] * (draw.random() < 0.3))

    def do_move(self, draw):
        group = self.group(draw)
        with self.placing:
            if copies := self.e.varve("group", "show", group)[1].get("policy", {}).get("copies"):
                self.e.varve("group", "move", group, *draw.sample(self.e.nodes, copies))

    def do_policy(self, draw):
        with self.placing:
            self.e.varve(
                "group",
                "set",
                *draw.choice(
                    (
                        ("gappy", "--on-overload", draw.choice(("gap", "gap", "gap", "slow"))),
                        ("gappy", "--max-stall", draw.choice(("200ms", "1s", "3s"))),
                        ("back", "--copies", draw.choice((2, 3))),
                    )
                ),
            )

    def do_diff(self, draw):
        group = self.group(draw)
        times = [t for g, t in self.times[-60:] if g == group]
        if len(times) > 1:
            one, other = draw.sample(times, 2)
            code, answer, _, _ = self.e.varve("diff", f"{group}@{one}", f"{group}@{other}")
            code or self.e.note("diff", group=group, one=one, other=other, answer=answer)

    def idle(self, exports):
        for export in exports:
            export.hold.value = 1
        deadline = time.monotonic() + 60
        while any(export.open.value for export in exports) and time.monotonic() < deadline:
            time.sleep(0.05)
        return not any(export.open.value for export in exports)

    def do_resize(self, draw):
        export = draw.choice([x for x in self.e.exports if x.room > x.size and x.style == "mixed"])
        if self.busy.acquire(blocking=False):
            now, size = (
                self.sizes.get(export.name, export.size),
                draw.randrange(export.size // 2, export.room) // 4096 * 4096,
            )
            if now and size >= now or self.idle([export]):
                began = time.time_ns()
                code, _, _, ended = self.e.varve("volume", "resize", export.name, size, "--yes")
                while code and self.e.varve("volume", "resize", export.name, size, "--yes")[0]:
                    time.sleep(1)
                ended, self.sizes[export.name] = time.time_ns(), size
                self.e.note("resize", name=export.name, size=size, began=began, code=0)
                if not now or size < now:
                    self.e.note(
                        "op",
                        name=export.name,
                        op=Op("zero", size // SECTOR, (export.room - size) // SECTOR, None, began, ended),
                    )
            export.hold.value = 0
            self.busy.release()

    def do_rollback(self, draw):
        group = draw.choice(("back", "back", "short", "gappy", "brief", "solo"))
        exports = [x for x in self.e.exports if x.group == group]
        marks = [m[1:4] for m in self.marks if m[0] == group] + [
            (t, None, None) for g, t in self.times[-30:] if g == group and instant(t) > self.born
        ]
        if marks and self.busy.acquire(blocking=False):
            name, since, until = draw.choice(marks)
            code, _, images = self.restore(group, name, False, since, until)
            if code == 0 and self.idle(exports):
                code, answer, began, ended = self.e.varve("rollback", f"{group}@{name}")
                if code:  # it may go on without its command
                    self.e.varve("wait", group, "--protected", "--timeout", "100s")
                    ended = time.time_ns()
                for export in exports:
                    image = images[export.name.split("/")[1]]
                    if export.room > export.size:
                        self.sizes[export.name] = None if code else len(image) * SECTOR
                        self.e.note(
                            "resize", name=export.name, size=len(image) * SECTOR, began=began, code=code
                        )
                    self.e.note(
                        "op",
                        name=export.name,
                        op=Op(
                            "rollback",
                            0,
                            export.room // SECTOR,
                            np.pad(image, (0, export.room // SECTOR - len(image))),
                            began,
                            ended,
                            code == 0,
                            together=began,
                        ),
                    )
                if code == 0 and (undo := re.search(r"before-rollback-[0-9T.]+Z", json.dumps(answer))):
                    self.marks.append((group, undo[0], began, ended, True, ended))
            for export in exports:
                export.hold.value = 0
            self.busy.release()

    def run(self, draw, stop, weights):
        while not stop.wait(draw.random() * 0.6):
            try:
                getattr(self, "do_" + draw.choices(list(weights), list(weights.values()))[0])(draw)
            except Exception:
                self.e.note("checker error", error=traceback.format_exc())

    def watch_status(self, stop):
        while not stop.wait(1.5):
            code, answer, began, ended = self.e.varve("status")
            code or self.e.note("status", answer=answer, began=began, ended=ended)
