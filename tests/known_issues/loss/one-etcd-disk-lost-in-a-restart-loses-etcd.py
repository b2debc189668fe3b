"""A member of etcd is restarted, and takes itself out of the cluster to join as a new one. Just then a second
member dies, and returns with an empty disk. etcd never has a quorum again.

Right: etcd goes on, since only one disk of three is lost. CONTROL=1 kills the second member before the first
one starts.
"""

import json
import os
import shutil
import signal
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say
from etcd_client import connect


def count_members(connection):
    connection.request("POST", "/v3/cluster/member/list", b"{}")
    return len(json.load(connection.getresponse()).get("members", "..."))


def stop(lab, name, number):
    lab.signal(number, name)
    while lab.processes()[name]["pid"]:
        time.sleep(0.1)


def start(lab, name):
    return subprocess.Popen(
        [BIN / "varve-lab", "start", lab.home, name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def works(lab, seconds):
    for _ in range(seconds // 5):
        if lab.varve("wait", "g", "--shipped", "--timeout", "5s", check=False).returncode == 0:
            return True
        for name, process in lab.processes("etcd").items():  # as the supervisor does
            if not process["pid"]:
                start(lab, name).wait()
    return False


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        for attempt in range(1, 3 if os.environ.get("CONTROL") else 16):
            time.sleep(2)
            third, victim = connect(lab, "node1", "etcd3"), lab.processes()["etcd2"]["pid"]
            stop(lab, "etcd1", signal.SIGTERM)
            time.sleep(1)
            if os.environ.get("CONTROL"):
                os.kill(victim, signal.SIGKILL)
                starting = start(lab, "etcd1")
            else:
                starting, end = start(lab, "etcd1"), time.monotonic() + 3
                while (seen := count_members(third)) == 3 and time.monotonic() < end:
                    pass
                if seen == 3:
                    starting.wait()
                    continue
                os.kill(victim, signal.SIGKILL)
            time.sleep(1)
            shutil.rmtree(disk := lab.processes()["etcd2"]["data_dir"])
            os.mkdir(disk, 0o700)
            start(lab, "etcd2").wait()
            lab.write("h", "g/v", 0, os.urandom(4096))
            say(f"try {attempt}: etcd1 restarted, etcd2 killed and back on an empty disk; a write is saved")
            if not works(lab, 60):
                return 1, "etcd had no quorum for 60 s with one disk lost"
        return 0, "etcd came back each time"
