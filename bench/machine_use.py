"""Prints what this machine has spent so far, as a line of JSON each second, until it is stopped.

    /usr/bin/python3 -m bench.machine_use >use.jsonl

Every figure is a total in seconds or bytes. `ran` and `queued` go by a thread's name, or for a process's
first thread by the program's, with `loop` added. A thread is queued while it could run, but has no core.
"""

import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil


def main() -> None:
    ran: Counter[str] = Counter()
    queued: Counter[str] = Counter()
    seen: dict[Path, tuple[int, int]] = {}  # So that a thread which ends keeps what it spent.
    while True:
        for thread in Path("/proc").glob("[0-9]*/task/*"):
            with suppress(OSError):
                name = (thread / "comm").read_text().strip()
                name += " loop" if thread.name == thread.parents[1].name else ""
                running, waiting, _ = map(int, (thread / "schedstat").read_text().split())
                before = seen.get(thread, (0, 0))
                ran[name] += running - before[0]
                queued[name] += waiting - before[1]
                seen[thread] = running, waiting
        disks = psutil.disk_io_counters(perdisk=True).values()
        links = [link for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo"]
        sample = {
            "time": time.time(),
            "cores": psutil.cpu_count(),
            "cpu": psutil.cpu_times()._asdict(),
            "disk_busy": max(disk.busy_time for disk in disks) / 1000,
            "disk_written": max(disk.write_bytes for disk in disks),
            "disk_read": max(disk.read_bytes for disk in disks),
            # A tunnel's bytes cross two links, so these are the busiest link's.
            "sent": max(link.bytes_sent for link in links),
            "received": max(link.bytes_recv for link in links),
            "ran": {name: spent / 1e9 for name, spent in ran.items() if spent > 1e8},
            "queued": {name: spent / 1e9 for name, spent in queued.items() if spent > 1e8},
        }
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
