"""One of a group's two hosts dies. Its volume is restored from `latest`, and the image is protected with
`--from g/v@latest`. The other host writes its own volume in between, as a live one does. Once the application
reads, the whole group's moments are refused and `latest` is held back, until the check ends. If the new host
dies first, as here, that lasts.

The image's mark has the group's position at the restore, which the other volume's write has moved on.

Right: moments during a check are exact if a restore had verified the disk. CONTROL=1 leaves that write out.
"""

import os
import time

from case_lab import Lab, MiB, main, overwrite, say


FAR = 400 << 30  # The file is sparse. Its length and the store's latency make the check last.


@main
def scenario():
    with Lab("--store-latency", "250ms-300ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        primary = lab.primary("v", b"")
        for offset in range(0, FAR + 1, 8 << 30):
            overwrite(primary, os.urandom(65536), offset)
        old = lab.protect("old", f"g/v={primary}")
        lab.protect("other", f"g/w={lab.primary('w', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.kill()
        lab.varve("restore", "g@latest", "--volume", "v", "--to", lab.dir / "new")
        if not os.environ.get("CONTROL"):
            lab.write("other", "g/w", 0, b"w" * 4096)
        new = lab.protect("new", "--from", "g/v@latest", f"g/v={lab.dir}/new/v.img")
        client = lab.connect("new", "g/v")
        client.pread(4096, FAR)
        client.pwrite(b"x" * 4096, 0)
        client.flush()
        new.kill()
        time.sleep(1)
        assert any(volume["checking"] for volume in lab.show("g")["volumes"]), "the check ended too soon"
        say(lab.varve("restore", "g@latest", "--to", lab.dir / "o").stderr)
        with open(lab.dir / "o/v.img", "rb") as image:
            lacks = image.read(4096) != b"x" * 4096
        return lacks, f"`latest` lacks a saved write: {lacks}"
