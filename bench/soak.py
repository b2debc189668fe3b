"""An hour of constant collection under faults, with retained points restored throughout.

    /usr/bin/python3 -m bench.soak

History expires after 45 s, and hosts write the same data again about as it expires, so dedup keeps hitting
what the collector wants. Each round kills or pauses a node or breaks the store, and restores recent moments,
thinned points and pinned bookmarks while that goes on, half of them from the store alone.
"""

import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.common import Scorecard, parser_for, peak_memory, scratch_lab
from lab.harness.estate import Lab
from lab.harness.points import SECOND, Point, parse_time, violations
from lab.harness.programs import MiB

GROUPS = ("a", "b", "c")
KEEP_ALL, TIER_SPAN, ROUND = 45, 300, 30  # seconds
UNREACHABLE, NOT_RETAINED = 3, 5


def misbehave(lab: Lab, chance: random.Random) -> str:
    node = chance.choice(lab.names("node"))
    kind = chance.choice(("kill", "kill", "pause", "outage", "errors"))
    time.sleep(chance.uniform(0, 12))
    lasts = chance.uniform(1, 15)
    if kind == "kill":
        lab.kill(node)
        time.sleep(lasts)
        lab.start(node)
    elif kind == "pause":
        lab.pause(node)
        time.sleep(lasts)
        lab.resume(node)
    else:
        lab.set_store(errors=1 if kind == "outage" else 0.2)
        time.sleep(lasts)
        lab.set_store(errors=0.01)
    return kind


def choose(
    lab: Lab, chance: random.Random, group: str, pinned: list[Point], start: int
) -> tuple[Point, float]:
    """A retained point, and the time until which it must stay so."""
    now = time.time_ns()
    kind = chance.random()
    if kind < 0.25 and pinned:
        return chance.choice(pinned), float("inf")
    if kind < 0.5:
        thinned = [parse_time(r["from"]) for r in lab.group(group)["restorable"] if r["from"] == r["to"]]
        # Others are there for a pin that may end.
        spans = [t for t in thinned if t % (60 * SECOND) == 0 and t > now - (TIER_SPAN - 90) * SECOND]
        if spans:
            moment = chance.choice(spans)
            return Point.at(group, moment), moment + (TIER_SPAN - 60) * SECOND
    moment = chance.randrange(max(start, now - (KEEP_ALL - 5) * SECOND), now)
    return Point.at(group, moment), moment + KEEP_ALL * SECOND


def sample(
    lab: Lab, chance: random.Random, group: str, pinned: list[Point], start: int, end: float
) -> list[tuple[Point, Path, bool]]:
    restored = []
    while time.monotonic() < end:
        from_store = chance.random() < 0.5
        try:
            point, retained_until = choose(lab, chance, group, pinned, start)
            if from_store:
                lab.wait(group, "shipped", timeout=20)
        except AssertionError:
            continue  # a fault is in the way
        to = lab.fresh_path("restore")
        result = lab.try_restore(point, to, from_store)
        expired = result.returncode == NOT_RETAINED and time.time_ns() > retained_until
        if result.returncode == 0:
            restored.append((point, to, from_store))
        elif result.returncode != UNREACHABLE and not expired:
            raise AssertionError(f"{point} (from the store: {from_store}) failed: {result.stderr}")
        time.sleep(2)
    return restored


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--minutes", type=float, default=60, help="(60)")
    parser.add_argument("--rate", default="4MB/s", help="(4MB/s)")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    chance = random.Random(args.seed)

    with scratch_lab(args.scratch, nodes=3, journal_size="512MiB", store_quirks=0.2) as lab:
        for group in GROUPS:
            lab.create_group(group, keep_all=f"{KEEP_ALL}s", keep=f"1m:{TIER_SPAN}s")
        hosts = [lab.protect(*(f"{group}/{name}" for group in GROUPS), size=12 * MiB) for name in ("v", "w")]
        start, end = time.time_ns(), time.monotonic() + 60 * args.minutes
        pinned: dict[str, list[Point]] = {group: [] for group in GROUPS}
        rounds = exact = from_store = checks = memory = 0
        with ThreadPoolExecutor(16) as pool:
            while time.monotonic() < end:
                rounds += 1
                load = lab.load(
                    *hosts, rate=args.rate, data="duplicates", seed=rounds // 7 * 2 + rounds % 2 + 1, skew=0.3
                )
                round_end = time.monotonic() + ROUND
                seeds = [random.Random(chance.random()) for _ in range(len(GROUPS) + 1)]
                fault = pool.submit(misbehave, lab, seeds.pop())
                samplers = [
                    pool.submit(sample, lab, seeds.pop(), g, pinned[g], start, round_end) for g in GROUPS
                ]
                restored = [each for sampler in samplers for each in sampler.result()]
                kind = fault.result()
                group = GROUPS[rounds % len(GROUPS)]
                pinned[group].append(lab.bookmark(group, f"b{rounds}", "--pin"))
                if len(pinned[group]) > 3:
                    lab.varve("bookmark", "unpin", group, pinned[group].pop(chance.randrange(3)).name)
                load.finish()
                verdicts = pool.map(lambda each: violations(each[0], each[1], lab.records), restored)
                for (point, images, alone), found in zip(restored, verdicts):
                    if found:
                        raise AssertionError(f"{point} in {images} is wrong: {found[0]}")
                    shutil.rmtree(images)
                    exact, from_store = exact + 1, from_store + alone
                if rounds % 10 == 0:
                    lab.varve("check", "--read-data", timeout=900)
                    checks += 1
                memory = max(memory, *(peak_memory(p["pid"]) for p in lab.processes("node")))
                stored = lab.status()["store"]["stored_bytes"]
                print(f"round {rounds}, {kind}: {exact} exact, {stored // MiB} MiB stored", flush=True)

        lab.varve("check", "--read-data", timeout=900)
        logs = "".join(path.read_text() for path in (lab.root / "logs").glob("node*.log"))
        card = Scorecard()
        card.add("minutes", (time.time_ns() - start) / SECOND / 60)
        card.add("faults", rounds)
        card.add("points restored exactly", exact, least=500 * args.minutes / 60)
        card.add("  from the store alone", from_store)
        card.add("clean runs of check --read-data", checks + 1)
        card.add("collections", logs.count("collected in"))
        card.add("commits refused for a condemned pack", logs.count("was condemned"))
        card.add("largest node", memory // MiB, "MiB")
    return int(card.missed)


if __name__ == "__main__":
    sys.exit(main())
