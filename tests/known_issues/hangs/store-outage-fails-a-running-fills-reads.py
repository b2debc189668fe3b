"""An application runs on `serve --fill --from-store`, as after the loss of a site. The store is out for 70 s.
The fill itself waits and goes on, but the application's read fails with EIO after 20 to 40 s, so its file
system or database would stop. Through the cluster (THROUGH_CLUSTER=1) it takes a longer outage.

Right: the read waits, and succeeds when the store is back. CONTROL=1 makes the outage last 10 s.
"""

import os
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say


SIZE = 96 * MiB


@main
def scenario():
    with Lab() as lab:
        lab.varve("group", "create", "g")
        content = os.urandom(SIZE)
        lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.lab("store", "--store-bandwidth", "5MB/s")  # So that the fill is still under way.
        source = [] if os.environ.get("THROUGH_CLUSTER") else ["--from-store", lab.kit]
        if source == []:
            lab.kill(*lab.nodes)
            lab.start(*lab.nodes)  # So that they do not have their uploads at hand.
            lab.varve("wait", "g", "--protected")
        server = lab.spawn(
            "serve",
            "g@latest",
            *source,
            "--listen",
            f"unix:{lab.dir}/fill.sock",
            "--state",
            lab.dir / "fill",
            "--fill",
            f"v={lab.dir}/new.img",
            log="fill",
        )
        assert lab.listens("fill", server)
        client = lab.connect("fill", "g/v")
        outage = 10 if os.environ.get("CONTROL") else 70 if source else 210
        lab.lab("store", "--store-errors", "1")
        say(f"the store is out, for {outage} s")
        back = threading.Timer(
            outage, lab.lab, ("store", "--store-errors", "0", "--store-bandwidth", "400MB/s")
        )
        back.start()
        time.sleep(1)
        began, failure = time.monotonic(), None
        try:
            assert client.pread(4096, SIZE - 20 * MiB) == content[-20 * MiB :][:4096]
        except nbd.Error as error:
            failure = error.errno
        waited = time.monotonic() - began
        back.join()
        assert client.pread(4096, SIZE - 20 * MiB) == content[-20 * MiB :][:4096]
        say("the store is back, and the same read works. The server said:\n" + lab.log("fill"))
        return (
            failure,
            (
                f"the application's read {f'failed with {failure}' if failure else 'succeeded'} after"
                f" {waited:.0f} s"
            ),
        )
