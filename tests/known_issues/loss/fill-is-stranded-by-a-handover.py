"""Two hosts of one group crash and lose what their disks held. Each follows "Running from a moment at once"
with `serve --fill`. The small volume is filled first, and its host protects it, as step 3 says. That opens a
gap back to the crash, which swallows the moment that the other host is still filling. Its running application
gets I/O errors, and once that server is restarted no command line goes on with the fill, so the application's
flushed writes are left in a half-filled image.

Right: the application's reads go on, and the fill can be finished with its flushed writes. CONTROL=1 does not
protect the small volume again.
"""

import os
import re
import time

import nbd

from case_lab import Lab, MiB, differing, main, overwrite, say


def wait_for(text, name, process, lab, seconds=60):
    for _ in range(seconds * 10):
        if text in lab.log(name) or process.poll() is not None:
            break
        time.sleep(0.1)
    return text in lab.log(name)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        wal, data, mine = os.urandom(MiB), os.urandom(128 * MiB), os.urandom(MiB)
        lab.varve("group", "create", "shop")
        hosts = [
            lab.protect("a", f"shop/wal={lab.primary('wal', wal)}"),
            lab.protect("b", f"shop/data={lab.primary('data', data)}"),
        ]
        lab.varve("wait", "shop", "--protected")
        lab.varve("wait", "shop", "--shipped")
        for host in hosts:
            host.kill()
            host.wait()
        overwrite(lab.dir / "wal.img", bytes(len(wal)))
        overwrite(lab.dir / "data.img", bytes(len(data)))
        time.sleep(2)
        say("both hosts have crashed, and their data disks are blank")

        def fill(volume, point):
            name = f"fill-{volume}"
            return lab.spawn(
                "serve",
                f"shop@{point}",
                "--listen",
                f"unix:{lab.dir}/{name}.sock",
                "--state",
                lab.dir / name,
                "--fill",
                f"{volume}={lab.dir / volume}.img",
                "--yes",
                log=name,
            )

        small = fill("wal", "latest")
        assert wait_for("filled:", "fill-wal", small, lab)
        moment = re.search(r"as of (\S+)", lab.log("fill-wal"))[1]
        lab.lab("store", "--store-bandwidth", "4MB/s")
        large = fill("data", moment)
        assert lab.listens("fill-data", large)
        lab.write("fill-data", "shop/data", 0, mine)
        lab.write("fill-wal", "shop/wal", 0, mine[:4096])
        client = lab.connect("fill-data", "shop/data")
        say("the application runs on both, and has flushed writes")

        small.terminate()
        assert small.wait() == 0
        if not os.environ.get("CONTROL"):
            lab.protect("a", f"shop/wal={lab.dir / 'wal.img'}")
        time.sleep(3)
        say(
            "wal is filled and protected again. The moment is",
            moment,
            "and the gaps are",
            lab.show("shop")["gaps"],
        )
        assert "filled:" not in lab.log("fill-data"), "the large fill ended too soon"
        try:
            failed = client.pread(4096, 100 * MiB) != data[100 * MiB :][:4096]
        except nbd.Error as error:
            failed = True
            say("the application's read of shop/data:", error)
        client.shutdown()

        large.kill()
        large.wait()
        lab.lab("store", "--store-bandwidth", "400MB/s")
        finished = False
        for point in [moment, "latest", *(gap["from"] for gap in lab.show("shop")["gaps"])]:
            again = fill("data", point)
            if finished := wait_for("filled:", "fill-data", again, lab):
                break
            say(
                f"serve shop@{point} --fill: exit {again.poll()}:",
                lab.log("fill-data").splitlines()[-1][:200],
            )
        wrong = differing((lab.dir / "data.img").read_bytes(), mine + data[MiB:])
        return (
            failed or wrong,
            (
                f"a read failed: {failed}; the fill could be finished: {finished}; {wrong} blocks of the"
                " image are wrong"
            ),
        )
