"""A host is cloned with its file system, and keeps its machine UUID. The original saves more writes, and
falls silent. The clone starts, takes the volume, and becomes `latest`, which then lacks those writes.

Right: the clone is refused. CONTROL=1 gives it another UUID.
"""

import os
import pathlib
import signal
import time
import uuid

from case_lab import Lab, MiB, main, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        original, clone = lab.dir / "original", lab.dir / "clone"
        machine = pathlib.Path("/sys/class/dmi/id/product_uuid")

        def mount(root):
            root.mkdir(exist_ok=True)
            sh("mount", "-o", "loop", root.with_suffix(".fs"), root)

        def protect(root, wait=True):
            return lab.protect(f"{root.name}/h", f"g/v={root}/v.img", wait=wait)

        sh("mount", "-t", "tmpfs", "none", "/sys/class")  # Only this case's namespace sees it.
        try:
            machine.parent.mkdir(parents=True)
            machine.write_text(str(uuid.uuid4()))
            sh("mkfs.ext4", "-q", original.with_suffix(".fs"), "256M")
            mount(original)
            lab.primary("original/v", os.urandom(MiB))
            lab.varve("group", "create", "g")
            splitter = protect(original)
            lab.varve("wait", "g", "--protected")
            splitter.terminate()
            splitter.wait()
            sh("umount", original)
            sh("cp", "--sparse=always", original.with_suffix(".fs"), clone.with_suffix(".fs"))
            mount(original)
            mount(clone)

            splitter = protect(original)
            lab.write("original/h", "g/v", 0, saved := os.urandom(MiB))
            lab.varve("wait", "g", "--protected", "--shipped")
            splitter.send_signal(signal.SIGSTOP)
            time.sleep(3)
            if os.environ.get("CONTROL"):
                machine.write_text(str(uuid.uuid4()))
            serves = lab.listens("clone/h", protect(clone, wait=False))
            say(lab.log("clone/h")[-600:])
            if serves:
                lab.varve("wait", "g", "--protected", "--shipped")
            code, images = lab.restore("g@latest")
            assert code == 0
            lacks = images["v"] != saved
            return lacks, f"the clone serves: {serves}; `latest` lacks the original's writes: {lacks}"
        finally:
            for root in filter(os.path.ismount, (original, clone, "/sys/class")):
                sh("umount", "-l", root)
