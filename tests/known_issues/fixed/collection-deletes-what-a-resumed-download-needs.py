"""A download that has a `Range`, as a resumed one does, holds nothing, so a collection deletes its packs.

The point is retained when the download begins, and expires while it runs. The body is cut short, and the
audit log says that a pack "is missing from the store". The image can never be had again. The same download
without the header keeps its point, and ends whole.

Right: no collection deletes what a running download needs.
CONTROL=1 sends no `Range`.
"""

import http.client
import os
import re
import ssl
import time

from case_lab import Lab, MiB, main, say, stamp

SIZE = 200 * MiB


def download(lab, path, node="node1", headers=None):
    """Returns the response, whose body is not read yet."""
    web = re.search(r'\[web\]\nlisten = "(.*)"', (lab.home / f"config/{node}.toml").read_text())[1]
    link = http.client.HTTPSConnection(web, context=ssl._create_unverified_context(), timeout=200)
    token = lab.varve("token").stdout.strip()
    link.request(
        "GET", f"/api/v1/groups/{path}", headers={"Authorization": f"Bearer {token}", **(headers or {})}
    )
    return link.getresponse()


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "shop", "--keep-all", "20s", "--keep", "none")
        lab.protect("a", f"shop/data={lab.primary('data', bytes(SIZE))}")
        lab.varve("wait", "shop", "--protected")
        content = os.urandom(SIZE)
        lab.write("a", "shop/data", 0, content)
        lab.varve("wait", "shop", "--shipped")
        headers = {} if os.environ.get("CONTROL") else {"Range": "bytes=0-"}
        response = download(lab, f"shop/images/data?at={stamp()}", headers=headers)
        assert response.status in (200, 206), response.read()
        lab.write("a", "shop/data", 0, b"N" * SIZE)
        body = bytearray()
        for _ in range(3):
            time.sleep(15)
            lab.varve("gc")
            body += response.read(5 * MiB)
        while piece := response.read(MiB):
            body += piece
        say(*(line for line in lab.varve("audit").stdout.splitlines() if "failed" in line))
        return body != content, f"the body has {len(body) // MiB} of {SIZE // MiB} MiB"


main(scenario)
