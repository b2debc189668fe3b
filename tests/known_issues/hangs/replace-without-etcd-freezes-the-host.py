"""etcd loses its quorum in the middle of `protect --replace`, after the old splitter has checked it and
before the new one has attached. Every request of the host then waits for etcd. It is a race, so the case
tries delays of up to 300 ms.

Right: the replacement works or is refused, and requests go on. CONTROL=1 lets each replacement end first.
"""

import os
import signal
import time

import nbd
from case_lab import Lab, MiB, main

PATIENCE = 20


def is_answered(client, seconds):
    client.aio_pread(nbd.Buffer(4096), 0)
    end = time.monotonic() + seconds
    while client.aio_in_flight() and time.monotonic() < end:
        client.poll(100)
    return not client.aio_in_flight()


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        volume = f"g/v={lab.primary('v', os.urandom(4 * MiB))}"
        old = lab.protect("h", volume)
        client = lab.connect("h", "g/v")
        pids = [member["pid"] for member in lab.processes("etcd").values()][:2]
        for delay in range(10, 301, 5):
            lab.varve("wait", "g", "--protected")
            new = lab.protect("h", "--replace", volume, wait=False)
            time.sleep(2 if os.environ.get("CONTROL") else delay / 1000)
            try:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(0.3)
                if not is_answered(client, PATIENCE):
                    return 1, f"etcd failed {delay} ms into a replacement, and a read waited all {PATIENCE} s"
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            while old.poll() is None and new.poll() is None:
                time.sleep(0.05)
            old = new if new.poll() is None else old
        return 0, "requests went on through every outage"
