"""trial_steady.py RATE NODES HOSTS ROUNDS SETTING..."""
import sys, random, time
from bench.trial import choose, all_cpu, place
from bench.common import scratch_lab, ELSEWHERE
from lab.harness.programs import MiB
rate, nodes, nhosts, rounds, *settings = sys.argv[1:]
choose(settings[0] if "14=" in settings[0] else "-")
with scratch_lab(None, ELSEWHERE, nodes=int(nodes), journal_size="2GiB") as lab:
    groups = [f"g{i}" for i in range(2 * int(nodes))]
    for g in groups: lab.create_group(g)
    volumes = [f"{g}/{v}" for g in groups for v in ("data", "log")]
    hosts = [lab.protect(*volumes[i::int(nhosts)], size=32 * MiB) for i in range(int(nhosts))]
    for g in groups: lab.wait(g, "shipped")
    pids = [p["pid"] for p in lab.processes("node")] + [h.pid for h in hosts]
    shape = {"data": "rows", "volume_skew": 0.7, "skew": 0.3, "sequential": 0.3, "dependent": 0.2}
    def go(seconds): return lab.load(*hosts, rate=f"{rate}MB/s", duration=f"{seconds}s", threads=max(2, int(rate) // 75), seed=random.randrange(10**6), **shape).wait(timeout=100)
    go(8)
    rows = {s: [] for s in settings}
    for _ in range(int(rounds)):
        for s in random.sample(settings, len(settings)):
            choose(s); place(s, pids); before = sum(map(all_cpu, pids)); w = go(2)
            rows[s].append((w["latency_up_to_64k_ms"], (sum(map(all_cpu, pids)) - before) / w["bytes"] * 1e9))
    choose("-")
    for s, runs in rows.items():
        print("steady", rate, s, *(k + " " + "/".join(f"{r[0][k]:.1f}" for r in runs) for k in ("p50", "p99")), "cpu", "/".join(f"{r[1]:.0f}" for r in runs), flush=True)
