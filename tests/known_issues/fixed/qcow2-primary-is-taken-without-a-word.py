"""A guest's disk is a qcow2 file, as libvirt makes them, and `protect` is given that file. It exports the
container's bytes, at the file's present length, and says `protected`. Opened as raw, as the manual shows,
it is not the guest's disk. Opened as qcow2, the first write to a new cluster fails with ENOSPC, on a host
with room. Neither the splitter nor the manual mentions the format.

Right: the guest's write works, or the splitter warns or refuses. CONTROL=1 has a qcow2 file of its full
length.
"""

import os
import subprocess

from case_lab import Lab, main, say, sh


def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        disk = lab.dir / "guest.img"
        sh(
            "qemu-img",
            "create",
            "-q",
            "-f",
            "qcow2",
            *(["-o", "preallocation=metadata"] if os.environ.get("CONTROL") else []),
            disk,
            "1G",
        )
        sh("qemu-io", "-f", "qcow2", "-c", "write -q -P 7 0 4M", disk)
        if not lab.listens("h", lab.protect("h", f"g/v={disk}", wait=False)):
            assert "qcow2" in lab.log("h"), lab.log("h")
            return 0, "it is refused"
        lab.varve("wait", "g", "--protected")
        uri = f"nbd+unix:///g/v?socket={lab.dir}/h.sock"
        done = subprocess.run(
            ["qemu-io", "-f", "qcow2", "-c", "write -P 8 100M 1M", uri], capture_output=True, text=True
        )
        say(done.stdout, done.stderr)
        warns = "qcow2" in lab.log("h") + lab.varve("status").stdout
        return (
            done.returncode and not warns,
            f"the guest's write exits with {done.returncode}; {'a' if warns else 'no'} warning",
        )


main(scenario)
