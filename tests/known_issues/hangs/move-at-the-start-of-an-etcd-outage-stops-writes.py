"""etcd loses its quorum while a group is being moved, as the balancer and a drain also do. The move has
stopped the old epoch, and cannot swap the placement. All nodes are well and the journals are empty, but the
group's writes wait for the whole outage. It is a race, so the case tries up to forty times.

Right: writes go on while etcd is down. CONTROL=1 lets the moves end before each outage.
"""

import itertools
import os
import random
import signal
import threading
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        pairs, enough = itertools.cycle(itertools.permutations(lab.nodes, 2)), threading.Event()

        def move():
            while not enough.is_set():
                lab.varve("group", "move", "g", *next(pairs), check=False)

        pids = [member["pid"] for member in lab.processes("etcd").values()][:2]
        for attempt in range(1, 41):
            enough.clear()
            mover = threading.Thread(target=move)
            writer = threading.Thread(target=lab.write, args=("h", "g/v", 0, os.urandom(4096)), daemon=True)
            mover.start()
            time.sleep(1 + random.random())
            if os.environ.get("CONTROL"):
                enough.set()
                mover.join()
                time.sleep(0.3)
            try:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                enough.set()
                time.sleep(0.3)
                writer.start()
                writer.join(15)
                is_stuck = writer.is_alive()
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            mover.join()
            writer.join(20)
            if is_stuck:
                return 1, f"in outage {attempt} a write waited for all of its 15 s"
            time.sleep(1)
        return 0, "writes went on through forty outages"
