"""A standby's disk is emptied after a recovery, while no splitter runs. The plan is run again. It passes
with no warning, though its splitter logs that the disk differs from its history.

Right: it fails before it starts the application. CONTROL=1 leaves the disk alone.
"""

import os

from case_lab import MiB, main, overwrite
from recovered_lab import RecoveredLab


@main
def scenario():
    with RecoveredLab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.fail_over()
        if not os.environ.get("CONTROL"):
            overwrite(lab.dir / "sb/g/v.img", bytes(MiB))
        if code := lab.recover():
            return False, f"it is refused with {code}"
        served = bytes(lab.connect("h", "g/v").pread(4, 0))
        return served == bytes(4), f"the recovery passes, and serves {served}"
