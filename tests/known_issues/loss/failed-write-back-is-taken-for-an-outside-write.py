"""A primary is a thin device whose pool is full for a moment. An acknowledged write fails on its way out of
the page cache, and its pages are then evicted. (1) The export answers reads of it with the old bytes, and no
error, until the next sync. (2) The next checkpoint reads its sampled pages before it syncs, and so says that
"another program has written its primary". If that sync is slow, as on a disk in trouble, the old bytes are
copied over the saved write meanwhile. The sync then fails, and the splitter stops as the manual says, but the
next start does not bring the write back: the export and `latest` lack it.

Right: the read fails or is right, and the next start rolls the write forward, with no gap. CONTROL=1 leaves
the pool with room; the disk is as slow, and the pages are evicted too. SLOW=0 leaves the slow sync out, and
shows only (1) and a needless gap. Needs root, for loop devices.
"""

import os
import subprocess
import time

import nbd

from case_lab import Lab, MiB, differing, main, say, sh


AT, LENGTH = 5 * MiB, 256 * 1024


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        image, pool, device = lab.dir / "pool.ext4", lab.dir / "pool", None
        pool.mkdir()
        sh("truncate", "-s", "32M", image)
        sh("mkfs.ext4", "-q", "-b", "4096", "-m0", image)
        sh("mount", "-o", "loop", image, pool)
        try:
            (pool / "thin").write_bytes(os.urandom(MiB))
            os.truncate(pool / "thin", 16 * MiB)
            device = subprocess.check_output(
                ["losetup", "--find", "--show", pool / "thin"], text=True
            ).strip()
            lab.varve("group", "create", "g")
            splitter = lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            note = lab.dir / "h.state" / "g@v.note"
            time.sleep(1)
            before = note.stat().st_mtime_ns
            # Just after a checkpoint, so that the next is 10 s away.
            while note.stat().st_mtime_ns == before:
                time.sleep(0.05)
            client, saved = lab.connect("h", "g/v"), os.urandom(LENGTH)
            if not os.environ.get("CONTROL"):
                subprocess.run(["dd", "if=/dev/zero", f"of={pool}/other", "bs=4k"], capture_output=True)
                say("the pool is full")
            client.pwrite(saved, AT)
            say("a write is acknowledged")
            cache = os.open(device, os.O_RDONLY)
            for _ in range(3):  # As a shortage of memory does: written back, and then dropped.
                os.posix_fadvise(cache, AT, LENGTH, os.POSIX_FADV_DONTNEED)
                time.sleep(0.1)
            os.close(cache)
            (pool / "other").unlink(missing_ok=True)
            say("the pool has room")
            assert lab.restore("g@latest")[1]["v"][AT : AT + LENGTH] == saved
            try:
                stale = differing(client.pread(16 * MiB, 0)[AT : AT + LENGTH], saved)
            except nbd.Error:
                stale = 0
            say(f"a read gives {stale} old blocks")
            if os.environ.get("SLOW") != "0":
                sh("fsfreeze", "--freeze", pool)
                try:
                    try:
                        client.pwrite(os.urandom(4096), 512 * 1024)
                    except nbd.Error:
                        pass
                    time.sleep(12)  # The checkpoint's sync waits for about 3 s of this.
                finally:
                    sh("fsfreeze", "--unfreeze", pool)
            try:
                splitter.wait(15)
            except subprocess.TimeoutExpired:
                splitter.terminate()
                splitter.wait()
            lab.protect("h", f"g/v={device}")
            lab.varve("wait", "g", "--protected")
            print(lab.log("h"), end="")
            served = differing(lab.connect("h", "g/v").pread(LENGTH, AT), saved)
            latest = differing(lab.restore("g@latest")[1]["v"][AT : AT + LENGTH], saved)
            return (
                stale or served or latest,
                (
                    f"of 64 saved blocks, a read gave {stale} old ones; after the restart the export lacks"
                    f" {served} and `latest` lacks {latest}; gaps: {len(lab.show('g')['gaps'])}"
                ),
            )
        finally:
            if device:
                subprocess.run(["losetup", "--detach", device])
            subprocess.run(["umount", "--lazy", pool])
