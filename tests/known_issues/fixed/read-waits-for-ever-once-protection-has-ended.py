"""An application goes on from a restored device with `--from`. Before the check has ended, an administrator
deletes the group, and shuts the cluster down. Writes pass through, but a read of an unchecked range waits for
ever, though this is a `gap` group, and `varve bypass` exits with 0. A restart of the splitter does not help.

Right: the application sees nothing.
"""

import os
import subprocess
import threading
import time

from case_lab import Lab, MiB, main, overwrite

SIZE = 65536 * MiB  # So that the check runs behind the application, as with any real disk. It is sparse.


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
        content, at = os.urandom(65536), SIZE - MiB
        os.truncate(disk := lab.primary("v", b""), SIZE)
        overwrite(disk, content, at)
        old = lab.protect("old", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        old.terminate()
        old.wait()
        device = subprocess.check_output(["losetup", "--find", "--show", disk], text=True).strip()
        lab.protect("new", "--from", "g@latest", f"g/v={device}")
        lab.varve("group", "delete", "g", "--yes")
        while "IS NOT PROTECTED" not in lab.log("new"):
            time.sleep(0.1)
        lab.kill(*lab.nodes)
        lab.write("new", "g/v", 0, content)
        lab.varve("bypass", "--state", lab.dir / "new.state", "--yes")

        client, read = lab.connect("new", "g/v"), []
        reader = threading.Thread(target=lambda: read.append(bytes(client.pread(65536, at))), daemon=True)
        reader.start()
        reader.join(30)
        return read != [content], f"a write went through, and a read {'too' if read else 'waited for 30 s'}"
