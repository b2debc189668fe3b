"""A client of `serve` that does not read its replies stops another volume's large reads.

One client asks for 32 MiB on each of two connections, and pauses. `qemu-io` then reads 16 MiB from another
volume of the moment, and gets no answer until the first client has gone.

Right: as on a splitter, the buffers of a client that does not read are freed, and the others go on.
CONTROL=1 does the same to the splitter.
"""

import os
import subprocess
import time

import nbd
from case_lab import Lab, MiB, main

PATIENCE = 30


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop")
        lab.protect(
            "live", *(f"shop/{name}={lab.primary(name, b'x' * 32 * MiB)}" for name in ("data", "wal"))
        )
        lab.varve("wait", "shop", "--protected")
        assert lab.listens("past", lab.spawn("serve", "shop@latest", "--listen", f"unix:{lab.dir}/past.sock"))
        server = "live" if os.environ.get("CONTROL") else "past"
        paused = [lab.connect(server, "shop/data") for _ in range(2)]
        for number in range(2):
            paused[number].aio_pread(nbd.Buffer(32 * MiB), 0)
        time.sleep(2)

        uri = f"nbd+unix:///shop/wal?socket={lab.dir}/{server}.sock"
        reader = subprocess.Popen(["qemu-io", "-r", "-f", "raw", "-c", "read -q 0 16M", uri])
        lab.children.append(reader)
        try:
            return reader.wait(PATIENCE), "the other volume's read is answered"
        except subprocess.TimeoutExpired:
            paused.clear()
            assert reader.wait(10) == 0
            return (
                1,
                f"the other volume's read waits for all of {PATIENCE} s, until the paused client has gone",
            )


main(scenario)
