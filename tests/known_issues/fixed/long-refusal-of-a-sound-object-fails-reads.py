"""The store answers 503 for one sound pack for 60 s, and sends all else. A restore calls that damage.

Right: it waits, or exits with 3. CONTROL=1 gives the 503 for 5 s.
"""

import os
import tempfile
import time

from case_lab import Lab, MiB, main
from store_gateway import Gateway, send, start_store

BUSY = b"<Error><Code>ServiceUnavailable</Code><Message>Please try again.</Message></Error>"


@main
def scenario():
    url, outage = start_store(tempfile.mkdtemp()), {"until": 0}
    packs = []

    def answer(method, path, *rest):
        if time.monotonic() < outage["until"] and path == packs[0]:
            return 503, [("content-type", "application/xml"), ("content-length", len(BUSY))], BUSY
        if method == "PUT" and "/packs/" in path:
            packs.append(path)
        return send(url, method, path, *rest)

    with Lab("--store", Gateway(answer).url) as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        outage["until"] = time.monotonic() + (5 if os.environ.get("CONTROL") else 60)
        code, _ = lab.restore("g@latest", from_store=True)
        return code == 6, f"the restore exits with {code}, and nothing is damaged"
