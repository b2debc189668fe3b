"""A NAT on the way to the store forgets its connections, as on a restart: their packets are dropped, and
every new connection works at once. A moment is being served from the store. Its next read stalls, and each
retry takes another dead connection from the pool, so the read fails with EIO, though the store could be
reached all the time.

Right: after a stall the client makes a new connection, and the read succeeds. It needs root and nftables, for
a network namespace of its own. CONTROL=1 drops nothing.
"""

import os
import random
import re
import subprocess
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


@main
def scenario():
    sh("ip", "link", "set", "lo", "up")
    with Lab() as lab:
        lab.varve("group", "create", "g")
        content = os.urandom(96 * MiB)
        lab.protect("h", f"g/v={lab.primary('v', content)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        server = lab.spawn(
            "serve", "g@latest", "--from-store", lab.kit, "--listen", f"unix:{lab.dir}/past.sock", log="past"
        )
        assert lab.listens("past", server)
        client = lab.connect("past", "g/v")
        client.pread(4096, 0)
        # As a busy application does. It leaves many connections open.
        for at in random.sample(range(0, 80 * MiB, 65536), 256):
            client.aio_pread(nbd.Buffer(4096), at, completion=lambda error: 1)
        while client.aio_in_flight():
            client.poll(-1)
        time.sleep(2)
        listed = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
        flows = re.findall(rf":(\d+) +\S+:(\d+) .*?pid={server.pid},", listed)
        if not os.environ.get("CONTROL"):
            ports = ", ".join(f"{one} . {other}, {other} . {one}" for one, other in flows)
            rules = (
                "table inet t { chain c { type filter hook input priority 0; tcp sport . tcp dport {"
                f" {ports} }} drop; }}; }}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
            say(len(flows), "connections are forgotten")
        assert lab.varve("group", "show", "g", "--from-store", lab.kit)
        say("another command reads the store well")
        began, failure = time.monotonic(), None
        try:
            assert client.pread(4096, 90 * MiB) == content[90 * MiB :][:4096]
        except nbd.Error as error:
            failure = error.errno
        say("the server last said:", lab.log("past").splitlines()[-1][25:])
        return (
            failure,
            (
                f"the read {f'failed with {failure}' if failure else 'succeeded'} after"
                f" {time.monotonic() - began:.0f} s"
            ),
        )
