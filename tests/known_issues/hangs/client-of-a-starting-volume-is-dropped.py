"""A host starts while the cluster is out of reach. One volume starts alone, so the splitter listens; another
waits for the cluster. That one's client is cut off after 60 s, so QEMU fails to start. Right: "a client of a
volume that is still starting waits". CONTROL=1 brings the cluster back after 30 s.
"""

import os
import signal
import subprocess
import time

from case_lab import Lab, MiB, main


OUTAGE = 30 if os.environ.get("CONTROL") else 70


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        lab.varve("group", "create", "alone", "--on-overload", "gap")
        volumes = [f"{group}/v={lab.primary(group, bytes(MiB))}" for group in ("g", "alone")]
        splitter = lab.protect("h", *volumes)
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "alone", "--protected")
        splitter.terminate()
        splitter.wait()
        lab.signal(signal.SIGSTOP, *lab.nodes)
        try:
            lab.protect("h", *volumes)
            client = subprocess.Popen(
                ["qemu-io", "-f", "raw", "-c", "read 0 4k", f"nbd+unix:///g/v?socket={lab.dir}/h.sock"]
            )
            lab.children.append(client)
            time.sleep(OUTAGE)
        finally:
            lab.signal(signal.SIGCONT, *lab.nodes)
        code = client.wait(60)
        return code, f"the cluster came back after {OUTAGE} s, and the waiting client exited with {code}"
