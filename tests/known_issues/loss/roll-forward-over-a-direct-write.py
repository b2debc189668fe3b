"""The splitter of a block device is killed while a database rewrites its hot pages. The application is then
run on the device itself for a moment: it rewrites those pages, and adds new ones. The next start rolls the
OLD hot pages forward over the new ones and keeps the added ones, so the primary is a mix that never existed,
and a comparison then copies that mix into history. The splitter had read some of those pages, and they held
bytes that the log never had. The second round does the same to pages that had been flushed. The manual: "It
never overwrites such a primary". Right: the primary is kept as it is. CONTROL=1 leaves the direct writes out.
"""

import os
import pathlib
import subprocess
import time

from case_lab import Lab, MiB, differing, main, overwrite, sh


HOT, PAGE = 40 * MiB, 4096


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        device = subprocess.check_output(
            ["losetup", "--find", "--show", lab.primary("v", os.urandom(64 * MiB))], text=True
        ).strip()
        try:
            splitter, lost = lab.protect("h", f"g/v={device}"), []
            for is_flushed in (False, True):
                lab.varve("wait", "g", "--protected")
                client = lab.connect("h", "g/v")
                for page in range(400):
                    client.pwrite(os.urandom(PAGE), HOT + page * PAGE)
                client.flush()
                (
                    client.pwrite(os.urandom(PAGE), 60 * MiB)
                    if is_flushed
                    else client.pwrite(os.urandom(400 * PAGE), HOT)
                )
                splitter.kill()
                splitter.wait()
                time.sleep(2)
                if not os.environ.get("CONTROL"):
                    overwrite(
                        device, os.urandom((1 if is_flushed else 400) * PAGE), HOT + 150 * PAGE * is_flushed
                    )
                    overwrite(device, os.urandom(MiB), 50 * MiB)
                left = pathlib.Path(device).read_bytes()
                splitter = lab.protect("h", f"g/v={device}")
                time.sleep(5)
                lost.append(differing(pathlib.Path(device).read_bytes(), left))
            print(lab.log("h"), end="")
            return (
                sum(lost),
                (
                    f"the roll forward put older bytes over {lost[0]} of 400 rewritten pages, and over"
                    f" {lost[1]} of 1 that had been flushed"
                ),
            )
        finally:
            sh("losetup", "--detach", device)
