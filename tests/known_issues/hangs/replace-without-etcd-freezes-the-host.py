"""etcd has lost its quorum, and a host's writes go on, as promised. Someone runs `varve protect --replace`
(`systemctl reload`). The old splitter detaches its volumes, and neither splitter can attach them again
without etcd. So every request of the host, reads too, hangs until etcd is back. Right: the replacement works,
or is refused while the old splitter serves on; either way requests wait only briefly. CONTROL=1 kills one
member only, so the quorum holds.
"""

import os
import time

import nbd

from case_lab import Lab, MiB, main, say


PATIENCE = 60


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        volume = f"g/v={lab.primary('v', os.urandom(4 * MiB))}"
        old = lab.protect("h", volume)
        lab.varve("wait", "g", "--protected")
        client = lab.connect("h", "g/v")
        dead = lab.etcd[: 1 if os.environ.get("CONTROL") else 2]
        lab.kill(*dead)
        time.sleep(3)
        client.pwrite(os.urandom(4096), 0)
        say("etcd has no quorum, and a write is acknowledged")
        new = lab.protect("h", "--replace", volume, wait=False)
        deadline = time.monotonic() + 40
        while new.poll() is None and old.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
        say(f"the new splitter's exit code is {new.poll()}, and the old one's {old.poll()}")

        def is_answered(seconds):
            began = time.monotonic()
            while client.aio_in_flight() and time.monotonic() < began + seconds:
                client.poll(100)
            return not client.aio_in_flight()

        try:
            client.aio_pread(nbd.Buffer(4096), 0)
            client.aio_pwrite(os.urandom(4096), 4096)
            answered, waiting = is_answered(PATIENCE), client.aio_in_flight()
            assert not client.aio_is_dead()
        except (nbd.Error, AssertionError):
            print(lab.log("h"))
            return 1, "the client was disconnected"
        print(lab.log("h"), end="")
        if answered:
            return 0, "requests went on"
        lab.start(*dead)
        return (
            1,
            (
                f"{waiting} of a read and a write still waited after {PATIENCE} s; once etcd was back they"
                f" were {'answered' if is_answered(30) else 'not answered'}"
            ),
        )
