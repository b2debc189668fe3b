"""`restore --to` is killed while it renames its whole images. Some have their names, and the rest are left
hidden. The same command then refuses, since the first image "exists". Following its advice, to move that
away, downloads everything again.

Right: "all, or none", and "restore the same moment to the same folder, and it goes on". CONTROL=1 kills it
just before the first rename.
"""

import os
import time

from case_lab import Lab, main, say


VOLUMES = 200


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", *[f"g/v{n}={lab.primary(f'v{n}', os.urandom(4096))}" for n in range(VOLUMES)])
        while len(lab.show("g")["volumes"]) < VOLUMES:
            time.sleep(0.2)
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "b")
        for attempt in range(20):
            out = lab.dir / f"out{attempt}"
            out.mkdir()
            first = lab.spawn("restore", "g@b", "--to", out)
            while first.poll() is None and not (
                list(out.glob(".*/*.partial")) if os.environ.get("CONTROL") else len(os.listdir(out)) > 1
            ):
                pass
            first.kill()
            first.wait()
            if (named := len(list(out.glob("*.img")))) < VOLUMES:
                break
        assert named < VOLUMES, "the kill always came too late"
        again = lab.varve("restore", "g@b", "--to", out, check=False)
        say(again.stderr.strip())
        return (
            again.returncode,
            f"killed with {named} of {VOLUMES} images named; the same command then exits {again.returncode}",
        )
