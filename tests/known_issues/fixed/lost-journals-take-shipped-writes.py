"""etcd is killed while a catalogue is on its way to the store. It arrives, and the kit restores the last
write. Then the host is lost, the nodes return with empty disks, and etcd with its own. The gap that opens
takes that write, so neither the cluster nor the kit restores it any more.

Right: the gap begins after what was shipped. CONTROL=1 kills etcd 4 s later.
"""

import json
import os
import pathlib
import shutil
import signal
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        splitter = lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(5)
        processes = lab.processes()
        objects = pathlib.Path(processes["store"]["data_dir"], "objects/varve")
        lab.lab("store", "--store-latency", "700ms-700ms")
        lab.write("h", "g/v", 0, saved := os.urandom(4096))
        before = set(objects.glob("packs/*"))
        while not set(objects.glob("packs/*")) - before:
            time.sleep(0.01)
        before = set(objects.glob("catalogues/**/*+object"))
        while not set(objects.glob("catalogues/**/*+object")) - before:
            time.sleep(0.002)
        time.sleep(4 if os.environ.get("CONTROL") else 0)
        for name in lab.etcd:
            os.kill(processes[name]["pid"], signal.SIGKILL)
        time.sleep(3)
        lab.lab("store", "--store-latency", "1ms-5ms")

        def has_the_write(point, from_store):
            code, images = lab.restore(f"g@{point}", from_store)
            return code == 0 and images["v"][:4096] == saved

        shipped = json.loads(lab.varve("group", "show", "g", "--from-store", lab.kit, "--json").stdout)
        assert has_the_write(shipped["shipped_until"], True)
        splitter.kill()
        lab.kill(*lab.nodes)
        for name in lab.nodes:
            shutil.rmtree(processes[name]["data_dir"])
            os.mkdir(processes[name]["data_dir"], 0o700)
        lab.start(*lab.etcd)
        lab.start(*lab.nodes)
        time.sleep(20)
        say("its gaps are", lab.show("g")["gaps"])
        points = (shipped["shipped_until"], "latest")
        kept = [has_the_write(point, kit) for point in points for kit in (False, True)]
        return not all(kept), f"{sum(kept)} of 4 restores have the write that was shipped"
