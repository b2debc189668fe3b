"""A splitter compares a disk with history by 32 bits for each block. So of a terabyte that differs, one block
passes in about every sixteenth comparison. Here a disk has one such block, and `protect --from` checks it and
calls it right. `latest` then differs from the volume, with no gap or warning.

Right: the disk is refused, or history comes to equal it. CONTROL=1 gives the block another checksum.
"""

import ctypes
import itertools
import os

from case_lab import Lab, MiB, main


def colliding_blocks():
    """Two whose XXH3-64 have the same lower half."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint32, (ctypes.c_char_p, ctypes.c_size_t)
    rest, seen = os.urandom(4088), {}
    for number in itertools.count():
        head = number.to_bytes(8, "little")
        if (other := seen.setdefault(xxh3(head + rest, 4096), head)) != head:
            return head + rest, other + rest


@main
def scenario():
    right, wrong = colliding_blocks()
    if os.environ.get("CONTROL"):
        wrong = os.urandom(4096)
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        old = lab.protect("old", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.write("old", "g/v", 0, right)
        old.terminate()
        old.wait()
        lab.varve("wait", "g", "--shipped")
        disk = lab.primary("new", wrong.ljust(MiB, b"\0"))
        if not lab.listens("new", lab.protect("new", "--from", "g@latest", f"g/v={disk}", wait=False)):
            return False, f"the disk is refused: {lab.log('new')[-200:].strip()}"
        checked = lab.varve("wait", "g", "--checked", check=False).returncode
        lab.varve("wait", "g", "--protected")
        code, images = lab.restore("g@latest")
        differs = code == 0 and images["v"] != lab.connect("new", "g/v").pread(MiB, 0)
        return (
            differs,
            f"the check exits with {checked}, and latest {'differs from' if differs else 'fits'} the volume",
        )
