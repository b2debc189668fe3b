"""Two groups share two nodes with the smallest journals, 64 MiB. Each gets one write of the largest size, 32
MiB, at the same time.
Each leader puts its own write in its own journal, and then has no room for the other's. Neither commits, so
neither ships, and nothing is ever freed. The store and both nodes are well, and `status` says to start the
nodes that are down.

Right: both writes are answered, or such journals or such writes are refused. CONTROL=1 sends the two writes
one after the other.
"""

import os
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say


def write(handle, content):
    try:
        handle.pwrite(content, 0)
    except nbd.Error as error:
        say(error)


def scenario():
    lab = Lab("--store-list-delay", "1s", nodes=2)
    lab.options[lab.options.index("--journal-size") + 1] = "64MiB"
    try:
        lab.__enter__()
    except AssertionError as refusal:
        if "journal" not in str(refusal):
            raise
        return 0, f"refused: {refusal}"
    try:
        for group in "ab":
            lab.varve("group", "create", group)
        lab.protect("host", *(f"{group}/v={lab.primary(group, bytes(32 * MiB))}" for group in "ab"))
        for group, nodes in ("a", lab.nodes), ("b", lab.nodes[::-1]):
            lab.varve("wait", group, "--protected")
            lab.varve("group", "move", group, *nodes)
        handles = [lab.connect("host", f"{group}/v") for group in "ab"]
        for attempt in range(10):
            writers = [
                threading.Thread(target=write, args=(handle, os.urandom(32 * MiB)), daemon=True)
                for handle in handles
            ]
            for writer in writers:
                writer.start()
                if os.environ.get("CONTROL"):
                    writer.join(60)
            deadline = time.monotonic() + 60
            for writer in writers:
                writer.join(max(0, deadline - time.monotonic()))
            if any(writer.is_alive() for writer in writers):
                print(lab.varve("status", check=False).stdout)
                return 1, f"in round {attempt + 1} the writes were not answered in 60 s"
            for group in "ab":
                lab.varve("wait", group, "--shipped")
            time.sleep(1)
        return 0, "all writes were answered"
    finally:
        lab.__exit__()


main(scenario)
