"""An application discards a third of its device, unflushed, and the splitter is killed. A bookmark is
restored to an image, which dd writes over the whole device. The next start rolls the discard forward over
it.

Right: a primary that was written is kept as it is. CONTROL=1 discards only a tenth.
"""

import os
import subprocess
import time

from case_lab import Lab, MiB, differing, main, sh

CONTROL = os.environ.get("CONTROL")


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        good = os.urandom(30 * MiB)
        device = subprocess.check_output(
            ["losetup", "-f", "--show", lab.primary("v", good)], text=True
        ).strip()
        try:
            lab.varve("group", "create", "g")
            splitter = lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            lab.varve("bookmark", "create", "g", "good")
            note = lab.dir / "h.state/g@v.note"
            time.sleep(1)
            saved = note.stat().st_mtime_ns
            # Waits for a checkpoint, so that none falls into the next seconds.
            while note.stat().st_mtime_ns == saved:
                time.sleep(0.05)
            time.sleep(0.3)
            saved = note.stat().st_mtime_ns
            client = lab.connect("h", "g/v")
            client.trim((3 if CONTROL else 10) * MiB, 5 * MiB)
            time.sleep(1)
            splitter.kill()
            splitter.wait()
            assert note.stat().st_mtime_ns == saved, "a checkpoint came"
            time.sleep(4)
            lab.varve("restore", "g@good", "--to", lab.dir / "out")
            sh("dd", f"if={lab.dir}/out/v.img", f"of={device}", "bs=1M", "conv=fsync", "status=none")
            before = len(lab.log("h"))
            lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            print(lab.log("h")[before:], end="")
            wrong = differing(bytes(lab.connect("h", "g/v").pread(30 * MiB, 0)), good)
            return (
                wrong,
                f"{wrong} pages differ from what was put back; the group is {lab.show('g')['state']}",
            )
        finally:
            for child in lab.children:
                child.kill()
                child.wait()
            subprocess.run(["losetup", "-d", device])
