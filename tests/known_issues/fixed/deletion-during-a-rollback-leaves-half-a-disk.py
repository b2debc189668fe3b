"""A group is deleted while its rollback is under way. The command says that the splitters "go on serving its
volumes", and exits with 0. But the rollback stops half way, and the splitter exits. The application's disk is
then a mix of two moments, and the history that could mend it is gone. `volume retire` says and does the same,
but leaves the history.

Right: both are refused until the rollback has ended, or let it end. The disk is then served, and holds one
whole moment. CONTROL=1 waits for the rollback first.
"""

import os
import time

import nbd
from case_lab import Lab, MiB, differing, main, say

SIZE = 256 * MiB


def text():
    return b"".join(os.urandom(64).hex().encode() * 32 for _ in range(SIZE // 4096))


@main
def scenario():
    with Lab("--store-errors", "0", "--set", "node.upload_cache=0") as lab:

        def attempt(group, *command):
            old, new, volume = text(), text(), f"{group}/v"
            lab.varve("group", "create", group)
            primary = lab.primary(group, old)
            lab.protect(group, f"{volume}={primary}")
            lab.varve("wait", group, "--protected")
            lab.varve("bookmark", "create", group, "old")
            lab.write(group, volume, 0, new)
            lab.varve("wait", group, "--shipped")

            rollback = lab.spawn("rollback", f"{group}@old")
            with open(primary, "rb") as disk:
                while os.pread(disk.fileno(), 4096, 0) == new[:4096]:
                    assert rollback.poll() is None, lab.log("children")
                    time.sleep(0.005)
            if os.environ.get("CONTROL"):
                rollback.wait()
            done = lab.varve(*command, "--yes", check=False)
            say(*command, "exits with", done.returncode, done.stderr.splitlines()[-1:])
            rollback.wait(120)
            time.sleep(5)
            try:
                lab.connect(group, volume).pread(4096, 0)
                is_served = True
            except nbd.Error:
                is_served = False
            left = primary.read_bytes()
            return not is_served or left not in (old, new), (
                f"after {command[1]}, served: {is_served}, and of its blocks {differing(left, new)} are old"
                f" and {differing(left, old)} new"
            )

        results = [attempt("g", "group", "delete", "g"), attempt("h", "volume", "retire", "h/v")]
        return any(wrong for wrong, _ in results), "; ".join(figure for _, figure in results)
