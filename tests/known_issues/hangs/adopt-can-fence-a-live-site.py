"""The first site's nodes are paused while `adopt`, without `--fence`, asks whether the bucket's owner lives.
A cut from the store for those 7 s does the same. The living site is fenced for good, and its saved writes
never ship.

Right: a site that answers moments later goes on shipping. CONTROL=1 pauses nothing.
"""

import os
import signal

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as a:
        a.varve("group", "create", "g")
        a.protect("a", f"g/v={a.primary('v', os.urandom(MiB))}")
        a.varve("wait", "g", "--protected", "--shipped")
        with Lab("--kit", a.kit) as b:
            if not os.environ.get("CONTROL"):
                a.signal(signal.SIGSTOP, *a.nodes)
            adopted = b.varve("adopt", "--yes", check=False).returncode
            a.signal(signal.SIGCONT, *a.nodes)
            a.write("a", "g/v", 0, saved := os.urandom(MiB))
            a.varve("wait", "g", "--shipped", "--timeout", "25s", check=False)
            has_it = a.restore("g@latest", from_store=True)[1] == {"v": saved}
            return (
                not has_it,
                f"adopt exits with {adopted}, and the bucket {'has' if has_it else 'lacks'} the next write",
            )
