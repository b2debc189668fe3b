"""A database's pages are stored as differences from older frames. Once one of those packs has been
hollowed, the mirror reads back every piece that may lean on it, before it publishes a catalogue.
It did that with 64 MiB of memory and no scratch file. So once the bases exceeded that, scattered pages each
downloaded a whole frame again from the second bucket.

Right: a first `mirror --once` moves about three times the bucket's size. MIB sets the volume's size, of which
two thirds stay. CONTROL=1 hollows no pack.
"""

import os
import random
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say

SIZE, COMMITS, PAGE, PORT = int(os.environ.get("MIB", 288)) * MiB, 16, 8192, 7390
EDITS = SIZE // PAGE // COMMITS // 2
MOST = 4  # It reads the first bucket, writes the second, and reads that: three times.


def moved():
    return int(next(line for line in open("/proc/net/dev") if "lo:" in line).split()[1])


@main
def scenario():
    draw = random.Random(1)
    data = bytearray(b"".join(draw.randbytes(MiB) for _ in range(SIZE // MiB)))
    options = ["--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s"]
    with Lab(*options, "--set", f"node.cache_size={4 * SIZE // MiB}MiB") as lab:
        lab.varve("group", "create", "g", "--keep", "none")
        lab.protect("h", f"g/v={lab.primary('v', data)}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        handle = lab.connect("h", "g/v")
        for _ in range(COMMITS):
            for page in draw.sample(range(SIZE // PAGE), EDITS):
                at = page * PAGE
                data[at + 100 : at + 116] = draw.randbytes(16)
                handle.pwrite(bytes(data[at : at + PAGE]), at)
            lab.varve("wait", "g", "--shipped")
        for at in range(0, SIZE, 3 * MiB):  # A table is dropped, so every pack is a third dead.
            data[at : at + MiB] = bytes(MiB)
            handle.trim(MiB, at)
        handle.shutdown()
        lab.varve("wait", "g", "--shipped")
        if not os.environ.get("CONTROL"):
            lab.varve("group", "set", "g", "--keep-all", "2s", "--yes")
            time.sleep(6)
            say(lab.varve("gc").stdout.strip())
            assert any((lab.home / "data/store/objects").rglob("hollowed/*")), "nothing was hollowed"
        for node in lab.nodes:  # The rest needs only the bucket, and loopback then carries nothing else.
            lab.kill(node)
        lab.kill(*lab.etcd)
        stored = sum(p.stat().st_size for p in (lab.home / "data/store/objects").rglob("*+object"))
        keys = {"VARVE_STORE_ACCESS_KEY": "second", "VARVE_STORE_SECRET_KEY": "second-secret"}
        second = [BIN / "varve-lab", "s3", lab.dir / "second", "--port", str(PORT), *options]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        lab.children.append(subprocess.Popen(second, env={**os.environ, **keys}, **quiet))
        os.environ.update(AWS_ACCESS_KEY_ID="second", AWS_SECRET_ACCESS_KEY="second-secret")
        time.sleep(2)
        kit, before, began = lab.dir / "mirror-kit.toml", moved(), time.monotonic()
        lab.varve(
            "mirror",
            "--from-store",
            lab.kit,
            "--to",
            f"http://127.0.0.1:{PORT}/varve",
            "--kit",
            kit,
            "--once",
        )
        traffic, took = moved() - before, time.monotonic() - began
        lab.kit = kit
        assert lab.restore("g@latest", from_store=True) == (0, {"v": data})
        return traffic > MOST * stored, (
            f"mirroring {stored / 1e6:.0f} MB moved {traffic / 1e6:.0f} MB,"
            f" {traffic / stored:.2f} times that,"
            f" in {took:.0f} s"
        )
