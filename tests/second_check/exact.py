"""One thing at a time, against a model that is exact to the byte: sparse volumes of up to 5 TiB and of any
size, requests of any alignment, resizes, rollbacks, retirements, gaps, crashes and thinning. Every pinned
moment is restored, served and compared again and again. Exits with 1 if one differs.

    scripts/second-check exact SEED [SECONDS]

PLANT=1 leaves some writes out of the model, to show that it is noticed
"""

import collections
import errno
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import nbd

from clients import MiB, Payloads, corpus
from estate import BIN, say

seed, seconds = int(sys.argv[1]), float((sys.argv[2:] or [240])[0])
draw, folder, counts, broken = (
    random.Random(seed),
    pathlib.Path(tempfile.mkdtemp(prefix=f"e{seed}-")),
    collections.Counter(),
    [],
)
home, payloads, PAGE, splitter, trail = folder / "lab", Payloads(draw, corpus(seed)), 1 << 16, None, []
PLACES = (
    [0, 1 << 20, 1 << 28, 1 << 32, (1 << 33) + 12345, 1 << 41, 5 << 40]
    if seed % 2
    else [0, 1 << 20, 3 << 20, 8 << 20]
)


def lab(verb, *words):
    return subprocess.run(
        [BIN / "varve-lab", verb, home, *map(str, words)], capture_output=True, text=True, check=True
    ).stdout


class Model:
    def __init__(self, size, pages=()):
        self.size, self.pages = size, dict(pages)

    def read(self, at, size):
        return b"".join(self.pages.get(n, bytes(PAGE)) for n in range(at // PAGE, -(-(at + size) // PAGE)))[
            at % PAGE :
        ][:size]

    def write(self, at, data):
        low, high = at // PAGE * PAGE, -(-(at + len(data)) // PAGE) * PAGE
        whole = self.read(low, at - low) + data + self.read(at + len(data), high - at - len(data))
        self.pages.update({(low + n) // PAGE: whole[n : n + PAGE] for n in range(0, high - low, PAGE)})

    def zero(self, at, size):
        for n in [n for n in self.pages if at < (n + 1) * PAGE and n * PAGE < at + size]:
            low = max(at, n * PAGE)
            self.write(low, bytes(min(at + size, (n + 1) * PAGE) - low))

    def differs(self, size, read, also=()):
        if size != self.size:
            return f"its size is {size}, not {self.size}"
        for at in sorted(n * PAGE for n in {*self.pages, *also} if n * PAGE < size):
            if (seen := read(at, min(PAGE, size - at))) != (due := self.read(at, len(seen))):
                return f"byte {at + next(n for n in range(len(seen)) if seen[n] != due[n])} differs"

    def differs_from_file(self, path):
        with open(path, "rb") as file:
            data, at = set(), 0
            try:
                while True:
                    at = os.lseek(
                        file.fileno(), low := os.lseek(file.fileno(), at, os.SEEK_DATA), os.SEEK_HOLE
                    )
                    data.update(range(low // PAGE, -(-at // PAGE)))
            except OSError as error:
                assert error.errno == errno.ENXIO
            return self.differs(
                os.path.getsize(path), lambda at, size: os.pread(file.fileno(), size, at), data
            )


def varve(*words):
    done = subprocess.run(
        [BIN / "varve", "--config", home / "admin.toml", "--json", *map(str, words)],
        capture_output=True,
        text=True,
        timeout=280,
        stdin=subprocess.DEVNULL,
    )
    if done.returncode:
        check(" ".join(map(str, words)), f"exit {done.returncode}: {done.stderr[-400:]} {done.stdout[:400]}")
    return None if done.returncode else json.loads(done.stdout)


def check(what, why):
    if why:
        broken.append(what)
        say("BROKEN:", what, why, "after", trail[-8:])


def connect(volume, sock="sock"):
    for _ in range(2400):
        try:
            (handle := nbd.NBD()).connect_uri(f"nbd+unix:///g/{volume}?socket={folder}/{sock}")
            return handle
        except nbd.Error:
            time.sleep(0.05)
    raise SystemExit(
        f"g/{volume} is not served after {trail[-8:]}: {(folder / 'host.log').read_text()[-1500:]}"
    )


def protect(*more):
    return subprocess.Popen(
        [
            BIN / "varve",
            "--config",
            home / "host.toml",
            "protect",
            "--state",
            folder / "state",
            "--listen",
            f"unix:{folder}/sock",
            *more,
            *(f"g/{volume}={folder / volume}" for volume in live),
        ],
        stdout=subprocess.DEVNULL,
        stderr=open(folder / "host.log", "a"),
    )


def near(size):
    return max(
        0,
        min(
            size,
            draw.choice(PLACES + [size] * 2)
            + draw.choice((-1, 1))
            * draw.choice((0, 1, draw.randrange(600), draw.randrange(9) * 4096, draw.randrange(MiB))),
        ),
    )


def do_write():
    for volume in draw.sample(list(live), draw.randint(1, len(live))):
        model, handle = live[volume], connect(volume)
        for _ in range(draw.choice((1, 5, 40)) if model.size else 0):
            at, luck = min(near(model.size), model.size - 1), draw.random()
            size = min(
                model.size - at,
                draw.choice(
                    (
                        1,
                        draw.randint(1, 600),
                        4096,
                        8192,
                        8192,
                        draw.randint(1, 70_000),
                        draw.randint(1, 600_000),
                    )
                ),
            )
            if luck < 0.15:
                size = draw.choice((size, size, size, min(model.size - at, draw.randrange(1, 2**32))))
                draw.choice((handle.trim, handle.zero))(size, at), model.zero(at, size)
            elif luck < 0.3:
                check(
                    f"read of {volume}", handle.pread(size, at) != model.read(at, size) and f"{size} at {at}"
                )
            else:
                other = draw.choice(list(live.values()))
                data = (
                    payloads.file()[: model.size - at]
                    if luck < 0.36
                    else other.read(near(other.size), size)
                    if luck < 0.5
                    else payloads.block(at, size)[0]
                )
                handle.pwrite(data, at)
                os.environ.get("PLANT") and counts["requests"] % 5 == 4 or model.write(at, data)
            counts["requests"] += 1
        handle.shutdown()


def do_resize():
    model, size = live[volume := draw.choice(list(live))], max(1, near(6 << 40))
    size = size if seed % 2 or size < 1 << 30 else MiB + 1
    time.sleep(0.2)  # for the last client's hang-up
    if varve("volume", "resize", f"g/{volume}", size, "--yes"):
        model.zero(size, 1 << 50)
        model.size = size
        trail.append(f"{volume}={size}")


def do_mark():
    if varve("wait", "g", "--protected", "--timeout", "200s") and varve(
        "bookmark", "create", "g", name := f"m{len(trail)}", "--pin"
    ):
        marks[name] = {volume: Model(model.size, model.pages) for volume, model in live.items()}
    if len(marks) > 12:
        varve("bookmark", "unpin", "g", gone := draw.choice(list(marks)))
        del marks[gone]


def source():
    return (
        ["--from-store", home / "recovery-kit.toml"]
        if draw.random() < 0.4 and varve("wait", "g", "--shipped", "--timeout", "200s")
        else []
    )


def do_restore(name=None):
    name = name or draw.choice([*marks, "latest"])
    if varve("wait", "g", "--protected", "--timeout", "200s") and varve(
        "restore", f"g@{name}", "--to", folder / "out", *source()
    ):
        check(
            f"restore {name}",
            {path.stem for path in (folder / "out").glob("*.img")} != set(marks.get(name, live))
            and "other volumes",
        )
        for volume, model in marks.get(name, live).items():
            check(f"restore {name} {volume}", model.differs_from_file(folder / "out" / f"{volume}.img"))
    shutil.rmtree(folder / "out", ignore_errors=True)


def do_serve():
    name, more = draw.choice(list(marks)), source()
    server = subprocess.Popen(
        [
            BIN / "varve",
            "--config",
            home / "admin.toml",
            "serve",
            f"g@{name}",
            "--listen",
            f"unix:{folder}/past",
            *more,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        for volume, model in marks[name].items():
            (handle := nbd.NBD()).add_meta_context("base:allocation")
            connect(volume, "past").shutdown()
            handle.connect_uri(f"nbd+unix:///g/{volume}?socket={folder}/past")
            check(
                f"serve {name} {volume}",
                model.differs(
                    handle.get_size(), lambda at, size: handle.pread(size, at), live.get(volume, model).pages
                ),
            )
            for at in (
                n * PAGE
                for n in draw.sample(list(model.pages), min(20, len(model.pages)))
                if n * PAGE < model.size
            ):  # what it calls zeros must be so

                def look(_, at, entries, __):
                    for size, flags in zip(entries[::2], entries[1::2]):
                        check(
                            f"block status of {name} {volume}",
                            flags & 2 and any(model.read(at, min(size, PAGE))) and f"at {at}",
                        )
                        at += size

                handle.block_status(min(PAGE, model.size - at), at, look)
    finally:
        server.terminate()
        server.wait()


def do_diff():
    one, other = draw.choice(list(marks)), draw.choice(list(marks))
    if answer := varve("diff", f"g@{one}", f"g@{other}", *source()):
        listed = {entry["name"]: entry["ranges"] for entry in answer["volumes"]}
        for volume in {*marks[one], *marks[other]}:
            a, b = (marks[name].get(volume, Model(0)) for name in (one, other))
            due = {
                n * PAGE + at
                for n in {*a.pages, *b.pages}
                if (x := a.read(n * PAGE, PAGE)) != (y := b.read(n * PAGE, PAGE))
                for at in range(0, PAGE, 512)
                if x[at : at + 512] != y[at : at + 512]
            }
            if sum(span["length"] for span in listed.get(volume, [])) > 1 << 30:
                check(f"diff {one} {other} {volume}", f"lists {listed[volume][-1]}")
                continue
            seen = {
                at
                for span in listed.get(volume, [])
                for at in range(span["offset"] // 512 * 512, span["offset"] + span["length"], 512)
            }
            check(
                f"diff {one} {other} {volume}",
                seen != due
                and f"lacks {sorted(due - seen)[:4]}, adds {sorted(seen - due)[:4]}; "
                f"sizes {a.size}, {b.size}",
            )


def do_rollback():
    do_mark()
    time.sleep(0.2)
    if varve(
        "rollback", f"g@{(name := draw.choice(list(marks)))}", *["--yes"] * bool(set(marks[name]) - set(live))
    ):
        live.update(
            {
                volume: Model(model.size, model.pages)
                for volume, model in marks[name].items()
                if volume in live
            }
        )
        trail.append(name)
        do_primaries()


def do_primaries():
    for volume, model in live.items():
        check(f"the primary of {volume}", model.differs_from_file(folder / volume))


def do_restart(number=None):
    global splitter
    splitter.send_signal(number or draw.choice((signal.SIGKILL, signal.SIGTERM)))
    splitter.wait()
    splitter = protect()
    for volume in live:
        connect(volume).shutdown()


def do_add():
    if len(live) < 4:
        volume = f"v{counts['add']}"
        model = live[volume] = Model(max(1, near(6 << 40 if seed % 2 else 9 << 20)))
        with open(folder / volume, "wb") as file:
            file.truncate(model.size)
            for at in (near(model.size) for _ in range(draw.randrange(6))):
                model.write(at, data := payloads.plain(min(model.size - at, draw.randrange(300_000))))
                os.pwrite(file.fileno(), data, at)
        splitter and do_restart(signal.SIGTERM)


def do_retire():
    if (
        len(live) > 1
        and all(len(set(mark) & set(live)) > 1 for mark in marks.values())
        and varve("volume", "retire", f"g/{(volume := draw.choice(list(live)))}", "--yes")
    ):
        del live[volume]
        do_restart(signal.SIGTERM)


def nodes(number, count):
    victims = draw.sample(
        [p for p in json.loads(lab("status", "--json"))["processes"] if p["role"] == "node"], count
    )
    for victim in victims:
        os.kill(victim["pid"], number)
    return victims


def do_alone():
    """The splitter goes on without the nodes, and may crash meanwhile."""
    varve("wait", "g", "--protected", "--timeout", "200s")
    victims = nodes(signal.SIGSTOP, 3)
    do_write(), do_write()
    for victim in victims:
        os.kill(victim["pid"], signal.SIGCONT)
    draw.random() < 0.4 and do_restart(signal.SIGKILL)
    time.sleep(2)
    varve("wait", "g", "--protected", "--timeout", "200s")


def do_kill():
    (victim,) = nodes(signal.SIGKILL, 1)
    do_write()
    time.sleep(0.5)
    lab("start", victim["name"])


def do_gc():
    varve("wait", "g", "--protected", "--shipped", "--timeout", "200s") and varve("gc")


def do_verify():
    varve("wait", "g", "--protected", "--timeout", "200s") and varve("verify", "g")


def do_check():
    varve("check", "--read-data")


WEIGHTS = {
    do_write: 30,
    do_resize: 8,
    do_mark: 10,
    do_restore: 8,
    do_serve: 4,
    do_diff: 8,
    do_rollback: 4,
    do_primaries: 2,
    do_restart: 4,
    do_add: 2,
    do_retire: 1,
    do_alone: 2,
    do_kill: 1,
    do_gc: 4,
    do_verify: 2,
    do_check: 1,
}
live, marks = {}, {}
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    lab(
        "up",
        "--journal-size",
        "128MiB",
        "--set",
        "node.cache_size=64MiB",
        "--set",
        f"node.upload_cache={draw.choice(('0', '16MiB'))}",
        "--store-latency",
        "1ms-5ms",
        "--store-list-delay",
        "2s",
    )
    varve(
        "group",
        "create",
        "g",
        "--keep-all",
        draw.choice(("5s", "5s", "1h")),
        "--keep",
        "none",
        "--on-overload",
        "gap",
        "--max-stall",
        "1s",
    )
    for counts["add"] in (100, 101):
        do_add()
    counts["add"], splitter = 0, protect()
    do_write(), do_mark()
    for deadline in [time.monotonic() + seconds]:
        while time.monotonic() < deadline and len(broken) < 12:
            (action,) = draw.choices(list(WEIGHTS), list(WEIGHTS.values()))
            counts[action.__name__[3:]] += 1
            trail.append(action.__name__[3:])
            action()
    do_gc(), do_check(), do_verify(), do_primaries()
    for name in [*marks, "latest"]:
        counts["restore"] += 1
        do_restore(name)
finally:
    splitter and splitter.kill()
    subprocess.run([BIN / "varve-lab", "down", home], capture_output=True)
    shutil.rmtree(home / "data" if broken else folder)
print("Counts:", dict(counts))
print(f"Broken: {len(broken)}; the logs are in {folder}" if broken else "Every answer was exact.")
sys.exit(bool(broken))
