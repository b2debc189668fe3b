"""A splitter is killed during a rollback of its six volumes, and started again at once. The rollback, which
takes seconds, then stands still for five minutes, and no volume is served. The nodes, the store and the host
are all well.

Right: it goes on as soon as the splitter is back. CONTROL=1 kills nothing.
"""

import os
import time

from case_lab import Lab, MiB, main, say

SIZE = 128 * MiB
NAMES = "abcdef"


def text():
    return b"".join(os.urandom(64).hex().encode() * 32 for _ in range(SIZE // 4096))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:

        def has_begun(name):
            with open(lab.dir / f"{name}.img", "rb") as disk:
                return disk.read(4096) != new[:4096]

        old, new = text(), text()
        lab.varve("group", "create", "g")
        volumes = [f"g/{name}={lab.primary(name, old)}" for name in NAMES]
        splitter = lab.protect("h", *volumes)
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "old")
        for name in NAMES:
            lab.write("h", f"g/{name}", 0, new)
        lab.varve("wait", "g", "--shipped")

        rollback = lab.spawn("rollback", "g@old")
        while not any(map(has_begun, NAMES)):
            assert rollback.poll() is None, lab.log("children")
            time.sleep(0.005)
        began = time.monotonic()
        if not os.environ.get("CONTROL"):
            splitter.kill()
            splitter.wait()
            lab.protect("h", *volumes, wait=False)
        code = lab.spawn(
            "wait", "g", "--protected", "--timeout", os.environ.get("PATIENCE", "90s"), log="w"
        ).wait()
        took = time.monotonic() - began
        say(*lab.log("children").splitlines()[-3:])
        back = sum((lab.dir / f"{name}.img").read_bytes() == old for name in NAMES)
        return code, f"after {took:.0f} s, {back} of {len(NAMES)} volumes have gone back"
