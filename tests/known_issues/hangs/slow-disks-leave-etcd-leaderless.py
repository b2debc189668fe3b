"""The disks of etcd's members take a second to sync, and its leader dies. Each election times out before the
votes are on disk.

Right: the other two members elect a leader. CONTROL=1 leaves the disks fast.
"""

import os
import subprocess
import time

from case_lab import Lab, main
from etcd_client import call


@main
def scenario():
    with Lab() as lab:

        def leads(member):
            try:
                status = call(lab, lab.nodes[0], member, "maintenance/status", {})
            except OSError:
                return False
            return status.get("leader") == status["header"]["member_id"]

        leader = next(filter(leads, lab.etcd))
        others = [member for member in lab.etcd if member != leader]
        if not os.environ.get("CONTROL"):
            for member in others:
                pid = str(lab.processes()[member]["pid"])
                lab.children.append(
                    subprocess.Popen(
                        [
                            "strace",
                            "-fqo",
                            "/dev/null",
                            "-e",
                            "trace=fdatasync",
                            "-e",
                            "inject=fdatasync:delay_enter=1s",
                            "-p",
                            pid,
                        ]
                    )
                )
            time.sleep(2)
            assert all(tracer.poll() is None for tracer in lab.children)
        lab.kill(leader)
        time.sleep(10)
        created = lab.varve("group", "create", "g", check=False).returncode == 0
        return not created, f"a group could be created 10 s after etcd's leader died: {created}"
