"""`varve gc` is run more often than collection would run by itself, as from cron. Only routine collections
scrub, and each `gc` puts those off, so the scrub never runs and nothing says so. A damaged pack is found
within seconds once the `gc` runs stop.

Right: it is found meanwhile too (retention.md: the scrub "reads every pack and every timeline object once in
about 30 days"). With CONTROL=1 no `gc` is run during the wait.
"""

import os
import time

from case_lab import Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve("gc")
        (pack,) = (lab.home / "data/store/objects/varve/packs").iterdir()
        overwrite(pack, b"rot", 5000)

        def is_found(seconds, step):
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                step()
                time.sleep(1)
                if b"rot" != pack.read_bytes()[5000:5003]:  # It was put back from the node's copy.
                    return True
            return False

        lab.varve("gc")
        # A collection every 10 s, and each scrubs one pack at least.
        lab.varve("group", "set", "g", "--keep-all", "100s", "--yes")
        with_gc = is_found(80, lambda: os.environ.get("CONTROL") or lab.varve("gc"))
        say("found while gc ran every few seconds:", with_gc)
        assert with_gc or is_found(60, lambda: None), "the scrub never finds it"
        return (
            not with_gc,
            (
                "the scrub found the damage"
                f" {'between the runs of gc' if with_gc else 'only after the runs of gc had stopped'}"
            ),
        )
