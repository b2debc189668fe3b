"""A database on a fill first replays its log, and so writes a page that the old disk got too. It writes five
new pages, and the fill is killed within the second. At the next run the fill's path leads to the old disk,
which is served without those flushed writes.

Right: the old disk is refused. CONTROL=1 leaves over a second between the writes.
"""

import os
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        old, page = lab.primary("old", os.urandom(8 * MiB)), os.urandom(4096)
        splitter = lab.protect("h", f"g/v={old}")
        lab.varve("wait", "g", "--protected")
        lab.write("h", "g/v", 0, page)  # The page is in the database's log, and not yet at its place.
        lab.varve("bookmark", "create", "g", "b")
        lab.write("h", "g/v", 7 * MiB, page)
        splitter.terminate()
        splitter.wait()

        path = lab.dir / "disk"
        path.symlink_to(lab.primary("new", bytes(8 * MiB)))
        fill = ["serve", "g@b", "--listen", f"unix:{lab.dir}/f.sock", "--state", lab.dir / "fill"]
        server = lab.spawn(*fill, "--fill", f"v={path}", "--yes", log="f")
        assert lab.listens("f", server), lab.log("f")
        client, written = lab.connect("f", "g/v"), {n * MiB: os.urandom(4096) for n in range(1, 6)}
        client.pwrite(page, 7 * MiB)
        client.flush()
        for at, content in written.items():
            time.sleep(1.1 if os.environ.get("CONTROL") else 0)
            client.pwrite(content, at)
            client.flush()
        server.kill()
        server.wait()

        path.unlink()
        path.symlink_to(old)
        server = lab.spawn(*fill, "--fill", f"v={path}", log="f")
        if not lab.listens("f", server):
            return 0, f"it was refused: {lab.log('f').splitlines()[-1]}"
        client = lab.connect("f", "g/v")
        lost = sum(client.pread(4096, at) != content for at, content in written.items())
        return lost, f"{lost} of {len(written)} flushed writes read back as older bytes"
