"""A moment is served through the cluster. The store stops taking one node's keys, as when its temporary keys
expire, or a change of keys missed it. The two other nodes read the store well. But `serve` keeps to the node
that first answered its ping, so if that is the one, every read fails with EPERM for as long as its keys are
wrong. The case gives each node wrong keys in turn.

Right: the reads go to another node. CONTROL=1 leaves the keys alone.
"""

import os
import re
import time

import nbd

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--set", "node.upload_cache=0") as lab:
        lab.varve("group", "create", "g")
        content = os.urandom(96 * MiB)
        lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        assert lab.listens(
            "past", lab.spawn("serve", "g@latest", "--listen", f"unix:{lab.dir}/past.sock", log="past")
        )
        client, places, failed = lab.connect("past", "g/v"), iter(range(95 * MiB, 0, -3 * MiB)), {}
        for name in lab.nodes:
            config = next(
                path for path in lab.home.rglob("*.toml") if name in path.parts or path.stem == name
            )
            sound = config.read_text()
            if not os.environ.get("CONTROL"):
                config.write_text(re.sub(r"(secret_key *= *['\"])", r"\1old", sound))
            time.sleep(7)
            errors = []
            for _ in range(10):
                at = next(places)
                try:
                    assert client.pread(4096, at) == content[at : at + 4096]
                except nbd.Error as error:
                    errors.append(error.errno)
                time.sleep(1)
            say(f"the turn of {name}: {len(errors)} of 10 reads failed {set(errors) or ''}")
            if errors:
                failed[name] = len(errors)
            config.write_text(sound)
        return failed, f"reads that failed while two nodes of three could read the store: {failed}"
