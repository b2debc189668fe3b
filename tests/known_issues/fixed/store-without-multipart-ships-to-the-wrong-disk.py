"""A store that has no multipart uploads runs without its disk, and is sent its earlier uploads again, which
it takes however old their signatures are. The nodes take it for their bucket, ship to it, and release their
journals. With the real disk back, those writes are nowhere. The cluster has its stamps from before, as after
an upgrade.

Right: `latest` restores once the disk is back. CONTROL=1 lets the store have multipart uploads.
"""

import os
import shutil
import tempfile
from pathlib import Path

from case_lab import Lab, MiB, main
from store_gateway import Gateway, send, start_store

REFUSAL = b"<Error><Code>NotImplemented</Code><Message>no multipart uploads</Message></Error>"


@main
def scenario():
    folder = Path(tempfile.mkdtemp())
    real = disk = start_store(folder / "real")
    has_multipart = True

    def answer(method, path, *rest):
        if method == "POST" and "?uploads" in path and not has_multipart:
            return 501, [("Content-Length", len(REFUSAL))], REFUSAL
        return send(disk, method, path, *rest)

    with Lab("--store", Gateway(answer).url) as lab:
        lab.varve("group", "create", "earlier")
        lab.protect("e", f"earlier/v={lab.primary('e', os.urandom(MiB))}")
        lab.varve("wait", "earlier", "--protected", "--shipped")
        processes = lab.processes()
        lab.kill(*lab.nodes)
        if not os.environ.get("CONTROL"):
            has_multipart = False
            disk = start_store(
                shutil.copytree(folder / "real", folder / "replayed")
            )  # Every upload lands again.
        for name in lab.nodes:
            lab.spawn("node", config=processes[name]["config"], log=name)

        saved = os.urandom(MiB)
        while lab.varve("group", "list", check=False).returncode:
            pass
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', saved)}")
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "15s", check=False)
        disk, has_multipart = real, True
        lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "40s", check=False)
        code, images = lab.restore("g@latest", from_store=True)
        return images != {"v": saved}, f"with the store's disk back, latest exits with {code}"
