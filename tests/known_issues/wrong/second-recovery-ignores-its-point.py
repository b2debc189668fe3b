"""A recovery from a standby brings up damaged data. The operator stops the splitter, gives the plan an
earlier point, and runs it again. It passes, and serves the damaged data again.

Right: it serves that point, or refuses and names `varve rollback`.
"""

from case_lab import main
from recovered_lab import RecoveredLab


@main
def scenario():
    with RecoveredLab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.fail_over()
        if code := lab.recover("b"):
            return False, f"it is refused with {code}"
        served = bytes(lab.connect("h", "g/v").pread(4, 0))
        return served != b"good", f"a recovery to a point that has b'good' passes, and serves {served}"
