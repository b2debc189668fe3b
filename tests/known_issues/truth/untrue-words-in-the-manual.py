"""docs/operate.md says that `wait --protected` returns for a group whose splitter has stopped cleanly. It
does not. This case covers only that sentence.

Right: the manual and the command agree.
"""

import pathlib
import time

from case_lab import Lab, MiB, main


@main
def scenario():
    manual = " ".join((pathlib.Path(__file__).parents[3] / "docs/operate.md").read_text().split())
    promised = "it also returns for a group whose splitter has stopped cleanly" in manual
    with Lab() as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected")
        splitter.terminate()
        splitter.wait()
        time.sleep(3)
        code = lab.varve("wait", "g", "--protected", "--timeout", "10s", check=False).returncode
        return promised and code, f"the manual says that it returns: {promised}; it exited {code}"
