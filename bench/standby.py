"""A standby of many groups under a steady load: how far behind the bucket it is, and what it downloads.

    /usr/bin/python3 -m bench.standby [--groups 200] [--rate 50] [--seconds 300]

A few groups are far busier than the rest. The store has its default latency and faults. The standby reaches
it through a relay that counts its bytes, headers too. At the end every image is compared with its volume.
"""

import filecmp
import sys
import time
from pathlib import Path

from bench.common import MB, Sampler, Scorecard, cpu_seconds, parser_for, peak_memory, scratch_lab
from bench.counting_relay import CountingRelay
from bench.restore_many import PATIENCE, wait_for_all
from lab.harness.estate import Lab
from lab.harness.points import SECOND, parse_time
from lab.harness.programs import MiB, wait_until

Moments = dict[str, int]


def shipped(lab: Lab) -> Moments:
    groups = lab.json("status")["groups"]
    return {each["name"]: parse_time(each["shipped_until"]) for each in groups if each["shipped_until"]}


def held(lab: Lab, folder: Path) -> Moments:
    groups = lab.json("standby", "--all", "--to", folder, "--status", expect=None).get("groups", [])
    return {each["group"]: parse_time(each["time"]) for each in groups if each["time"]}


def has_reached(have: Moments, wanted: Moments) -> bool:
    return all(have.get(group, 0) >= moment for group, moment in wanted.items())


def catch_up(lab: Lab, folder: Path) -> None:
    wanted = shipped(lab)
    wait_until(lambda: has_reached(held(lab, folder), wanted), "the standby", PATIENCE, pause=0.5)


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--groups", type=int, default=200, help="(200)")
    parser.add_argument("--size", type=int, default=64, help="MiB in each group (64)")
    parser.add_argument("--rate", type=float, default=50, help="MB/s in all (50)")
    parser.add_argument("--seconds", type=int, default=300, help="(300)")
    parser.add_argument("--data", default="rows", help="as in `varve-lab load` (rows)")
    parser.add_argument("--disk-cache", default="64GiB", help="the standby's (64GiB)")
    args = parser.parse_args()
    score, groups = Scorecard(), [f"g{number}" for number in range(args.groups)]
    with scratch_lab(args.scratch, journal_size="512MiB") as lab, CountingRelay(lab) as relay:
        for group in groups:
            lab.create_group(group)
        host = lab.protect(*(f"{group}/v" for group in groups), size=args.size * MiB, wait=False)
        wait_for_all(lab, groups, "protected")
        wait_for_all(lab, groups, "shipped")
        to = lab.dir / "standby"
        options = ("--from-store", relay.kit, "--disk-cache", args.disk_cache)
        standby = lab.start_varve("standby", "--all", "--to", to, *options)
        catch_up(lab, to)
        downloaded, uploaded = relay.downloaded, lab.status()["store"]["uploaded_bytes"]
        with Sampler(lambda: held(lab, to)) as have:
            with Sampler(lambda: shipped(lab), 3) as stored:
                lab.load(
                    host, data=args.data, schedule=f"{args.seconds}s:{args.rate}MB/s", volume_skew=0.5
                ).wait(PATIENCE)
                wait_for_all(lab, groups, "shipped")
            catch_up(lab, to)
        ended = time.time_ns()
        lags = sorted(
            min(
                (then for then, moments in have.samples if then >= at and has_reached(moments, wanted)),
                default=ended,
            )
            - at
            for at, wanted in stored.samples
        )
        uploaded = lab.status()["store"]["uploaded_bytes"] - uploaded
        score.add("the last group is behind the bucket by at most", lags[-1] / SECOND, "s", most=30)
        score.add("  usually", lags[len(lags) // 2] / SECOND, "s")
        score.add("uploaded", uploaded // MB, "MB")
        score.add("downloaded, of that", (relay.downloaded - downloaded) / uploaded, "times", most=1.3)
        score.add("the standby's processor time", cpu_seconds(standby.pid), "s")
        score.add("its peak memory", peak_memory(standby.pid) // MB, "MB")
        for group in groups:
            if not filecmp.cmp(to / group / "v.img", lab.primary(f"{group}/v"), shallow=False):
                raise AssertionError(f"{group} differs")
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
