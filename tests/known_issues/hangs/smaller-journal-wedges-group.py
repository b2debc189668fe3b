"""node.journal_size is lowered, one node at a time as docs/operate.md says, while the journals hold more than
the new size. The nodes start, at 114%. No epoch can be opened, so there is no leader, so nothing ships and
nothing is freed: writes hang for good, though the store is back.

Right: the node refuses the size, or keeps the room until it has shipped. CONTROL=1 restarts the nodes with
the size unchanged.
"""

import json
import os
import signal
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(80 * MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        lab.lab("store", "--store-errors", "1")
        lab.write("h", "g/v", 0, os.urandom(72 * MiB))
        for node in lab.nodes:
            lab.signal(signal.SIGTERM, node)
            time.sleep(0.5)
            config = lab.home / "config" / f"{node}.toml"
            if not os.environ.get("CONTROL"):
                config.write_text(config.read_text().replace('"128MiB"', '"64MiB"'))
            process = lab.spawn("node", config=f"config/{node}.toml", log=node)
            time.sleep(6)
            if process.poll() is not None:
                return 0, f"refused: {lab.log(node).strip().splitlines()[-1]}"
        lab.lab("store", "--store-errors", "0")
        shipped = lab.varve("wait", "g", "--shipped", "--timeout", "75s", check=False)
        status = json.loads(lab.varve("status", "--json").stdout)
        say([(entry["cause"], entry["remedy"]) for entry in status["attention"]])
        return (
            shipped.returncode,
            (
                f"75 s after the store came back, the group is {status['groups'][0]['state']}, and `wait"
                f" --shipped` exited {shipped.returncode}"
            ),
        )
