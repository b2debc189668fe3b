"""A host dies in the middle of a rollback, and its volume is retired, as the manual says to do. The host
returns after all, with its old command line. Its note says that the primary is half rolled back. The splitter
forgets that, serves the mix, and protects it: `latest` restores it with exit 0.

Right: such a primary is refused, as a running splitter refuses it, or its rollback is finished. With
CONTROL=1 the volume is not retired.
"""

import os
import time

import nbd

from case_lab import Lab, MiB, differing, main, say


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        before, after = os.urandom(48 * MiB), os.urandom(48 * MiB)
        disk = lab.primary("v", before)
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "before")
        lab.write("h", "g/v", 0, after)
        changed = disk.stat().st_mtime_ns
        command = lab.spawn("rollback", "g@before")
        while disk.stat().st_mtime_ns == changed:
            assert command.poll() is None
        time.sleep(0.02)
        splitter.kill()
        splitter.wait()
        command.kill()
        mix = disk.read_bytes()
        assert mix not in (before, after)
        say("the host dies;", differing(mix, after), "of", len(mix) // 4096, "blocks have gone back")
        if not os.environ.get("CONTROL"):
            lab.varve("volume", "retire", "g/v", "--yes")
            say("its volume is retired")
        splitter = lab.protect("h", f"g/v={disk}", wait=False)
        lab.listens("h", splitter)
        lab.varve("wait", "g", "--protected", "--timeout", "30s", check=False)
        print(lab.log("h"), end="")
        try:
            client = lab.connect("h", "g/v")
        except nbd.Error:
            return 0, "the primary is not served"
        served = b"".join(bytes(client.pread(16 * MiB, at)) for at in range(0, len(mix), 16 * MiB))
        code, images = lab.restore("g@latest")
        return (
            served not in (before, after),
            (
                f"served a mix: {served not in (before, after)}; latest (exit {code}) is that mix:"
                f" {images.get('v') == mix}"
            ),
        )
