"""What collection leaves in the store, and what it costs.

    /usr/bin/python3 -m bench.collection steady|latency|scale|idle

steady   Random overwrites with short retention: stored bytes over needed bytes, and the uplink's share.
latency  The slowest 1% of writes, during collections and between them.
scale    Time and memory of `varve gc` with two histories, ten times apart.
idle     What 400 idle groups upload.
"""

import re
import statistics
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import numpy as np
import numpy.typing as npt

from bench.common import ELSEWHERE, MB, Sampler, Scorecard, cpu_seconds, parser_for, peak_memory, scratch_lab
from lab.harness.estate import Lab
from lab.harness.load import Writes
from lab.harness.points import SECOND, parse_time
from lab.harness.programs import MiB

BLOCK, KEEP_ALL, UPLINK = 4096, 180, 50 * MB


def needed_bytes(writes: Writes, now: int) -> int:
    """Every write of the last KEEP_ALL, and the last one before that of each block. None of it compresses."""
    old = writes[writes["ended"] < now - KEEP_ALL * SECOND]
    blocks = len(np.unique(old["offset"] * 64 + old["volume"]))
    return BLOCK * (blocks + int(np.count_nonzero(writes["ended"] <= now)) - len(old))


def steady(score: Scorecard, scratch: Path | None) -> None:
    with scratch_lab(scratch, store_bandwidth=UPLINK, uplink=UPLINK) as lab:
        groups = ("a", "b", "c")
        for group in groups:
            lab.create_group(group, keep_all=f"{KEEP_ALL}s", keep="none")
        host = lab.protect(*(f"{group}/v" for group in groups), size=128 * MiB)
        load = lab.load(host, rate="3MB/s", data="random", sizes=BLOCK)
        time.sleep(2.5 * KEEP_ALL)
        with Sampler(lambda: lab.status()["store"], period=5) as sampler:
            time.sleep(1.5 * KEEP_ALL)
        load.finish()
        lab.varve("check", "--read-data")
        writes = load.writes()
        ratios = [store["stored_bytes"] / needed_bytes(writes, at) for at, store in sampler.samples]
        (start, first), (end, last) = sampler.samples[0], sampler.samples[-1]
        written = BLOCK * np.count_nonzero((writes["ended"] >= start) & (writes["ended"] < end))
        link = UPLINK * (end - start) / SECOND
        score.add("stored over needed, mean", statistics.mean(ratios), most=1.3)
        score.add("stored over needed, highest", max(ratios), most=1.3)
        extra = last["uploaded_bytes"] - first["uploaded_bytes"] - written
        score.add("uplink used by all but new data", 100 * extra / link, "%", most=10)
        score.add("downlink used", 100 * (last["downloaded_bytes"] - first["downloaded_bytes"]) / link, "%")


def collections_in_logs(lab: Lab) -> list[tuple[int, int]]:
    """When each began and ended."""
    logs = "".join(path.read_text() for path in (lab.root / "logs").glob("node*.log"))
    spans = []
    for ended, took, unit in re.findall(r"^(\S+) info collected in ([\d.]+)(m?s):", logs, re.MULTILINE):
        end = parse_time(ended)
        spans.append((end - int(float(took) * SECOND / (1000 if unit == "ms" else 1)), end))
    return sorted(spans)


def latency(score: Scorecard, scratch: Path | None) -> None:
    """Each collection is paired with the rest after it, so a machine whose speed drifts favours neither."""
    with scratch_lab(scratch, ELSEWHERE) as lab:
        for group in "abc":
            lab.create_group(group, keep_all="120s", keep="none")
        host = lab.protect(*(f"{group}/v" for group in "abc"), size=256 * MiB)
        lab.load(host, rate="30MB/s", duration="150s").wait()
        load = lab.load(host, rate="30MB/s", duration="40m")
        load.wait(timeout=3000)
        writes, spans = load.writes(), collections_in_logs(lab)
    writes = np.sort(writes[writes["length"] <= 65536], order="due")
    due, waits = np.ascontiguousarray(writes["due"]), (writes["ended"] - writes["due"]) / 1e6

    def between(start: int, end: int) -> npt.NDArray[np.float64]:
        first, last = np.searchsorted(due, (start, end))
        return waits[int(first) : int(last)]

    # The scrub and the store's deleting trail a collection, so the second after it counts as neither.
    pairs = [
        (between(began, ended), between(ended + SECOND, following))
        for (began, ended), (following, _) in pairwise(spans)
        if due[0] < began and following < due[-1]
    ]

    def p99s(chosen: Iterable[int]) -> list[float]:
        return [float(np.percentile(np.concatenate(side), 99)) for side in zip(*(pairs[i] for i in chosen))]

    during, resting = p99s(range(len(pairs)))
    draws = np.random.default_rng(1).integers(len(pairs), size=(1000, len(pairs)))
    low, high = np.percentile([100 * (on / off - 1) for on, off in map(p99s, draws)], (2.5, 97.5))
    score.add("pairs of a collection and a rest", len(pairs))
    for name, side in zip(("during collections", "between them"), zip(*pairs)):
        score.add(f"writes {name}", sum(map(len, side)))
    score.add("p99 during collections", during, "ms")
    score.add("p99 between them", resting, "ms")
    score.add("collection moves it by", 100 * (during / resting - 1), "%", most=10)
    score.add("  with 95% confidence, at least", float(low), "%")
    score.add("  and at most", float(high), "%", most=10)


def time_collection(score: Scorecard, lab: Lab, writes: int) -> None:
    nodes = lab.names("node")
    lab.kill(*nodes)  # so that the reducer's cache is not counted
    for node in nodes:
        lab.start(node)
    for group in "abc":
        lab.wait(group, "shipped")
    pids = [process["pid"] for process in lab.processes("node")]
    memory, cpu, start = list(map(peak_memory, pids)), sum(map(cpu_seconds, pids)), time.monotonic()
    report = lab.json("gc", timeout=3600)
    score.add(f"{writes} writes: objects", report["live_objects"])
    score.add("  time", time.monotonic() - start, "s")
    score.add("  CPU of all nodes", sum(map(cpu_seconds, pids)) - cpu, "s")
    score.add(
        "  most memory added to a node", max(peak_memory(p) - m for p, m in zip(pids, memory)) / MB, "MB"
    )


def scale(score: Scorecard, scratch: Path | None) -> None:
    with scratch_lab(scratch, journal_size="512MiB") as lab:
        for group in "abc":
            lab.create_group(group)
        host = lab.protect(*(f"{group}/v" for group in "abc"), size=256 * MiB)
        done = 0
        for writes in (1_000_000, 10_000_000):
            lab.load(host, bytes=512 * (writes - done), sizes=512, align=512, depth=128).wait(3600)
            done = writes
            for group in "abc":
                lab.wait(group, "shipped")
            time_collection(score, lab, writes)


def idle(score: Scorecard, scratch: Path | None) -> None:
    with scratch_lab(scratch) as lab, ThreadPoolExecutor(8) as pool:
        groups = [f"g{index}" for index in range(400)]
        list(pool.map(lab.create_group, groups))
        hosts = [lab.protect(*(f"{group}/v" for group in groups[i::8]), size=MiB) for i in range(8)]
        lab.load(*hosts, bytes="40MB", sizes=BLOCK).wait()
        list(pool.map(lambda group: lab.wait(group, "shipped"), groups))
        before, seconds = lab.status()["store"], 240
        time.sleep(seconds)
        after = lab.status()["store"]
        score.add(
            "400 idle groups upload",
            (after["uploaded_bytes"] - before["uploaded_bytes"]) / seconds / 1000,
            "KB/s",
            most=10,
        )
        score.add("  in requests a second", (after["requests"] - before["requests"]) / seconds)


def main() -> int:
    cases = {case.__name__: case for case in (steady, latency, scale, idle)}
    parser = parser_for(__doc__)
    parser.add_argument("case", choices=cases)
    args = parser.parse_args()
    score = Scorecard()
    cases[args.case](score, args.scratch)
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
