"""A host serves a `slow` and a `gap` group on TCP, and the cluster stalls. The slow group's client sends a
write of 256 KiB, gives up, closes, and tries again. At 512 such connections every new client is refused.

Right: the gap group still takes a client. CONTROL=1 sends writes of 4 KiB, whose hang-ups arrive.
"""

import os
import signal
import socket
import time

import nbd
from case_lab import Lab, MiB, main, say


WRITE = 4096 if os.environ.get("CONTROL") else 256 * 1024


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "slow")
        lab.varve("group", "create", "gap", "--on-overload", "gap", "--max-stall", "1s")
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            listen = f"127.0.0.1:{probe.getsockname()[1]}"
        splitter = lab.spawn(
            "protect",
            "--state",
            lab.dir / "state",
            "--listen",
            listen,
            f"slow/v={lab.primary('a', bytes(MiB))}",
            f"gap/v={lab.primary('b', bytes(MiB))}",
            config="host.toml",
            log="h",
        )
        while lab.log("h").count("is protected") < 2 or "serving" not in lab.log("h"):
            assert splitter.poll() is None
            time.sleep(0.1)

        def files():
            return len(os.listdir(f"/proc/{splitter.pid}/fd"))

        content = nbd.Buffer.from_bytearray(bytearray(b"x" * WRITE))

        def try_to_write(patience):
            handle = nbd.NBD()
            handle.connect_uri(f"nbd://{listen}/slow/v")
            handle.aio_pwrite(content, 0)
            handle.poll(patience)

        lab.signal(signal.SIGSTOP, *lab.nodes)
        say("the cluster stalls")
        try:
            try_to_write(500)
            time.sleep(0.5)
            before, made = files(), 0
            try:
                while made < 530:
                    try_to_write(1)
                    made += 1
            except nbd.Error:
                pass
            time.sleep(5)
            say(f"{made} tries were given up. 5 s later the splitter has {files() - before} more open files")
            try:
                handle = nbd.NBD()
                handle.connect_uri(f"nbd://{listen}/gap/v")
                handle.pwrite(b"y" * 4096, 0)
            except nbd.Error as error:
                say(lab.log("h").splitlines()[-1])
                return 1, f"a client of the gap group is refused, with no client connected: {error}"
            return 0, "the gap group's client is served"
        finally:
            lab.signal(signal.SIGCONT, *lab.nodes)
