"""The site loses power, and one of etcd's three machines does not come back. The other two have sound disks,
but wait for an operator, and so does every write.

Right: writes go on within a minute. CONTROL=1 brings all three back.
"""

import os
import threading

from case_lab import Lab, MiB, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        processes = lab.processes()
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        client = lab.connect("h", "g/v")
        lab.kill(*lab.etcd, *lab.nodes)
        (writer := threading.Thread(target=client.pwrite, args=(os.urandom(4096), 0), daemon=True)).start()
        machines, running = 3 if os.environ.get("CONTROL") else 2, {}
        for _ in range(60):
            for name in lab.etcd[:machines] + lab.nodes[:machines]:
                if name not in running or running[name].poll() is not None:
                    running[name] = lab.spawn(
                        processes[name]["role"], config=processes[name]["config"], log=name
                    )
            writer.join(1)
        return writer.is_alive(), "a write waited for 60 s" if writer.is_alive() else "a write went through"
