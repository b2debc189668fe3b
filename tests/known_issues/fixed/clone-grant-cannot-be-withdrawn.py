"""An operator gives a host one point with a `for-host-NAME` bookmark. The host begins a clone, and stops. An
administrator deletes that bookmark, and the fill's pin. The host can still read all of the point.

Right: a host reads nothing once its grant is deleted. CONTROL=1 revokes the host instead.
"""

import json
import os

from case_lab import Lab, MiB, differing, main


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        secret, copy = os.urandom(48 * MiB), lab.dir / "copy.img"
        lab.lab("credentials", "lab1")
        for group in ("payroll", "test"):
            lab.varve("group", "create", group)
        lab.protect("h", f"payroll/data={lab.primary('data', secret)}")
        lab.varve("wait", "payroll", "--protected")
        lab.varve("bookmark", "create", "payroll", "for-host-lab1")
        lab.varve("wait", "payroll", "--shipped")
        lab.lab("store", "--store-bandwidth", "500KB/s")  # So that this small fill lasts.
        command = ("--from", "test=payroll@for-host-lab1", "--fill", f"test/data={copy}")
        splitter = lab.protect("lab1", *command, config="lab1.toml")
        splitter.terminate()
        splitter.wait()
        missing = differing(copy.read_bytes(), secret)
        assert missing, "the fill has ended too soon"
        lab.lab("store", "--store-bandwidth", "400MB/s")

        if os.environ.get("CONTROL"):
            lab.varve("credentials", "revoke", "lab1", "--yes")
        else:
            for bookmark in json.loads(lab.varve("bookmark", "list", "payroll", "--json").stdout):
                if bookmark["pinned"]:
                    lab.varve("bookmark", "unpin", "payroll", bookmark["name"], "--yes")
                lab.varve("bookmark", "delete", "payroll", bookmark["name"], "--yes")
        lab.protect("lab1", *command, config="lab1.toml", wait=False)
        lab.varve("wait", "test", "--filled", "--timeout", "20s", check=False)
        read = missing - differing(copy.read_bytes(), secret)
        return read > 0, f"the host has read {read} more blocks"
