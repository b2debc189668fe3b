"""In an upgrade of three nodes, the first waits for the switch. The second has the new package, and restarts
before its reload, so it waits too. One old node is left, and writes stop. The remaining steps do not end
that: the old splitter hands nothing over without its cluster, so each switch is called off.

Right: writes go on. CONTROL=1 reloads the node before it restarts.
"""

import os

from case_lab import main
from released_lab import ReleasedLab


@main
def scenario():
    with ReleasedLab() as lab:
        lab.protect_a_volume()
        command = lab.begin_upgrade()
        assert lab.takes_a_write(60)
        if os.environ.get("CONTROL"):
            lab.reload_node("node2")
        lab.restart_node("node2")
        if lab.takes_a_write(30):
            return 0, "the write was made"
        lab.reload_node("node3")
        lab.reload_host()
        return 1, f"a write waited for over 30 s, and `varve upgrade` then exited with {command.wait(90)}"
