"""A tier keeps a period's point until the whole period is too old, so its oldest point can be older than its
span. `apply` makes the tier finer, as from 30d:365d to 1d:365d. It asks nothing, and reports
`shortens_retention: false`. The next collection drops that oldest point, which the old policy would have kept
for up to a period more.

Right: the point stays for as long as it would have, or `apply` asks first. CONTROL=1 applies the old tier.
"""

import json
import os
import time

from case_lab import Lab, MiB, main, say, stamp

PERIOD = 40


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:

        def apply(every):
            file = lab.dir / "groups.toml"
            file.write_text(f'[[group]]\nname = "g"\nkeep_all = "2s"\nkeep = ["{every}s:{PERIOD}s"]\n')
            return lab.varve("apply", file, "--json", check=False)

        def collect_at(when):
            time.sleep(max(0, when - time.time()))
            lab.write("h", "g/v", 0, os.urandom(MiB))
            lab.varve("wait", "g", "--shipped")
            lab.varve("gc")

        apply(PERIOD).check_returncode()
        content = os.urandom(MiB)
        lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected")
        start = (int(time.time()) // PERIOD + 1) * PERIOD
        point = f"g@{stamp(start * 10**9)}"
        collect_at(start + 1)
        collect_at(start + PERIOD + 12)
        assert lab.restore(point)[1]["v"] == content

        done = apply(PERIOD if os.environ.get("CONTROL") else 2)
        said = [group["shortens_retention"] for group in json.loads(done.stdout).get("changed", [])]
        say(f"apply without --yes: exit {done.returncode}, shortens_retention: {said}")
        collect_at(0)
        code, images = lab.restore(point)
        assert time.time() < start + 2 * PERIOD, "too slow: the old policy has let it go too"
        return images.get("v") != content, f"the oldest point's restore exits with {code}"
