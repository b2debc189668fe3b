"""While a group has no leader, none of its images can be downloaded, though the point is wholly in the store.

Both nodes of the group's log are down, and the three others and etcd are well. `restore` gives the shipped
bookmark with a warning, and the API's `point` calls it restorable. The download waits, and gets 503.

Right: while a group has no leader its shipped moments restore with a warning, by the API too.
CONTROL=1 kills no node.
"""

import http.client
import os
import re
import ssl
import time

from case_lab import Lab, MiB, main, say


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
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", nodes=5) as lab:
        lab.varve("group", "create", "shop")
        content = os.urandom(MiB)
        lab.protect("a", f"shop/data={lab.primary('data', content)}")
        lab.varve("wait", "shop", "--protected")
        lab.varve("bookmark", "create", "shop", "good")
        lab.varve("wait", "shop", "--shipped")
        copies = lab.show("shop")["journal_nodes"]
        if not os.environ.get("CONTROL"):
            lab.kill(*copies)
            time.sleep(5)
        assert lab.restore("shop@good") == (0, {"data": content})
        node = next(name for name in lab.nodes if name not in copies)
        assert download(lab, "shop/point?at=good", node).status == 200
        began = time.monotonic()
        response = download(lab, "shop/images/data?at=good", node)
        body = response.read()
        if response.status != 200:
            say(body.decode())
        return body != content, f"the download gets {response.status} after {time.monotonic() - began:.0f} s"


main(scenario)
