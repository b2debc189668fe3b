"""A group has 129 small volumes, far below the limit of 1,024. `drill --files` fails: "512 clients are
connected already". Each nbdfuse opens four connections to the command's own server, which allows 512, or two
for each volume. `bisect --files` and `mount` show their files the same way. With CONTROL=1 the group has 128
volumes.

Right: the drill passes, and its command reads every volume. Needs root, for a mount namespace.
"""

import json
import os
import shutil
import time

from case_lab import Lab, main, say


@main
def scenario():
    count = 128 if os.environ.get("CONTROL") else 129
    assert shutil.which("nbdfuse")
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", *[f"g/v{i}={lab.primary(f'v{i}', os.urandom(4096))}" for i in range(count)])
        while len(json.loads(lab.varve("volume", "list", "g", "--json").stdout)) < count:
            time.sleep(0.2)
        lab.varve("wait", "g", "--protected", "--shipped")
        compare = (
            f'for i in $(seq 0 {count - 1}); do cmp "$VARVE_IMAGES/v$i.img" "{lab.dir}/v$i.img" || exit 1;'
            " done"
        )
        done = lab.varve("drill", "g", "--files", "--", "sh", "-c", compare, check=False)
        say(done.stdout.strip(), done.stderr.strip()[-300:])
        return done.returncode != 0, f"drill --files of {count} volumes exited with {done.returncode}"
