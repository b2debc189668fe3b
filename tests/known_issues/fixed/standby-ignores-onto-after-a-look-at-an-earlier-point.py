"""A standby says that it follows, with exit 0 and no warning, while the disk of its `--onto` gets no write.

The operator looks at a point from before that volume was added, with `--once --at`. The link to its disk
becomes `wal.at-POSITION-ID.retired`. Every later run with the same `--onto g/wal=DISK` passes over the option
in silence, also with `--take-back`, and copies the whole volume into a new file in DIR, which was not sized
for it. The disk that the operator named stays at its old moment.

Right: `--onto` "keeps that volume on a device", or is refused with the way on. CONTROL=1 looks at a point
that has the volume.
"""

import os

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g")
        for name in ("data", "wal"):
            lab.protect(name, f"g/{name}={lab.primary(name, os.urandom(MiB))}")
            lab.write(name, f"g/{name}", 0, b"first")
            lab.varve("wait", "g", "--protected")
            lab.varve("bookmark", "create", "g", f"with-{name}")
        lab.varve("wait", "g", "--shipped")
        disk, folder = lab.primary("disk", b""), lab.dir / "standby"
        standby = ("standby", "g", "--to", folder, "--from-store", lab.kit, "--once", f"--onto=g/wal={disk}")
        lab.varve(*standby)
        lab.varve(*standby, "--at", "with-wal" if os.environ.get("CONTROL") else "with-data")
        lab.write("wal", "g/wal", 0, b"later")
        lab.varve("wait", "g", "--shipped")
        done = lab.varve(*standby, check=False)
        say(done.stderr, sorted(os.listdir(folder / "g")))
        has_it = disk.read_bytes().startswith(b"later")
        return (
            done.returncode == 0 and not has_it and str(disk) not in done.stdout + done.stderr,
            f"the standby exited with {done.returncode}; the disk of --onto has the write: {has_it}",
        )
