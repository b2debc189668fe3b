"""`restore --to` is under way, and `serve --writable` has a client, when another person deletes their group.
The deletion mentions no reader, and `gc` says that running restores hold some history. But the restore fails
with "there is no group", leaving no image, and the client gets I/O errors.

Right: a command that reads through the cluster keeps its moment until it ends, or the deletion is refused, as
it is beside a fill. CONTROL=1 deletes nothing.
"""

import os
import time

import nbd
from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        content = os.urandom(64 * MiB)
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        splitter.terminate()
        splitter.wait()

        server = lab.spawn("serve", "g@latest", "--writable", "--listen", f"unix:{lab.dir}/s.sock", log="s")
        assert lab.listens("s", server), lab.log("s")
        client = lab.connect("s", "g/v")
        assert client.pread(4096, 0) == content[:4096]

        lab.lab("store", "--store-bandwidth", "4MB/s")
        image = lab.dir / "out/v.img"
        restore = lab.spawn("restore", "g@latest", "--to", image.parent, log="r")
        while not (image.parent / ".varve-restore").exists():
            assert restore.poll() is None, lab.log("r")
            time.sleep(0.1)
        time.sleep(3)
        if not os.environ.get("CONTROL"):
            say("group delete exits with", lab.varve("group", "delete", "g", "--yes", check=False).returncode)
        say(lab.varve("gc").stdout.splitlines()[-1])
        code = restore.wait(120)
        say(lab.log("r").splitlines()[-1])
        try:
            reads = client.pread(4096, 40 * MiB) == content[40 * MiB :][:4096]
        except nbd.Error:
            reads = False
        is_whole = image.exists() and image.read_bytes() == content
        return code or not is_whole or not reads, (
            f"the restore exits with {code}, its image is there: {is_whole}, the served moment reads: {reads}"
        )
