"""One paused client stops another volume's large requests, for as long as it stays paused.

`nbdcopy --request-size=32M` writes to one volume, and is suspended, as by Ctrl-Z. Two of its connections are
in the midst of a write, and their buffers fill the pool. `qemu-io` then reads 16 MiB from another volume of
the group, and gets no answer until `nbdcopy` is killed. The cluster and both primaries are well.

Right: one stuck client stops none of the host's other volumes.
CONTROL=1 kills `nbdcopy` instead of pausing it.
"""

import os
import signal
import subprocess
import time

from case_lab import Lab, MiB, main, say

PATIENCE = 45


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop")
        large = lab.primary("import", b"")
        os.truncate(large, 512 * MiB)
        lab.protect("a", f"shop/import={large}", f"shop/data={lab.primary('data', bytes(16 * MiB))}")
        lab.varve("wait", "shop", "--protected")
        uri = f"nbd+unix:///shop/{{}}?socket={lab.dir}/a.sock"
        source = lab.primary("source", b"x" * 512 * MiB)
        options = [
            f"--request-size={32 * MiB}",
            f"--queue-size={128 * MiB}",
            "--connections=4",
            "--threads=4",
        ]
        copy = subprocess.Popen(["nbdcopy", *options, source, uri.format("import")])
        lab.children.append(copy)
        while large.stat().st_blocks * 512 < 32 * MiB:
            assert copy.poll() is None
            time.sleep(0.001)
        copy.send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP)
        time.sleep(3)
        lab.write("a", "shop/data", 0, b"y" * 4096)
        say("a small write to the other volume works")

        reader = subprocess.Popen(["qemu-io", "-f", "raw", "-c", "read -q 0 16M", uri.format("data")])
        lab.children.append(reader)
        try:
            return reader.wait(PATIENCE), "the other volume's read is answered"
        except subprocess.TimeoutExpired:
            copy.kill()
            assert reader.wait(10) == 0
            return (
                1,
                f"the other volume's read waits for all of {PATIENCE} s, until the paused client is killed",
            )


main(scenario)
