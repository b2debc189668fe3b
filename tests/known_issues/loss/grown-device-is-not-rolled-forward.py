"""A block device is grown under a running splitter (lvextend), which hosts.md asks for before `varve volume
resize`. The volume keeps its size, and the group stays protected. Then the host loses power. The next start
says that the primary "was resized while no splitter ran", does not roll forward, and copies the device over
history: the export and `latest` lack acknowledged writes, and there is a gap and a full copy.

Right: the saved writes are rolled forward, as after any power cut. CONTROL=1 does not grow the device. Needs
root, for loop devices.
"""

import os
import signal
import subprocess
import time

from case_lab import Lab, MiB, differing, main, overwrite, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        platter = lab.primary("v", os.urandom(16 * MiB))

        def attach():
            return subprocess.check_output(["losetup", "--find", "--show", platter], text=True).strip()

        device = attach()
        try:
            splitter = lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            if not os.environ.get("CONTROL"):
                os.truncate(platter, 32 * MiB)
                sh("losetup", "--set-capacity", device)
                say("the device has grown")
            time.sleep(12)
            shown = lab.show("g")
            say("state:", shown["state"], "attention:", shown["attention"])
            client = lab.connect("h", "g/v")
            for _ in range(5):  # A checkpoint may come between the write and the cut.
                saved = os.urandom(MiB)
                client.pwrite(saved, 5 * MiB)
                splitter.send_signal(signal.SIGSTOP)
                durable = platter.read_bytes()  # What the disk has. The rest is only in the host's memory.
                if durable[5 * MiB : 6 * MiB] != saved:
                    break
                splitter.send_signal(signal.SIGCONT)
            else:
                raise AssertionError("the cut took nothing from the primary")
            splitter.kill()
            splitter.wait()
            sh("losetup", "--detach", device)
            device = None
            overwrite(platter, durable)
            device = attach()
            say("the host has lost power, and is back")
            assert lab.restore("g@latest")[1]["v"][5 * MiB : 6 * MiB] == saved
            splitter = lab.protect("h", f"g/v={device}", wait=False)
            if not lab.listens("h", splitter):
                return 0, f"the start was refused: {lab.log('h')[-200:]}"
            lab.varve("wait", "g", "--protected")
            print(lab.log("h"), end="")
            served = differing(lab.connect("h", "g/v").pread(MiB, 5 * MiB), saved)
            latest = differing(lab.restore("g@latest")[1]["v"][5 * MiB : 6 * MiB], saved)
            return (
                served or latest,
                (
                    f"of 256 saved blocks, the export lacks {served} and `latest` lacks {latest}; gaps:"
                    f" {len(lab.show('g')['gaps'])}"
                ),
            )
        finally:
            if device:
                subprocess.run(["losetup", "--detach", device])
