"""The store fails while a `--from` disk is checked, so a read of an unchecked range waits. The check ends all
the same, on checksums that the node has in memory. Other reads of that range are then answered at once, but
the first one waits for as long as the store is down, and keeps `--replace` from working.

Right: a read ends once its range is checked. CONTROL=1 reads only after the check.
"""

import os
import subprocess
import threading

from case_lab import Lab, MiB, main, overwrite

SIZE = 4096 * MiB  # So that the check runs behind the application, as with any real disk. It is sparse.


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        lab.varve("group", "create", "g")
        content, at = os.urandom(8 * MiB), SIZE - 8 * MiB
        for name in ("v", "medium"):
            os.truncate(disk := lab.primary(name, b"x" * 4096), SIZE)
            overwrite(disk, content, at)
        old = lab.protect("old", f"g/v={lab.dir}/v.img")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        device = subprocess.check_output(["losetup", "--find", "--show", disk], text=True).strip()
        lab.protect("new", "--from", "g@latest", f"g/v={device}")
        lab.kill("store")
        if os.environ.get("CONTROL"):
            lab.varve("wait", "g", "--checked", "--timeout", "120s")

        client, read = lab.connect("new", "g/v"), []
        reader = threading.Thread(target=lambda: read.append(bytes(client.pread(4096, at))), daemon=True)
        reader.start()
        lab.varve("wait", "g", "--checked", "--timeout", "120s")
        assert lab.connect("new", "g/v").pread(4096, at) == content[:4096]
        reader.join(30)
        return (
            read != [content[:4096]],
            f"30 s after the check, the first read {'has ended' if read else 'waits'}",
        )
