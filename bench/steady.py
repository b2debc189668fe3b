"""Whether the store levels off, in a run whose retention is minutes long.

    /usr/bin/python3 -m bench.steady even|skewed|database

Three groups on three nodes write 8 KiB pages, over a link of two thirds of their rate. Nothing expires in
the first rounds, which show the write latency without collection. The second half of the rest is judged.

All of it takes about 16 cores. To have the nodes on machines of their own, deploy them with `--uplink`
at that link's rate and a store on this machine, and give `--site`. It is then that store, and the hosts.
"""

import shutil
import socket
import statistics
import sys
import tomllib
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from bench.common import ELSEWHERE, MB, Sampler, Scorecard, parser_for, scratch_lab
from bench.steady_loads import GROUPS, KEEP_ALL, TIERS, Database, Pages, Workload, create_groups
from lab.harness.estate import Lab
from lab.harness.points import SECOND
from lab.harness.programs import VARVE_LAB, Background, flags, wait_until

QUIET_ROUNDS = 3


@dataclass
class Sample:
    stored: int
    uploaded: int
    downloaded: int
    objects: int
    lag: float


def sample(lab: Lab) -> Sample:
    store = lab.status()["store"]
    lags = [lab.group(group)["lag_seconds"] for group in GROUPS]
    objects = sum(1 for _ in (lab.root / "data/store/objects").rglob("*+object"))
    lag = float("inf") if None in lags else max(lags)
    return Sample(store["stored_bytes"], store["uploaded_bytes"], store["downloaded_bytes"], objects, lag)


@dataclass
class Round:
    seconds: int
    p99: float
    written: int
    samples: list[tuple[int, Sample]]


def rate_of(rounds: list[Round], counter: str) -> float:
    (start, first), (end, last) = rounds[0].samples[0], rounds[-1].samples[-1]
    return float(getattr(last, counter) - getattr(first, counter)) / MB * SECOND / (end - start)


def mean_of(rounds: list[Round], gauge: str) -> float:
    return statistics.fmean(getattr(value, gauge) for each in rounds for _, value in each.samples)


def run_round(lab: Lab, workload: Workload, seconds: int, number: int) -> Round:
    with Sampler(lambda: sample(lab), period=seconds / 12) as sampler:
        done = Round(seconds, *workload.run(seconds), sampler.samples)
    print(
        f"minute {number}: {done.written / seconds / MB:.0f} MB/s written,"
        f" {mean_of([done], 'stored') / MB:.0f} MB stored in {mean_of([done], 'objects'):.0f} objects,"
        f" {rate_of([done], 'uploaded'):.0f} MB/s up, {rate_of([done], 'downloaded'):.0f} down,"
        f" lag {max(value.lag for _, value in done.samples):.0f} s, p99 {done.p99:.1f} ms",
        flush=True,
    )
    return done


def judge(score: Scorecard, quiet: list[Round], rounds: list[Round], needed: float) -> None:
    settled = rounds[len(rounds) // 2 :]
    earlier, later = settled[: len(settled) // 2], settled[len(settled) // 2 :]
    score.add("hosts wrote", statistics.fmean(each.written / each.seconds for each in settled) / MB, "MB/s")
    score.add("needed", needed / MB, "MB")
    score.add("stored over needed, third quarter", mean_of(earlier, "stored") / needed, most=1.4)
    score.add("  last quarter", mean_of(later, "stored") / needed, most=1.4)
    score.add("  highest sample", max(s.stored for each in settled for _, s in each.samples) / needed)
    score.add("objects, third quarter", round(mean_of(earlier, "objects")))
    score.add("  last quarter", round(mean_of(later, "objects")), most=1.05 * mean_of(earlier, "objects"))
    score.add("uploads", rate_of(settled, "uploaded"), "MB/s")
    score.add("  before anything expired", rate_of(quiet, "uploaded"), "MB/s")
    score.add("downloads", rate_of(settled, "downloaded"), "MB/s")
    score.add("highest lag", max(s.lag for each in rounds for _, s in each.samples), "s", most=30)
    before, after = (statistics.median(each.p99 for each in part) for part in (quiet, settled))
    score.add("a minute's write p99, median before anything expired", before, "ms")
    score.add("  in the second half", after, "ms", most=before + 1)
    score.add("  in its worst minute", max(each.p99 for each in settled), "ms")


def switch_to_site(lab: Lab, site: Path) -> Background:
    """Returns the lab's store, which now listens where the site's nodes expect theirs."""
    lab.kill(*lab.names(""))
    store = tomllib.loads((site / "recovery-kit.toml").read_text())["store"]
    keys = {f"VARVE_STORE_{name.upper()}": store[name] for name in ("access_key", "secret_key")}
    url, folder = urlsplit(store["url"]), lab.data_dir("store")
    shutil.rmtree(folder / "objects")
    place = {
        "address": socket.gethostbyname(url.hostname),
        "port": url.port,
        "dials": lab.root / "run/store.dials",
    }
    server = Background(VARVE_LAB, "s3", folder, *flags(place), log=lab.dir / "store.log", env=lab.env | keys)
    lab.admin_config, lab.host_config = lab.dir / "admin.toml", lab.dir / "host.toml"
    keeper = site / "cluster.toml"
    wait_until(lambda: lab.varve("status", config=keeper, expect=None).returncode == 0, "nodes", 600, pause=1)
    for role, config in (("admin", lab.admin_config), ("host", lab.host_config)):
        lab.varve("enrol", role, role, "--out", config, config=keeper)
    return server


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("writes", choices=("even", "skewed", "database"))
    parser.add_argument("--minutes", type=int, default=60, help="of collection (60)")
    parser.add_argument("--round", type=int, default=60, help="seconds that stand for a minute (60)")
    parser.add_argument("--rate", type=float, default=50, help="MB/s of each group (50)")
    parser.add_argument("--site", type=Path, help="the folder that `varve cluster create` wrote")
    args = parser.parse_args()
    rate, score = args.rate * MB, Scorecard()
    link = round(2 * rate)
    with scratch_lab(
        args.scratch, ELSEWHERE, store_bandwidth=link, uplink=link, set="store.prices=free"
    ) as lab, ExitStack() as stack:
        if args.site:
            stack.enter_context(switch_to_site(lab, args.site))
            lab.set_store(bandwidth=link)
        create_groups(lab)
        skew = {"even": 0, "skewed": 0.8}.get(args.writes)
        with Database(lab, rate) if skew is None else Pages(lab, rate, skew) as workload:
            quiet = [
                run_round(lab, workload, args.round, number - QUIET_ROUNDS) for number in range(QUIET_ROUNDS)
            ]
            tiers = [f"--keep={period}s:{span}s" for period, span in TIERS]
            for group in GROUPS:
                lab.varve("group", "set", group, "--yes", *flags({"keep_all": f"{KEEP_ALL}s"}), *tiers)
            rounds = [run_round(lab, workload, args.round, number + 1) for number in range(args.minutes)]
            judge(score, quiet, rounds, workload.finish())
        lab.set_store(bandwidth="400MB/s")
        lab.varve("check", "--read-data", timeout=3600)
        print("check --read-data is clean")
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
