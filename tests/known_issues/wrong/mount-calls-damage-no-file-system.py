"""The pack of one of two ext4 volumes is lost. `mount` (which needs root) says that the volume "has no file
system to mount", leaves it out of `left_out`, and exits 0. Right: it exits with 6, or its result names the
volume as left out. With CONTROL=1 no pack is lost, and the volume must be mounted.
"""

import json
import os
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say, sh


CONTROL = bool(os.environ.get("CONTROL"))


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")

        def packs():
            return set(lab.home.glob("data/store/objects/varve/packs/**/*+object"))

        for volume in "sound", "damaged":
            before, disk = packs(), lab.primary(volume, bytes(16 * MiB))
            sh("mkfs.ext4", "-q", disk)
            lab.protect(volume, f"g/{volume}={disk}")
            lab.varve("wait", "g", "--protected", "--shipped")
        for pack in () if CONTROL else packs() - before:
            pack.unlink()
        with open(lab.dir / "mount.log", "w") as log:
            mount = subprocess.Popen(
                [BIN / "varve", "mount", "g@latest", lab.dir / "mnt", "--json", "--from-store", lab.kit],
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        text = ""
        while not text.endswith("\n}\n") and (line := mount.stdout.readline()):
            text += line
        result = json.loads(text)
        mounted = CONTROL and (lab.dir / "mnt/damaged/lost+found").is_dir()
        time.sleep(1)
        mount.terminate()
        code = mount.wait(60)
        say([line[25:] for line in lab.log("mount").splitlines() if "warning" in line], result)
        return (
            code == 0 and not mounted and "damaged" not in json.dumps(result.get("left_out")),
            f"exit {code}, left_out: {result.get('left_out')}",
        )
