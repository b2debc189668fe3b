"""A pack rots in the mirror. Its audit reads only each pack's tail, so the mirror exits with 0 and copies
nothing again, though the first bucket still has the pack. The mirror's `latest` cannot be restored.

Right: the mirror mends the pack, or fails. CONTROL=1 removes the pack instead, which an audit notices.
"""

import os
import time

from case_lab import Lab, MiB, main, overwrite
from store_gateway import QUICK, start_store


@main
def scenario():
    with Lab(*QUICK) as lab:
        url, kit = start_store(lab.dir / "second"), lab.dir / "mirror.toml"
        mirror = ("mirror", "--from-store", lab.kit, "--to", url, "--kit", kit, "--once")
        mirror += ("--delete-after", "3s")  # So that each run audits.
        lab.kit, saved = kit, os.urandom(4 * MiB)
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', saved)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.varve(*mirror)
        pack = max((lab.dir / "second").glob("objects/*/packs/**/*"), key=os.path.getsize)
        if os.environ.get("CONTROL"):
            pack.unlink()
        else:
            overwrite(pack, bytes(512), pack.stat().st_size // 3)
        time.sleep(2)
        audited = lab.varve(*mirror, check=False).returncode
        code, images = lab.restore("g@latest", from_store=True)
        return (
            audited == 0 and images != {"v": saved},
            f"the mirror exits with {audited}, and its latest with {code}",
        )
