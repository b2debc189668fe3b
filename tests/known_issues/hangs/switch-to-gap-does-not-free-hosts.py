"""The store is down, the journals are full, and the writes of a `slow` group wait. The operator sets
`--on-overload gap`.
The command succeeds, and `group show` has the new policy. But the splitter may go alone only after the log
has saved its vouch, and that record stands behind the waiting write. So the host waits for as long as the
outage lasts.

Right: the write is answered about `--max-stall` later, inside a gap. Or the command says that it cannot take
effect. CONTROL=1 makes it a `gap` group from the start, with `--max-stall 30s`.
"""

import os
import threading
import time

import nbd

from case_lab import BEGAN, Lab, MiB, main, say


def scenario():
    with Lab("--store-list-delay", "1s") as lab:
        lab.varve(
            "group",
            "create",
            "g",
            *(["--on-overload", "gap", "--max-stall", "30s"] if os.environ.get("CONTROL") else []),
        )
        lab.protect("host", f"g/v={lab.primary('v', bytes(4 * MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.lab("store", "--store-errors", "1")
        handle, last = lab.connect("host", "g/v"), [time.monotonic()]

        def write():
            try:
                while True:
                    handle.pwrite(os.urandom(MiB), 0)
                    last[0] = time.monotonic()
            except nbd.Error:
                pass

        threading.Thread(target=write, daemon=True).start()
        while time.monotonic() - last[0] < 12:
            assert time.monotonic() - BEGAN < 110, "the journals did not fill"
            time.sleep(1)
        done = lab.varve(
            "group", "set", "g", "--on-overload", "gap", "--max-stall", "1s", "--yes", check=False
        )
        say(f"group set: exit {done.returncode}:", (done.stdout + done.stderr).strip())
        if done.returncode:
            return 0, "refused"
        changed = time.monotonic()
        while time.monotonic() - changed < 60 and last[0] < changed:
            time.sleep(1)
        print(lab.varve("group", "show", "g").stdout)
        stuck = last[0] < changed
        return (
            stuck,
            "the write still waits 60 s later"
            if stuck
            else f"answered after {time.monotonic() - changed:.0f} s",
        )


main(scenario)
