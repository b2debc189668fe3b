"""One part of the store is down for 60 s, as a placement group of Ceph or a volume server of SeaweedFS can
be: it answers 503 for one pack, and sends all else. Nothing is lost. After 20 s, Varve calls the pack
damaged. A read of `varve serve`, and a read of a live volume that is being filled, get EIO, which stops a
database or a file system. Release 0.4.0 waits, and then gives the right bytes.

Right: reads wait out an outage of the store. CONTROL=1 gives the 503 for every request in those 60 s.
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from case_lab import Lab, MiB, main, say
from store_gateway import Gateway, send, start_store

READERS = ("serve", "fill")
BUSY = b"<Error><Code>ServiceUnavailable</Code><Message>Please try again.</Message></Error>"


@main
def scenario():
    url, packs, outage = start_store(tempfile.mkdtemp()), [], {"until": 0}

    def answer(method, path, *rest):
        if time.monotonic() < outage["until"] and (path == packs[0] or os.environ.get("CONTROL")):
            return 503, [("content-type", "application/xml"), ("content-length", len(BUSY))], BUSY
        if method == "PUT" and "/packs/" in path:
            packs.append(path)
        return send(url, method, path, *rest)

    with Lab("--store", Gateway(answer).url) as lab:
        content = os.urandom(2 * MiB)
        lab.varve("group", "create", "g")
        host = lab.protect("h", f"g/v={lab.primary('v', bytes(100 * MiB))}")
        lab.write("h", "g/v", 50 * MiB, content)
        lab.varve("wait", "g", "--protected", "--shipped")
        host.terminate()
        host.wait()
        for node in lab.nodes:  # A restart empties the upload cache.
            lab.kill(node)
            lab.start(node)
        lab.varve("wait", "g", "--shipped")
        server = lab.spawn("serve", "g@latest", "--listen", f"unix:{lab.dir}/serve.sock", log="serve")
        assert lab.listens("serve", server), lab.log("serve")
        outage["until"] = time.monotonic() + 60

        def read(name):
            if name == "fill":
                lab.protect(name, "--from", "g@latest", "--fill", f"g/v={lab.dir}/new.img")
            began = time.monotonic()
            try:
                is_right = lab.connect(name, "g/v").pread(4096, 51 * MiB) == content[MiB : MiB + 4096]
                result = "right" if is_right else "wrong"
            except nbd.Error as error:
                result = error.errno
            say(f"{name}: {result} after {time.monotonic() - began:.0f} s:", lab.log(name).strip()[-400:])
            return result

        with ThreadPoolExecutor() as pool:
            results = dict(zip(READERS, pool.map(read, READERS)))
        time.sleep(max(0, outage["until"] - time.monotonic()))
        assert lab.restore("g@latest", from_store=True)[1]["v"][50 * MiB : 52 * MiB] == content
        return set(results.values()) != {"right"}, f"the reads gave {results}, and nothing is damaged"
