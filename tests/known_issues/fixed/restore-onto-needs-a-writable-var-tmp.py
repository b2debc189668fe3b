"""`restore --onto` runs in a container, or on a rescue system, whose /var/tmp is read-only. It says that it
goes on without scratch space, and then fails for want of a scratch folder, without naming --scratch. With a
/var/tmp that is merely full it succeeds.

Right: it succeeds, or names the option. CONTROL=1 has a full /var/tmp.
"""

import contextlib
import os

from case_lab import Lab, MiB, main, say, sh


def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        disk, target = lab.primary("v", os.urandom(4 * MiB)), lab.primary("t", bytes(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected", "--shipped")
        del os.environ["TMPDIR"]
        sh("mount", "-t", "tmpfs", "-o", "size=4k" if os.environ.get("CONTROL") else "ro", "none", "/var/tmp")
        with contextlib.suppress(OSError), open("/var/tmp/filler", "wb") as filler:
            filler.write(bytes(4096))
        done = lab.varve(
            "restore", "g@latest", "--onto", f"v={target}", "--yes", "--from-store", lab.kit, check=False
        )
        say(done.stderr)
        return (
            target.read_bytes() != disk.read_bytes() and "--scratch" not in done.stderr,
            f"restore exits with {done.returncode}",
        )


main(scenario)
