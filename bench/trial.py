"""Settings in turn, in one warm lab: trial.py JOB SUBJECT ROUNDS SETTING...   (a setting: - or 3=1,4=20)"""
import mmap, os, struct, sys, tempfile, time, subprocess, random
from contextlib import ExitStack
from pathlib import Path
import psutil
from bench.peers.__main__ import SUBJECTS
from bench.peers.fio import JOBS, Job, run_job
from bench.peers.subjects import VOLUME_SIZE, Setting

JOBS["deep128k"] = Job(("rw=write", "bs=128k", "iodepth=16"), volumes=4)
from functools import partial
from bench.peers.subjects import varve
SUBJECTS["busy"] = partial(varve, one_group=True, splitter_each=True)
path = Path("/dev/shm/varve-knobs")
if not path.exists(): path.write_bytes(bytes(256))
knobs = mmap.mmap(os.open(path, os.O_RDWR), 256)
def choose(setting):
    values = [0] * 64
    for pair in setting.split(","):
        if "=" in pair: values[int(pair.split("=")[0])] = int(pair.split("=")[1])
    knobs[:] = struct.pack("64i", *values)
def place(setting, pids):
    """pin: each loop has a core. apart: nothing else of the lab uses those cores."""
    every = set(range(os.cpu_count())); loops = [p for p in pids if psutil.Process(p).name() == "varve"]
    rest = every - set(range(len(loops))) if "apart" in setting else every
    me = psutil.Process()
    for process in [me, *me.children(True), *map(psutil.Process, pids)]:
        try:
            for thread in process.threads(): os.sched_setaffinity(thread.id, rest)
        except (OSError, psutil.Error): pass
    if "pin" in setting or "apart" in setting:
        for core, pid in enumerate(loops): os.sched_setaffinity(pid, {core})
def main_cpu(pid): return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e9
def all_cpu(pid): return sum(psutil.Process(pid).cpu_times()[:2])
if __name__ == "__main__":
  job, subject, rounds, *settings = sys.argv[1:]
  name, job = job, JOBS[job]
  choose(settings[0] if "14=" in settings[0] else "-")
  with ExitStack() as stack:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="peers-")))
    served = SUBJECTS[subject](Setting(stack, folder, job.volumes, 2200_000_000, False, "1"))
    run_job(job, served.uris, folder, VOLUME_SIZE, 1, 600_000_000); served.drain()
    rows = {s: [] for s in settings}
    for _ in range(int(rounds)):
      for s in random.sample(settings, len(settings)):
        choose(s); place(s, served.pids)
        before, total = [main_cpu(p) for p in served.pids], sum(map(all_cpu, served.pids))
        perf = os.environ.get("PERF") and subprocess.Popen(f"sleep .4; perf record -q -a -g -F 2999 -o {os.environ['PERF']} sleep 1", shell=True)
        out = run_job(job, served.uris, folder, VOLUME_SIZE, 1, 1500_000_000)
        busy = [(main_cpu(p) - b) / (out.bytes / out.mb_per_second / 1e6) for p, b in zip(served.pids, before)]
        perf and perf.wait()
        choose("-"); served.drain()
        rows[s].append((out, (sum(map(all_cpu, served.pids)) - total) / out.bytes * 1e9, busy))
    for s, runs in rows.items():
      f = lambda g: "/".join(f"{g(r):.0f}" for r in runs)
      print(name, subject, s, "MB/s", f(lambda r: r[0].mb_per_second), "p50", f(lambda r: r[0].p50_us), "p99", f(lambda r: r[0].p99_us), "cpu", "/".join(f"{r[1]:.1f}" for r in runs), "loops", *(f"{b*100:.0f}" for b in runs[-1][2] if b > .05), flush=True)
