"""A host restores its volume to a new file, protects that, and goes on writing. Later the old file is
touched, and the splitter is started on it. It looks freshly restored, so it is served, and becomes `latest`.

Right: it is refused, as it is when nobody touches it (CONTROL=1).
"""

import os
import time

from case_lab import Lab, MiB, differing, main, say


def stop(process):
    process.terminate()
    process.wait()


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        old, new = os.urandom(8 * MiB), os.urandom(2 * MiB)
        lab.varve("group", "create", "g")
        disk = lab.primary("v", old)
        splitter = lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        stop(splitter)
        lab.varve("restore", "g@latest", "--to", lab.dir / "restored")
        splitter = lab.protect("h", f"g/v={lab.dir}/restored/v.img")
        lab.varve("wait", "g", "--protected")
        time.sleep(10)
        lab.write("h", "g/v", 0, new)
        stop(splitter)

        if not os.environ.get("CONTROL"):
            time.sleep(6)
            disk.touch()
        served = lab.listens("h", lab.protect("h", f"g/v={disk}", wait=False))
        if served:
            lab.varve("wait", "g", "--protected")
        say("\n".join(lab.log("h").splitlines()[-3:]))
        code, images = lab.restore("g@latest")
        assert code == 0
        lost = differing(images["v"], new + old[len(new) :])
        return (
            lost,
            (
                f"the old file is served: {served}; latest lacks {lost} of the {len(new) // 4096} blocks"
                " written since"
            ),
        )
