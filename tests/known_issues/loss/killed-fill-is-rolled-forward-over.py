"""A splitter is killed after bad, unflushed writes, and a fill puts a good point on its primary. The fill is
killed inside a client's write that its disk holds up for a second. The next start rolls the bad writes
forward over the filled primary.

Right: the primary keeps what the fill and its client wrote. CONTROL=1 lets that write end before the kill.
"""

import os
import subprocess
import time

import nbd

from case_lab import Lab, MiB, differing, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        right = os.urandom(16 * MiB)
        disk = lab.primary("v", right)
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lab.connect("h", "g/v").pwrite(os.urandom(MiB), 9 * MiB + 8192)
        splitter.kill()
        splitter.wait()

        options = ["--listen", f"unix:{lab.dir}/f.sock", "--state", lab.dir / "fill", "--yes"]
        fill = lab.spawn("serve", "g@good", *options, "--fill", f"v={disk}", log="f")
        while "filled:" not in lab.log("f"):
            assert fill.poll() is None, lab.log("f")
            time.sleep(0.1)
        slow = "inject=pwrite64,pwritev,pwritev2:delay_enter=1s:delay_exit=3s"
        trace = ["strace", "-f", "-o", "/dev/null", "-P", disk, "-e", slow, "-p", str(fill.pid)]
        lab.children.append(subprocess.Popen(trace, stderr=subprocess.PIPE))
        assert b"attached" in lab.children[-1].stderr.readline()
        page, client = os.urandom(4096), lab.connect("f", "g/v")
        cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(page)), 13 * MiB)
        right = right[: 13 * MiB] + page + right[13 * MiB + 4096 :]
        while disk.read_bytes() != right or (
            os.environ.get("CONTROL") and not client.aio_command_completed(cookie)
        ):
            client.poll(100)
        fill.kill()
        fill.wait()

        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        wrong = differing(disk.read_bytes(), right)
        return wrong, f"{wrong} pages of the filled primary have been overwritten"
