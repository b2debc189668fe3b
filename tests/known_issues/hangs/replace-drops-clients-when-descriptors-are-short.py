"""A splitter runs under `ulimit -n 1024` and serves 512 connections, which is the documented limit. It has
480 descriptors to spare. `protect --replace` needs a second descriptor for each client. When they run out,
the old splitter drops the remaining clients, and the replacement goes ahead: their next requests fail. With
CONTROL=1 the limit is 2048.

Right: no request fails. The replacement works, or is refused and the old splitter serves on.
"""

import os
import resource
import time

import nbd

from case_lab import Lab, MiB, main, say


@main
def scenario():
    limit = 2048 if os.environ.get("CONTROL") else 1024
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        volume = f"g/v={lab.primary('v', bytes(4 * MiB))}"
        old = lab.protect("h", volume)
        lab.varve("wait", "g", "--protected")
        resource.prlimit(old.pid, resource.RLIMIT_NOFILE, (limit, limit))
        clients = [lab.connect("h", "g/v") for _ in range(512)]

        def failures():
            failed = 0
            for i, client in enumerate(clients):
                try:
                    client.pwrite(b"x" * 4096, i * 4096)
                except nbd.Error:
                    failed += 1
            return failed

        assert failures() == 0
        say("the splitter has", len(os.listdir(f"/proc/{old.pid}/fd")), "descriptors open, of", limit)
        new = lab.protect("h", "--replace", volume, wait=False)
        deadline = time.monotonic() + 90
        while old.poll() is None and new.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
        failed = failures()
        say(*lab.log("h").strip().splitlines()[-3:])
        return (
            failed,
            (
                f"old splitter: exit {old.poll()}; new: exit {new.poll()}; {failed} of 512 clients' next"
                " writes failed"
            ),
        )
