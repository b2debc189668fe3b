"""While etcd is down, a write is saved and its moment is restored, with exit 0 and no warning. The nodes and
the host then go back to snapshots of their disks from before that write. The same moment now restores with
other bytes, and exit 0. Had etcd been up, it would be a gap.

Right: the same bytes or a refusal, or the first restore warns that it could not be recorded. CONTROL=1 leaves
etcd up. Needs root, for a loop device.
"""

import json
import os
import pathlib
import signal
import subprocess
import tempfile
import time

from case_lab import Lab, MiB, differing, main, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        image, folder = lab.dir / "host.ext4", lab.dir / "host"
        folder.mkdir()
        sh("truncate", "-s", "64M", image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "-o", "loop", image, folder)
        try:
            (folder / "state").mkdir()
            (lab.dir / "h.state").symlink_to(folder / "state")
            lab.varve("group", "create", "g")
            disk = folder / "v.img"
            disk.write_bytes(os.urandom(4 * MiB))
            splitter = lab.protect("h", f"g/v={disk}")
            lab.varve("wait", "g", "--protected", "--shipped")
            time.sleep(6)

            def restore(point):
                with tempfile.TemporaryDirectory(dir=lab.dir) as target:
                    done = lab.varve("restore", f"g@{point}", "--to", f"{target}/o", "--json", check=False)
                    answer = json.loads(done.stdout)
                    say(
                        f"restore {point}: exit {done.returncode}",
                        {key: answer.get(key) for key in ("unproven", "warnings", "error")},
                    )
                    return answer, None if done.returncode else pathlib.Path(target, "o/v.img").read_bytes()

            if not os.environ.get("CONTROL"):
                lab.kill(*lab.etcd)
            splitter.send_signal(signal.SIGSTOP)
            lab.snapshot(*lab.nodes)
            sh("sync", "-f", folder)
            sh("cp", "--sparse=always", image, lab.dir / "snapshot")
            splitter.send_signal(signal.SIGCONT)
            saved = os.urandom(MiB)
            lab.write("h", "g/v", 0, saved)
            first, served = restore("latest")
            assert served[:MiB] == saved
            splitter.kill()
            splitter.wait()
            lab.kill(*lab.nodes)
            lab.revert(*lab.nodes)
            sh("umount", folder)
            os.rename(lab.dir / "snapshot", image)
            sh("mount", "-o", "loop", image, folder)
            if not os.environ.get("CONTROL"):
                lab.start(*lab.etcd)
            lab.start(*lab.nodes)
            lab.protect("h", f"g/v={disk}")
            lab.varve("wait", "g", "--protected")
            time.sleep(8)
            second, again = restore(first["time"])
            changed = again is not None and differing(served, again)
            return changed and not first["warnings"], "the second restore of that moment " + (
                f"exited 0, and {changed} blocks differ (unproven: {second['unproven']})"
                if again
                else "was refused"
            )
        finally:
            subprocess.run(["umount", "--lazy", folder])
