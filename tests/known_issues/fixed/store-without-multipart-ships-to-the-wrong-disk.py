"""A store that has no multipart uploads runs without its disk, and is sent its earlier uploads again. The
nodes take it for their bucket, ship to it, and release their journals. With the real disk back, those writes
are nowhere.

Right: `latest` restores once the disk is back. CONTROL=1 lets the store have multipart uploads.
"""

import os
import tempfile

from case_lab import Lab, MiB, main
from store_gateway import Gateway, send, start_store

REFUSAL = b"<Error><Code>NotImplemented</Code><Message>no multipart uploads</Message></Error>"


@main
def scenario():
    real, empty = start_store(tempfile.mkdtemp()), start_store(tempfile.mkdtemp())
    disk, changes = real, []

    def answer(method, path, *rest):
        if method == "POST" and "?uploads" in path and not os.environ.get("CONTROL"):
            return 501, [("Content-Length", len(REFUSAL))], REFUSAL
        if method != "GET":
            changes.append((method, path, *rest))
        return send(disk, method, path, *rest)

    with Lab("--store", Gateway(answer).url) as lab:
        lab.varve("group", "create", "earlier")
        lab.protect("e", f"earlier/v={lab.primary('e', os.urandom(MiB))}")
        lab.varve("wait", "earlier", "--protected", "--shipped")
        for request in list(changes):
            send(empty, *request)
        disk = empty

        saved = os.urandom(MiB)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', saved)}")
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "15s", check=False)
        disk = real
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "40s", check=False)
        code, images = lab.restore("g@latest", from_store=True)
        return images != {"v": saved}, f"with the store's disk back, latest exits with {code}"
