"""A group has 4,096 bookmarks, which is the documented limit. `rollback` is refused, since it cannot make its
own `before-rollback` bookmark. With CONTROL=1 the group has 4,095. Right: everything works at the limit.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from case_lab import Lab, main, say


@main
def scenario():
    count = 4095 if os.environ.get("CONTROL") else 4096
    with Lab("--store-latency", "1ms-5ms") as lab:
        good = os.urandom(4096)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', good)}")
        lab.varve("wait", "g", "--protected")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda i: lab.varve("bookmark", "create", "g", f"b{i}"), range(count)))
        lab.write("h", "g/v", 0, os.urandom(4096))
        done = lab.varve("rollback", "g@b0", check=False)
        say(done.stdout.strip(), done.stderr.strip())
        return (
            done.returncode != 0 or (lab.dir / "v.img").read_bytes() != good,
            f"with {count} bookmarks, rollback exited with {done.returncode}",
        )
