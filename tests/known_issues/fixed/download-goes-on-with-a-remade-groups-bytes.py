"""A group is deleted, and another is made under its name, while an image of the first is being downloaded.

The download goes on with the new group's bytes, as if they were the verified rest of the old group's image.
Only its last 8 MiB or so are withheld. SMALLER=1 gives the new group a smaller volume: the download then
never ends.

Right: the body has only bytes of the point that was asked for, and is cut short once that cannot be read.
CONTROL=1 gives the new group another name.
"""

import http.client
import os
import re
import ssl

from case_lab import Lab, MiB, main, say

SIZE = 96 * MiB


def download(lab, path, node="node1", headers=None):
    """Returns the response, whose body is not read yet."""
    web = re.search(r'\[web\]\nlisten = "(.*)"', (lab.home / f"config/{node}.toml").read_text())[1]
    link = http.client.HTTPSConnection(web, context=ssl._create_unverified_context(), timeout=200)
    token = lab.varve("token").stdout.strip()
    link.request(
        "GET", f"/api/v1/groups/{path}", headers={"Authorization": f"Bearer {token}", **(headers or {})}
    )
    return link.getresponse()


def make_group(lab, group, host, content, writes):
    lab.varve("group", "create", group)
    splitter = lab.protect(host, f"{group}/{host}={lab.primary(host, content)}")
    lab.varve("wait", group, "--protected")
    for _ in range(writes):
        lab.write(host, f"{group}/{host}", 0, content[:4096])
    lab.varve("wait", group, "--shipped")
    return splitter


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        splitter = make_group(lab, "shop", "old", b"A" * SIZE, 50)
        response = download(lab, "shop/images/old?at=latest")
        body = bytearray(response.read(MiB))
        assert response.status == 200
        splitter.terminate()
        splitter.wait()
        lab.varve("group", "delete", "shop", "--yes")
        size = MiB if os.environ.get("SMALLER") else SIZE
        make_group(lab, "other" if os.environ.get("CONTROL") else "shop", "new", b"B" * size, 2000)
        response.fp.raw._sock.settimeout(150)
        try:
            while piece := response.read(MiB):
                body += piece
        except TimeoutError:
            return 1, f"the download stands at {len(body) // MiB} MiB for 150 s, and does not end"
        say(f"the body has {len(body) // MiB} of {SIZE // MiB} MiB")
        return body.count(b"B"), f"{body.count(b'B') // MiB} MiB of the body are another group's"


main(scenario)
