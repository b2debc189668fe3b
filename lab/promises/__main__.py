"""Records what clients send and get back while things fail, and checks it against each promise."""

import argparse
import math
import os
import random
import shutil
import sys
import tempfile
import time
import traceback
from dataclasses import replace
from pathlib import Path

from lab.harness.cluster import Cluster
from lab.harness.estate import Lab
from lab.harness.programs import MiB, run
from lab.promises import nemesis
from lab.promises.aftermath import Aftermath
from lab.promises.clocks import read_clock
from lab.promises.editor import EDITED, MEDDLED
from lab.promises.faults import KINDS, OVERLOAD, UNTIL_UNDONE
from lab.promises.verdict import Verdict
from lab.promises.victims import Victims
from lab.promises.witness import Witness

GROUPS: dict[str, dict[str, object]] = {
    "plain": {},
    "triple": {"copies": 3},
    "gappy": {"on_overload": "gap", "max_stall": "3s"},
    EDITED: {"keep_all": "30s", "keep": "20s:1d"},
    MEDDLED: {},
}
HOSTS = [
    ("plain/a", "triple/a", "gappy/a"),
    ("plain/b", "gappy/b", f"{EDITED}/a"),
    ("plain/c", "triple/b"),
    (f"{MEDDLED}/a",),
]
IN_NAMESPACE = "VARVE_PROMISES_IN_NAMESPACE"


def conclude(verdict: Verdict) -> int:
    print(verdict.report())
    return int(bool(verdict.broken))


def run_here(args: argparse.Namespace) -> int:
    partitions = os.environ.get(IN_NAMESPACE) == "1"
    if partitions:
        run("ip", "link", "set", "lo", "up")
    elif not args.no_partitions and run("unshare", "--net", "true", expect=None).returncode == 0:
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], os.environ | {IN_NAMESPACE: "1"})
    else:
        print("No partitions: they need the right to make a network namespace.", file=sys.stderr)
    kinds = [k for k in KINDS if (partitions or not k.partition) and (not args.only or k.name in args.only)]
    if args.overload:  # hosts then wait, rightly, for any fault that holds up shipping
        kinds = [*(replace(kind, max_wait=UNTIL_UNDONE) for kind in kinds), OVERLOAD]
        args.journal_size, args.slack = "64MiB", math.inf

    folder = Path(tempfile.mkdtemp(prefix="varve-promises-", dir=args.scratch))
    print(f"Seed {args.seed}. Files and logs stay in {folder} unless every promise holds.", file=sys.stderr)
    cache = f"node.cache_size={args.cache_size}"
    with Lab(folder, nodes=args.nodes, journal_size=args.journal_size, store_quirks=0.01, set=cache) as lab:
        for group, policy in GROUPS.items():
            lab.create_group(group, **policy)
        hosts = [lab.protect(*volumes, size=4 * MiB) for volumes in HOSTS]
        victims = Victims(lab, hosts, random.Random(args.seed), partitions)
        for group in GROUPS:
            lab.wait(group, "shipped")
        with Witness(lab, [uri for host in hosts for uri in host.uris()], args.rate, args.seed) as witness:
            victims.editors = witness.editors
            time.sleep(args.calm)
            nemesis.strike(victims, kinds, len(kinds) if args.faults is None else args.faults)
        verdict = Verdict(lab, max_wait=1, slack=args.slack)
        verdict.judge(gap_groups=["gappy"])
        verdict.judge_primaries(folder / "primary")
        if not verdict.broken and not args.no_aftermath:  # it would spoil the evidence
            Aftermath(victims, verdict).run()
        broken = conclude(verdict)
    if not broken:
        shutil.rmtree(folder)
    return broken


def watch(args: argparse.Namespace) -> int:
    cluster = Cluster(args.dir, args.config, args.kit)
    machines = {node["address"].rpartition(":")[0] for node in cluster.json("status")["nodes"]}
    for machine in machines:  # better now than after the run
        read_clock(machine, serial=0)
    with Witness(cluster, args.uri, args.rate, args.seed, machines):
        time.sleep(args.seconds)
    return 0


def judge(args: argparse.Namespace) -> int:
    cluster = Cluster(args.dir, args.config, args.kit)
    verdict = Verdict(cluster, args.max_wait, args.slack)
    verdict.judge(args.gap_group)
    return conclude(verdict)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/check-promises", description=__doc__)
    commands = parser.add_subparsers(required=True)
    here = commands.add_parser("run", help="all of it, in a lab on this machine")
    watching = commands.add_parser("watch", help="write to empty volumes while something else injects faults")
    judging = commands.add_parser("judge", help="judge what `watch` saw, once the faults are over")
    for command, action in ((here, run_here), (watching, watch), (judging, judge)):
        command.set_defaults(action=action)
    for command in (watching, judging):
        command.add_argument("dir", type=Path, help="for the records")
        command.add_argument("--config", type=Path, required=True, help="an administrator's")
        command.add_argument("--kit", type=Path, required=True, help="the recovery kit")
    for command in (here, watching):
        command.add_argument("--seed", type=int, default=random.randrange(1 << 30))
        command.add_argument("--rate", default="6MB/s", help="of all hosts together (6MB/s)")
    for command in (here, judging):
        command.add_argument("--slack", type=float, default=1, help="multiplies each limit on a write's wait")
    here.add_argument("--faults", type=int, help="how many (one of each kind)")
    here.add_argument("--nodes", type=int, default=4, help="how many, at least 4 (4)")
    here.add_argument("--calm", type=float, default=10, help="seconds of load before the first fault (10)")
    # Reaches what happens when journals fill. Off, since waits cannot be judged then. Use it for a second run
    # after a change to throttling. journal/the-judge.md has such runs.
    here.add_argument("--overload", action="store_true", help="fill small journals too; waits are not judged")
    here.add_argument("--cache-size", default="16MiB", help="small, so that the disk cache is used (16MiB)")
    here.add_argument("--only", action="append", choices=[kind.name for kind in KINDS], metavar="KIND")
    # The first saves time while tracing one fault, and the second runs without nftables. Off, since each
    # leaves promises unchecked. The time saved was not measured, and they have no journal entry.
    here.add_argument("--no-aftermath", action="store_true", help="stop after judging the faults")
    here.add_argument("--no-partitions", action="store_true", help="for a machine without nftables")
    here.add_argument("--journal-size", default="1GiB", help="enough to ride out a store outage (1GiB)")
    here.add_argument("--scratch", type=Path, help="where the lab keeps its files (TMPDIR)")
    watching.add_argument("uri", nargs="+", help="the NBD addresses of all the groups' volumes")
    watching.add_argument("--seconds", type=float, required=True)
    judging.add_argument("--max-wait", type=float, default=2, help="outside DIR/faults.jsonl, in seconds (2)")
    judging.add_argument("--gap-group", action="append", default=[], help="a group whose policy is `gap`")
    args = parser.parse_args()
    return int(args.action(args))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:  # the witness's threads may wait for ever on the lab that has gone
        traceback.print_exc()
        os._exit(1)
