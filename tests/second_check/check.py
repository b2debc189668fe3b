"""Records what clients and operators send and get back while processes fail, and judges it. Needs root,
for a network namespace of its own. Exits with 1 if a promise is broken, and keeps the record then.

    scripts/second-check SEED [--seconds 240] [--only host_ --only node_killed]
"""

import argparse
import functools
import multiprocessing
import multiprocessing.pool
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

from admin import BRIEF, KEEP_ALL, KEPT, PERIOD, Operator
from clients import MiB, Export, corpus, run_host
from estate import UPKEEP, Estate, instant, say, stamp
from faults import RARE, Faults
from judge import SECTOR, sums
from sites import SecondSite
from verdict import verdict

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("seed", type=int)
parser.add_argument("--seconds", type=float, default=240)
parser.add_argument("--crowd", type=int, default=0, help="further small groups")
parser.add_argument("--journal", default="128MiB")
parser.add_argument("--nodes", type=int, default=4)
parser.add_argument(
    "--copies", type=int, help="of every group; with 3, `--also two_` loses two nodes at once"
)
parser.add_argument("--pace", type=float, default=1, help="multiplies the clients' pauses")
parser.add_argument(
    "--pairs", type=float, default=0.5, help="the share of faults that have a second beside them"
)
parser.add_argument(
    "--idle", type=float, default=0, help="the share of the time in which a group's clients rest"
)
parser.add_argument("--longest", type=float, default=20, help="seconds for which most faults may last")
parser.add_argument("--quick", action="store_true", help="stores that are near, and no `gc` or `check`")
parser.add_argument("--loop", action="store_true", help="some primaries are loop devices")
parser.add_argument(
    "--power",
    choices=("ext4", "xfs"),
    help="nodes and hosts have file systems of their own, and each kill is a power cut",
)
parser.add_argument(
    "--upkeep", action="store_true", help="the cluster has an upkeep node, which is killed and paused too"
)
parser.add_argument("--set", action="append", default=[], help="a setting of the nodes")
parser.add_argument("--only", action="append", help="faults whose names begin so")
parser.add_argument(
    "--also", action="append", default=[], help="rare faults too: loss_, site_, time_, damage_ or two_"
)
parser.add_argument("--without", action="append", default=[], help="no faults whose names begin so")
parser.add_argument(
    "--dying",
    type=float,
    default=0,
    help="the share of the clients that hang up in a stall, with requests in flight",
)
parser.add_argument("--action", action="append", default=[], help="NAME=WEIGHT of an operator's action")
parser.add_argument("--scratch")
parser.add_argument("--keep", action="store_true")
args = parser.parse_args()
if args.power and args.loop:
    parser.error("a loop device would keep its host's file system from being unmounted")
if not os.environ.get("IN_OWN_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", sys.executable, *sys.argv],
        {**os.environ, "IN_OWN_NAMESPACE": "1"},
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
subprocess.run(["mount", "-t", "tmpfs", "marks", "/dev/shm"], check=True)  # splitters leave files there
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

THINNED = ["--keep-all", f"{KEEP_ALL}s", "--keep", f"{PERIOD}s:{KEPT}s"]
POLICIES = {
    "span": ["--bookmark-every", "20s", "--bookmark-freeze"],
    "three": ["--copies", 3],
    "gappy": ["--on-overload", "gap", "--max-stall", "1s"],
    "back": [],
    "life": [],
    "solo": [],
    "anew": [],
    "twin": [],
    "short": THINNED,
    "brief": [*THINNED, "--on-overload", "gap", "--max-stall", "500ms"],
    **{f"q{n}": [] for n in range(args.crowd)},
}
pause = 0.25 * args.pace
exports = [
    Export("span/a", "h1", 8 * MiB, 12 * MiB, pause),
    Export("span/b", "h2", 4 * MiB, 4 * MiB, pause / 2),
    Export("three/big", "h1", 36 * MiB, 36 * MiB, pause * 2, largest=32 * MiB),
    Export("three/b", "h3", 4 * MiB, 4 * MiB, pause * 2),
    Export("gappy/a", "h2", 8 * MiB, 10 * MiB, pause),
    Export("gappy/b", "h3", 4 * MiB, 4 * MiB, pause),
    Export("short/a", "h3", 8 * MiB, 12 * MiB, pause / 2, largest=6 * MiB),
    Export("span/count", "h3", MiB, MiB, pause, connections=1, style="counter"),
    Export("span/odd", "h2", MiB + 77, MiB + 512, pause / 2, connections=1, style="bytes"),
    Export("brief/a", "h1", 4 * MiB, 4 * MiB, pause),
    Export("brief/b", "h2", 2 * MiB, 2 * MiB, pause * 4, connections=1),
    Export("life/a", "h3", 2 * MiB, 2 * MiB, pause),
    *(Export(f"life/x{n}", f"h{n}", 2 * MiB, 2 * MiB, pause, connections=2, spare=True) for n in (1, 2, 3)),
    Export("solo/a", "h1", 2 * MiB, 2 * MiB, pause, connections=2),
    Export("solo/c", "h1", 2 * MiB, 2 * MiB, pause, connections=1),
    Export("anew/a", "h2", 16 * MiB, 16 * MiB, pause, connections=2),
    Export("anew/c", "h2", 2 * MiB, 2 * MiB, pause, connections=1),
    Export("twin/a", "h1", 8 * MiB, 8 * MiB, pause * 2, connections=2),
    Export("twin/b", "h3", 4 * MiB, 4 * MiB, pause * 2, connections=1),
    Export("back/a", "h1", 4 * MiB, 6 * MiB, pause * 2),
    Export("back/b", "h2", 4 * MiB, 4 * MiB, pause * 2),
    *(
        Export(f"q{n}/v", f"h{1 + n % 3}", 2 * MiB, 2 * MiB, pause * (1 + n % 4), connections=1)
        for n in range(args.crowd)
    ),
]
ACTIONS = {
    "restore": 30,
    "serve": 8,
    "bookmark": 12,
    "lag": 12,
    "shipped": 3,
    "listed": 8,
    "gc": 0 if args.quick else 1,
    "verify": 2,
    "check": 0 if args.quick else 0.3,
    "move": 5,
    "diff": 4,
    "resize": 3,
    "rollback": 2,
    "policy": 0 if args.copies else 2,
    "api": 6,
    "onto": 8,
    "many": 1.5,
    "resume": 3,
    "bisect": 2,
    "tier": 4,
    "pin": 3,
    "protected": 3,
    "clean": 3,
    **{name: float(weight) for name, weight in (word.split("=") for word in args.action)},
}
folder, draw, text = (
    pathlib.Path(tempfile.mkdtemp(prefix=f"s{args.seed}-", dir=args.scratch)),
    random.Random(args.seed),
    corpus(args.seed),
)
estate, quiet, enough, over, hosts = (
    Estate(folder, exports, args.power),
    multiprocessing.Event(),
    threading.Event(),
    threading.Event(),
    [],
)
say("in", folder)
try:
    estate.up(
        "--nodes",
        args.nodes,
        "--journal-size",
        args.journal,
        "--set",
        "node.cache_size=64MiB",
        "--store-quirks",
        0.02,
        *["--store-latency", "1ms-20ms", "--store-list-delay", "2s"] * args.quick,
        *(f"--set={setting}" for setting in args.set + [f"store.upkeep_node={UPKEEP}"] * args.upkeep),
    )
    estate.add_upkeep_node() if args.upkeep else args.without.append("upkeep_")
    starts = {}
    for export in exports:
        content = (text * (export.size // len(text) + 1))[: export.size // 2] + bytes(
            export.size - export.size // 2
        )
        if export.style == "counter":
            content = b"0".ljust(SECTOR) + content[SECTOR:]
        estate.primary(export).write_bytes(content)
        export.idle, export.dying = args.idle, args.dying
        if args.loop and export.name.endswith("/b") and export.group != "twin":  # whose files are replaced
            export.device = subprocess.run(
                ["losetup", "-f", "--show", estate.primary(export)],
                capture_output=True,
                text=True,
                check=True,
            ).stdout.strip()
        starts[export.name] = sums(content.ljust(export.room, b"\0"))
    estate.sync()
    estate.note(
        "setup",
        starts=starts,
        hosts={x.name: x.host for x in exports},
        sizes={x.name: x.size + -x.size % SECTOR for x in exports},
        spare={x.name for x in exports if x.spare},
        nodes=estate.nodes,
        power=args.power,
    )
    for group, policy in POLICIES.items():
        estate.varve(
            "group",
            "create",
            group,
            *policy,
            *["--copies", args.copies] * bool(args.copies and group != "three"),
            must=True,
        )
    estate.start(*estate.hosts)
    time.sleep(2)
    for group in POLICIES:
        estate.varve("wait", group, "--protected", must=True)
    hosts = [
        multiprocessing.Process(
            target=run_host,
            args=(host, [x for x in exports if x.host == host], folder, args.seed, text, quiet),
        )
        for host in estate.hosts
    ]
    for host in hosts:
        host.start()
    operator = Operator(estate, time.time_ns())
    faults = Faults(estate, draw, operator, args.longest)
    threading.Thread(target=estate.watch, args=(over,), daemon=True).start()
    people = [
        threading.Thread(
            target=operator.run, args=(random.Random(f"{args.seed} {n}"), enough, ACTIONS), daemon=True
        )
        for n in range(6)
    ]
    people.append(threading.Thread(target=operator.watch_status, args=(enough,), daemon=True))
    site = SecondSite(estate, operator, args.quick)
    people += [
        threading.Thread(
            target=site.run, args=(turn, random.Random(f"{args.seed} {turn.__name__}"), enough), daemon=True
        )
        for turn in (site.standby_turn, site.travel_turn, site.mirror_turn)
    ]
    for person in people:
        person.start()
    time.sleep(5)
    faults.run(
        time.monotonic() + args.seconds,
        [
            k
            for k in faults.kinds()
            if not k.startswith(tuple(args.without))
            and (
                k.startswith((*args.only, *args.also))
                if args.only
                else k.startswith(tuple(args.also)) or not k.startswith(RARE)
            )
        ],
        args.pairs,
    )

    say("no more faults: all must go on by itself")
    enough.set()
    estate.lab("store", "--store-latency", "1ms-5ms")  # only so that the end comes sooner
    for person in people:
        person.join(260)
    healed = time.time_ns()
    while (
        stuck := [x.name for x in exports if x.listed and x.answered.value < healed]
    ) and time.time_ns() < healed + 120e9:
        time.sleep(0.5)
    if stuck:
        estate.note("stuck", name=stuck, status=estate.varve("status")[1].get("warnings"))
    quiet.set()
    for host in hosts:
        host.join(30)
    if "damage_" in (*args.also, *(args.only or ())):  # as `status` advises
        estate.varve("check", "--read-data", timeout=400)
        with multiprocessing.pool.ThreadPool(8) as pool:
            pool.map(lambda group: estate.varve("verify", group, "--repair"), POLICIES)
    for group in POLICIES:
        for what in ("--protected", *("--filled", "--checked") * (group in ("anew", "twin")), "--shipped"):
            if code := estate.varve("wait", group, what, "--timeout", "10s" if stuck else "100s")[0]:
                estate.note(
                    "stuck",
                    name=f"wait {group} {what}: {code}",
                    status=estate.varve("status")[1].get("warnings"),
                )
    deadline = time.monotonic() + 45

    def trouble(status):
        return [
            a
            for a in status.get("attention", [{"cause": None}])
            if a["cause"] not in ("encryption-suspected", "damage")
        ]

    while trouble(status := estate.varve("status")[1]) and time.monotonic() < deadline:
        estate.varve("gc") if "collection-failing" in str(status) else time.sleep(1)
    if trouble(status):
        estate.note("stuck", name="status", status=status.get("warnings"))
    estate.note("calm")
    args.quick or estate.varve("gc")
    shown = [estate.varve("group", "show", group)[1] for group in POLICIES]
    estate.note("shown", groups=[s for s in shown if "name" in s])
    jobs = [
        lambda m=m, store=draw.random() < 0.5: operator.restore(
            *m[:2], store, *m[2:4], "bookmark", m[4] or m[0] not in BRIEF, pinned=m[5]
        )
        for m in operator.marks
    ]
    for mark in estate.varve("bookmark", "list", "span")[1].get("list", []):
        if mark["scheduled"]:
            estate.note(
                "marked",
                group="span",
                name=mark["name"],
                freeze=True,
                time=instant(mark["time"]),
                began=instant(mark["time"]),
            )
            jobs.append(
                lambda m=mark: operator.restore(
                    "span", m["name"], why="scheduled", must=True, marked=instant(m["time"])
                )
            )
    for edge in draw.choices(faults.edges, k=min(120, len(faults.edges) * 2)):
        group, near = draw.choice(operator.main), edge + int(
            draw.choice((0.05, 1, 3)) * draw.uniform(-1, 1) * 1e9
        )
        options = dict(store=draw.random() < 0.5, why="near", must=group not in BRIEF)
        jobs.append(functools.partial(operator.restore, group, stamp(min(near, healed)), **options))
    # What was doubtful must now be exact, or have a cause that lasts.
    for group, point, since, until in draw.sample(operator.doubted, min(40, len(operator.doubted))):
        if point[0] != "p":
            jobs.append(functools.partial(operator.restore, group, point, False, since, until, "again"))
    if not args.quick:
        jobs.insert(0, lambda: estate.varve("check", "--read-data", timeout=400))
        jobs.insert(0, lambda: estate.varve("check", "--from-store", estate.kit, timeout=400))
    jobs[:0] = [
        lambda: site.mirror_catches_up(healed, not args.quick),
        lambda: site.standby_catches_up(healed),
    ]
    for group in operator.main:
        jobs += [lambda g=group: estate.varve("verify", g)]
        jobs += [
            lambda g=group, t=draw.randint(operator.born, healed), store=n % 2 == 0: operator.restore(
                g, stamp(t), store, why="later", must=g in ("span", "three")
            )
            for n in range(30 if group == "gappy" else 8)
        ]
    for group in shown:  # the edges of each gap, of each rollback and of what is thinned
        jobs += [
            lambda g=group["name"], t=t: operator.restore(g, t, why="edge", must=g not in BRIEF)
            for span in group.get("restorable", [])[-20:]
            for t in {span["from"], span["to"]}
            if t
        ]

    def last(group, store):
        _, _, images = operator.restore(group, "latest", store, since=healed, why="last", must=True)
        for export in exports:
            if export.group == group and export.listed and images:
                estate.note(
                    "primary",
                    name=export.name,
                    primary=sums(pathlib.Path(export.device or estate.primary(export)).read_bytes()),
                    latest=images[export.name.split("/")[1]],
                )

    jobs += [lambda g=group, s=store: last(g, s) for group in POLICIES for store in (False, True)]
    with multiprocessing.pool.ThreadPool(8) as pool:
        pool.map(lambda job: job(), jobs, 1)
    estate.note("papers", report=estate.varve("report")[1], audit=estate.varve("audit", "-n", 20000)[1])
finally:
    over.set()
    quiet.set()
    for host in hosts:
        host.kill()
    estate.down()
    for export in exports:
        export.device and subprocess.run(["losetup", "-d", export.device])
broken = verdict(folder)
if not args.keep:
    shutil.rmtree(folder / "lab/data" if broken else folder)
sys.exit(broken)
