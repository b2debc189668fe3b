"""`serve --fill` knows its targets by their paths alone.
1. A fill has ended. Later the target is replaced by an empty one, and the same command is run again. It logs
   "filled" at once, serves zeros as the moment, and exits 0.
2. A fill is killed. Its path then leads to another disk, as /dev/sdb may after a reboot. The same command
   overwrites that disk without asking, logs "filled", and the application's flushed write reads as the other
   disk's bytes.

Right: the target holds the moment and the flushed writes, or the command refuses and changes nothing.
CONTROL=1 replaces neither target.
"""

import os
import time

from case_lab import Lab, MiB, differing, main, say, sh


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        content, mine, other = os.urandom(32 * MiB), os.urandom(MiB), os.urandom(32 * MiB)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lab.varve("wait", "g", "--shipped")

        def fill(name, state, target, until="filled:"):
            process = lab.spawn(
                "serve",
                "g@good",
                "--listen",
                f"unix:{lab.dir}/{name}.sock",
                "--state",
                lab.dir / state,
                "--fill",
                f"v={target}",
                log=name,
            )
            while until not in lab.log(name) and process.poll() is None:
                time.sleep(0.05)
            return process

        target = lab.dir / "target.img"
        first = fill("f1", "state1", target)
        first.terminate()
        assert first.wait() == 0 and target.read_bytes() == content
        if not os.environ.get("CONTROL"):
            target.unlink()
            sh("truncate", "-s", len(content), target)
        second = fill("f2", "state1", target)
        second.terminate()
        blank = differing(target.read_bytes(), content) if second.wait() == 0 else 0
        say(
            f"1. onto a new, empty target: exit {second.returncode}, {blank} blocks wrong:",
            lab.log("f2").splitlines()[-1][25:],
        )

        lab.lab("store", "--store-bandwidth", "2MB/s")
        name = lab.dir / "sdb"
        third = fill("f3", "state2", name, until="serving")
        lab.write("f3", "g/v", 0, mine)
        third.kill()
        third.wait()
        assert "filled:" not in lab.log("f3")
        if os.environ.get("CONTROL"):
            other = mine + content[MiB:]  # What the same disk must hold in the end.
        else:
            name.rename(lab.dir / "sdc")
            name.write_bytes(other)
        lab.lab("store", "--store-bandwidth", "400MB/s")
        fourth = fill("f4", "state2", name)
        lost = fourth.poll() is None and lab.connect("f4", "g/v").pread(MiB, 0) != mine
        fourth.terminate()
        fourth.wait()
        destroyed = differing(name.read_bytes(), other)
        say(
            f"2. the path is another disk: exit {fourth.returncode}, {destroyed} of its blocks overwritten"
            f" unasked, flushed write lost: {lost}"
        )
        return (
            blank or lost or destroyed,
            (
                f"blank blocks called filled: {blank}; another disk's blocks overwritten: {destroyed};"
                f" flushed write lost: {lost}"
            ),
        )
