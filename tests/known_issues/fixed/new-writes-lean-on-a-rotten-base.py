"""A pack rots in its middle. New writes are stored as differences from it, since a base is checked only by
its last byte. They count as shipped, but cannot be restored.

Right: `latest` restores, as every byte of it was written after the rot. CONTROL=1 removes the pack instead.
"""

import os

from case_lab import Lab, MiB, main, overwrite


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        content = bytearray(os.urandom(MiB))
        lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        (pack,) = (lab.home / "data/store/objects/varve/packs").iterdir()
        pack.unlink() if os.environ.get("CONTROL") else overwrite(pack, bytes(512), MiB // 2)
        for at in range(100, MiB, 4096):
            content[at] ^= 1
        lab.write("h", "g/v", 0, bytes(content))
        lab.varve("wait", "g", "--shipped", "--timeout=2m")
        code, images = lab.restore("g@latest", from_store=True)
        return images != {"v": content}, f"after `wait --shipped`, latest exits with {code}"
