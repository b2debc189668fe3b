"""A power cut takes 2,000 unflushed pages from a primary. After the boot, and before the splitter starts,
another program writes and syncs three of those pages. They escape the sample, and the start rolls older bytes
over them.

Right: the primary is kept as it is. CONTROL=1 writes all 2,000 pages, which is noticed.
"""

import os
import uuid

from case_lab import Lab, MiB, main, overwrite, say, sh

HOT, PAGE, PAGES = 40 * MiB, 4096, 2000


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        flushed = os.urandom(64 * MiB)
        disk = lab.primary("v", flushed)
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        client = lab.connect("h", "g/v")
        client.flush()
        client.pwrite(os.urandom(PAGES * PAGE), HOT)
        splitter.kill()
        splitter.wait()
        overwrite(disk, flushed[HOT : HOT + PAGES * PAGE], HOT)
        (lab.dir / "boot_id").write_text(f"{uuid.uuid4()}\n")
        sh("mount", "--bind", lab.dir / "boot_id", "/proc/sys/kernel/random/boot_id")

        pages = range(PAGES) if os.environ.get("CONTROL") else (333, 1111, 1777)
        direct = {HOT + page * PAGE: os.urandom(PAGE) for page in pages}
        for at, content in direct.items():
            overwrite(disk, content, at)
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        say(lab.log("h"))
        now = disk.read_bytes()
        lost = sum(now[at : at + PAGE] != content for at, content in direct.items())
        return lost, f"older bytes were rolled over {lost} of {len(direct)} synced pages"
