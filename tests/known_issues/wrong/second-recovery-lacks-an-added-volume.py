"""A group gains a volume after a recovery from a standby. The plan is run again. It passes, though nothing
serves that volume.

Right: it starts no application until all of the group's volumes are served.
"""

import nbd
from case_lab import MiB, main
from recovered_lab import RecoveredLab


@main
def scenario():
    with RecoveredLab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.fail_over()
        splitter = lab.protect("h", f"g/v={lab.dir}/sb/g/v.img", f"g/w={lab.primary('w', b'w' * MiB)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        splitter.terminate()
        splitter.wait()
        assert set(lab.restore("g@latest")[1]) == {"v", "w"}
        if code := lab.recover():
            return False, f"it is refused with {code}"
        try:
            lab.connect("h", "g/w")
        except nbd.Error:
            return True, "the recovery passes, and g/w is not served"
        return False, "g/w is served"
