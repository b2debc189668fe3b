"""A follower is cut off while its answer to a large write is on the way. The leader has nothing
unacknowledged on its links, so it keeps trusting them, while the far end backs off. A move back onto that
node just after the cut has healed uses those links, and writes wait until the copy counts as late, after 1.2
s.

Right: a move costs under 1 s. Needs root: it runs in a network namespace of its own. CONTROL=1 cuts the
follower off before the write reaches it.
"""

import os
import subprocess
import threading
import time
import tomllib

from case_lab import Lab, MiB, main, say, sh


@main
def scenario():
    sh("ip", "link", "set", "lo", "up")
    with Lab("--store-latency", "5ms") as lab:
        leader, cut = lab.nodes[:2]
        port = tomllib.loads((lab.home / "config" / f"{cut}.toml").read_text())["node"]["address"].split(":")[
            1
        ]
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", leader, cut)
        lab.protect("h", f"g/v={lab.primary('v', bytes(4 * MiB))}")
        lab.varve("wait", "g", "--protected")
        handle, waits = lab.connect("h", "g/v"), []

        def write():
            began = time.monotonic()
            handle.pwrite(os.urandom(200 << 10), 0)
            return time.monotonic() - began

        def rule(text):
            subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

        for _ in range(7):
            for _ in range(20):
                write()
            # The write and its bare acknowledgements still pass, and the answer does not. Then nothing does.
            rule(
                f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp sport {port} ip length"
                " > 52 drop; }; }"
            )
            if os.environ.get("CONTROL"):
                rule(f"add rule inet cut in tcp dport {port} drop")
            rest = threading.Timer(
                0.05,
                rule,
                [f"add rule inet cut in tcp sport {port} drop; add rule inet cut in tcp dport {port} drop"],
            )
            rest.start()
            began = time.monotonic()
            write()
            rest.join()
            time.sleep(began + 7 - time.monotonic())
            rule("delete table inet cut")
            time.sleep(1)
            move, longest = lab.spawn("group", "move", "g", leader, cut), 0
            while move.poll() is None or time.monotonic() < began + 11:
                longest = max(longest, write())
                time.sleep(0.02)
            waits.append(round(longest, 2))
            say("longest wait:", waits[-1], "s; now on", lab.show("g")["journal_nodes"])
            time.sleep(3)
            lab.varve("group", "move", "g", leader, cut)
        slow = sum(wait > 1.1 for wait in waits)
        return slow >= 2, f"{slow} of {len(waits)} moves held a write for over a second: {waits}"
