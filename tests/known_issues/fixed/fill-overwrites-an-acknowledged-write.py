"""A splitter is killed just after a write to a half-filled disk, and the last entry of the fill's map rots.
That looks like an entry which a power cut tore, so the fill goes on, and puts the old point's bytes over the
acknowledged write on the live disk.

Right: the write stays, or the disk is refused. CONTROL=1 leaves the map whole.
"""

import os

from case_lab import Lab, MiB, main, overwrite


def rot_last_entry(path):
    entries, at, end = path.read_bytes(), 0, 0
    while length := int.from_bytes(entries[end : end + 4], "little"):
        at, end = end, end + 4 + length
    assert at, "the map has only one entry"
    overwrite(path, bytes([entries[(at + end) // 2] ^ 1]), (at + end) // 2)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        lab.varve("group", "create", "g")
        old = lab.protect("old", f"g/v={lab.primary('v', os.urandom(48 * MiB))}")
        lab.varve("wait", "g", "--protected")
        old.terminate()
        old.wait()
        lab.varve("wait", "g", "--shipped")
        lab.lab("store", "--store-bandwidth", "500KB/s")  # So that this small fill lasts.
        command = ("--from", "g@latest", "--fill", f"g/v={lab.dir}/new.img")
        splitter = lab.protect("new", *command)
        saved, at = os.urandom(4096), 40 * MiB + 12288
        lab.connect("new", "g/v").pwrite(saved, at)
        splitter.kill()
        splitter.wait()
        if not os.environ.get("CONTROL"):
            rot_last_entry(lab.dir / "new.state/g@v.pending")
        lab.lab("store", "--store-bandwidth", "400MB/s")

        if not lab.listens("new", lab.protect("new", *command, wait=False)):
            assert not os.environ.get("CONTROL"), lab.log("new")
            return False, "the disk is refused"
        lab.varve("wait", "g", "--filled", check=False)
        is_lost = lab.connect("new", "g/v").pread(4096, at) != saved
        return is_lost, f"the volume {'has lost' if is_lost else 'keeps'} the acknowledged write"
