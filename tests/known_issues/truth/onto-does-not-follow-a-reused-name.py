"""A volume that a standby keeps on a disk of its own is retired, and a new one gets its name. The standby,
with the same `--onto`, keeps the new one in a file in its folder, and only warns.

Right: the disk has the new volume. CONTROL=1 only writes to the first volume.
"""

import os

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:
        disk, new = lab.primary("disk", b""), os.urandom(MiB)
        standby = ("standby", "g", "--to", lab.dir / "standby", "--from-store", lab.kit, "--once")
        lab.varve("group", "create", "g")
        lab.protect("one", f"g/data={lab.primary('data', os.urandom(MiB))}")
        second = lab.protect("two", f"g/logs={lab.primary('old', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve(*standby, f"--onto=g/logs={disk}")

        if os.environ.get("CONTROL"):
            lab.write("two", "g/logs", 0, new)
        else:
            second.terminate()
            second.wait()
            lab.varve("volume", "retire", "g/logs", "--yes")
            lab.protect("three", f"g/logs={lab.primary('new', new)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        done = lab.varve(*standby, f"--onto=g/logs={disk}", check=False)
        has_it = disk.read_bytes() == new
        assert has_it or f"is not kept on {disk}" in done.stderr, done.stderr
        return not has_it, f"the disk of --onto has the volume: {has_it}"
