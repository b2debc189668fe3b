"""A fourth member of etcd dies in its first start, after it has entered Varve's list of voters and before
it has entered Raft's. Later one member is down while a pinned bookmark is made, and the power fails. One of
the two that have the bookmark is late, and the other returns on an old disk. The start's rule should keep
the stalest member out, but takes the new, empty one for that, which has no vote anyway. So the two stale
disks make a quorum with no operator's word, and the bookmark is gone, also once the late member is back.

Right: etcd waits for the late member, and the bookmark restores. CONTROL=1 does not start the new member
before the power fails. The store is down meanwhile, so that only etcd has the bookmark.
"""

import json
import os
import signal
import socket
import time
from contextlib import suppress

from case_lab import Lab, main, say


def free_address():
    """With the next port free too."""
    while True:
        with suppress(OSError), socket.create_server(("127.0.0.1", 0)) as first:
            with socket.create_server(("127.0.0.1", (port := first.getsockname()[1]) + 1)):
                return f"127.0.0.1:{port}"


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        etcd, processes = ("--config", lab.home / "cluster.toml", "etcd"), lab.processes()
        (store,) = lab.processes("store")
        running = {}

        def start(name):
            if name == "new":
                return lab.spawn("etcd", "--data-dir", lab.dir / name, config=lab.dir / "new.toml", log=name)
            return lab.spawn("etcd", config=processes[name]["config"], log=name)

        def supervise(names, seconds):
            """Returns whether all of them came up."""
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                for name in names:
                    if name not in running or running[name].poll() is not None:
                        running[name] = start(name)
                done = lab.varve(*etcd, "list", "--json", check=False)
                if done.returncode == 0 and sum(m["state"] == "up" for m in json.loads(done.stdout)) == len(
                    names
                ):
                    return True
                time.sleep(0.5)
            return False

        lab.varve("group", "create", "g")
        saved = os.urandom(65536)
        lab.protect("h", f"g/v={lab.primary('v', saved)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve(*etcd, "add", free_address(), "--out", lab.dir / "new.toml")
        time.sleep(2)
        if not os.environ.get("CONTROL"):
            noted = lab.home / processes["etcd1"]["data_dir"] / "members"
            before, new = noted.read_bytes(), start("new")
            while noted.read_bytes() == before:  # In small steps, to catch the instant.
                new.send_signal(signal.SIGCONT)
                time.sleep(0.0005)
                new.send_signal(signal.SIGSTOP)
                time.sleep(0.01)
            new.kill()
            new.wait()
            assert "joining" not in lab.log("new"), "the new member got too far"

        lab.kill(store)
        time.sleep(2)
        lab.kill("etcd3")
        lab.snapshot("etcd2")
        lab.varve("bookmark", "create", "g", "kept", "--pin")
        lab.kill("etcd1", "etcd2", *lab.nodes)
        lab.revert("etcd2")

        lab.start(store)
        went_on = supervise(["etcd2", "etcd3", "new"], 20)
        say("etcd has a quorum without the late member" if went_on else "etcd waits for the late member")
        assert went_on or supervise([*lab.etcd, "new"], 90), "etcd did not come back"
        lab.start(*lab.nodes)
        lab.varve("wait", "g", "--protected")
        is_lost = lab.restore("g@kept") != (0, {"v": saved})
        say("all four members are up:", supervise([*lab.etcd, "new"], 20))
        is_lost |= lab.restore("g@kept") != (0, {"v": saved})
        return is_lost, f"the pinned bookmark is {'gone' if is_lost else 'kept'}"
