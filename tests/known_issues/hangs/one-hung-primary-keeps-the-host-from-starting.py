"""A host has two volumes. One primary is a file on a file system that hangs for 30 s, as a hard NFS mount
does. (Here: a paused FUSE server.) The splitter starts meanwhile. It opens its primaries one by one on its
event loop, so it serves neither volume, and says nothing, until the hang ends.

Right: the sound volume is served after 5 s, as hosts.md says. It needs root and nbdfuse. CONTROL=1 leaves the
file system running.
"""

import os
import signal
import subprocess
import threading
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab() as lab:
        (lab.dir / "fuse").mkdir()
        backing = lab.primary("backing", bytes(MiB))
        fuse = subprocess.Popen(
            [
                "nbdfuse",
                "-P",
                lab.dir / "ready",
                lab.dir / "fuse/disk",
                "[",
                "qemu-nbd",
                "-f",
                "raw",
                backing,
                "]",
            ],
            stderr=subprocess.DEVNULL,
        )
        back = threading.Timer(30, fuse.send_signal, (signal.SIGCONT,))
        try:
            for _ in range(100):
                time.sleep(0 if (lab.dir / "ready").exists() else 0.1)
            for group in ("remote", "local"):
                lab.varve("group", "create", group)
            volumes = f"local/v={lab.primary('local', bytes(MiB))}", f"remote/v={lab.dir}/fuse/disk"
            splitter = lab.protect("h", *volumes)
            for group in ("remote", "local"):
                lab.varve("wait", group, "--protected")
            splitter.terminate()
            splitter.wait()
            if not os.environ.get("CONTROL"):
                fuse.send_signal(signal.SIGSTOP)
                say("one primary's file system hangs")
                back.start()
            began = time.monotonic()
            lab.protect("h", *volumes)
            lab.connect("h", "local/v").pread(4096, 0)
            waited = time.monotonic() - began
            return waited > 20, f"the sound volume was served {waited:.1f} s after the splitter's start"
        finally:
            back.cancel()
            fuse.send_signal(signal.SIGCONT)
            for child in lab.children:
                child.kill()
                child.wait()
            subprocess.run(["umount", "--lazy", lab.dir / "fuse"])
            fuse.terminate()
            fuse.wait()
