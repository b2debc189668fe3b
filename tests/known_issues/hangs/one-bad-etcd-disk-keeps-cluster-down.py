"""The site loses power, and one etcd member comes back with 16 damaged bytes in its log. The other two are
sound. All are started as varve-etcd.service does: again 2 s after a failure. The damaged member counts itself
among the freshest, starts, dies, and does so for ever. A sound member keeps waiting for it, so there is never
a quorum: no node starts, and every host's writes hang.

Right: the two sound members form a quorum, and the third rejoins them. CONTROL=1 damages nothing.
"""

import os
import pathlib
import threading
import time

from case_lab import Lab, MiB, main, overwrite, say


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected")
        lab.varve("wait", "g", "--shipped")
        disk = pathlib.Path(lab.processes()["etcd1"]["data_dir"])
        lab.kill(*lab.nodes)
        time.sleep(1)
        lab.kill(*lab.etcd)
        log = sorted(disk.glob("member/wal/*.wal"))[-1]
        if not os.environ.get("CONTROL"):
            # Inside a record, so that only its checksum shows it.
            overwrite(log, b"U" * 16, log.read_bytes().index(b"placement/"))
        over, failures = threading.Event(), {name: 0 for name in lab.etcd}

        def unit(name):
            while not over.is_set():
                code = lab.spawn("etcd", config=f"config/{name}.toml", log=name).wait()
                failures[name] += 1
                if code == 2 or over.wait(2):
                    return

        for name in lab.etcd:
            threading.Thread(target=unit, args=(name,), daemon=True).start()
        for name in lab.nodes:
            lab.spawn("node", config=f"config/{name}.toml", log=name)
        back = lab.varve("wait", "g", "--protected", "--timeout", "90s", check=False)
        over.set()
        failed = dict(failures)
        time.sleep(0.5)
        for name in lab.etcd:
            say(
                name,
                "last said:",
                [line for line in lab.log(name).splitlines() if " info " in line][-1][25:110],
            )
        return (
            back.returncode,
            (
                f"90 s after the power came back, `wait --protected` exited {back.returncode}; failed starts:"
                f" {failed}"
            ),
        )
