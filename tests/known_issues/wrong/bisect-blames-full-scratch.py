"""The folder for `bisect`'s throwaway writes is short of room (a small tmpfs, so this needs root). The
command's writes fail, as a database's recovery would, and `bisect` takes that for a bad moment. It exits 0
and names a good moment as the first that fails.

Right: it finds the real write, or ends with an error as it does after a failed read. With CONTROL=1 the tmpfs
has room enough.
"""

import json
import os
import sys

from case_lab import Lab, MiB, main, sh


# It "replays a log" whose length in MiB is the volume's first byte, and then calls the moment good if the
# second byte is zero.
JUDGE = """import nbd, os, sys
handle = nbd.NBD(); handle.connect_uri(f"nbd+unix:///g/v?socket={os.environ['VARVE_SOCKET']}")
length, broken = handle.pread(2, 0)
for at in range(length):
    handle.pwrite(b"r" * (1 << 20), (1 + at) << 20)
sys.exit(broken)"""


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(32 * MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "early")
        for length in range(1, 17):
            lab.write("h", "g/v", 0, bytes([length, length == 16]))
        small = lab.dir / "small"
        small.mkdir()

        def search(scratch):
            return lab.varve(
                "bisect",
                "g",
                "--good",
                "early",
                "--bad",
                "latest",
                "--json",
                "--scratch",
                scratch,
                "--",
                sys.executable,
                "-c",
                JUDGE,
                check=False,
            )

        right = json.loads(search(lab.dir).stdout)["first_bad"]
        sh(
            "mount",
            "-t",
            "tmpfs",
            "-o",
            "size=64M" if os.environ.get("CONTROL") else "size=6M",
            "tmpfs",
            small,
        )
        try:
            done = search(small)
        finally:
            sh("umount", small)
        if done.returncode:
            return 0, f"refused with {done.returncode}"
        found = json.loads(done.stdout)["first_bad"]
        return (
            found != right,
            f"exit 0; the first bad moment is {right}, and with little scratch it says {found}",
        )
