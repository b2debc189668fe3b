"""Under 0.4.0 a host is bypassed, acknowledges a write, and is lost. Its volume goes on from `latest` on
another disk. That release recorded the silence as suspect. This one restores a time inside the bypass with
exit 0, without the write, and says that it "has every acknowledged write".

Right: it is refused without --unproven, or at least not called whole.
It needs VARVE_RELEASED_BIN to name 0.4.0's programs. CONTROL=1 makes the history with this release.
"""

import os
import time

from case_lab import BIN, Lab, MiB, main, sh, stamp
from released_lab import RELEASED


@main
def scenario():
    if not os.environ.get("CONTROL"):
        assert "0.4.0" in os.popen(f"{RELEASED}/varve --version").read(), "it needs 0.4.0"
        Lab.programs = RELEASED
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        os.setgid(4242)
        host = lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        os.setgid(0)
        lab.varve("wait", "g", "--protected", "--shipped")
        sh("nft", "table ip t { chain c { type filter hook output priority 0; meta skgid 4242 drop; }; }")
        lab.varve("bypass", "--state", lab.dir / "h.state", "--yes")
        lab.write("h", "g/v", 0, b"x" * 4096)
        time.sleep(6)
        moment = stamp()
        time.sleep(1)
        host.kill()
        lab.protect("new", "--from", "g@latest", "--fill", f"g/v={lab.dir}/new.img")
        lab.varve("wait", "g", "--protected", "--shipped")
        lab.programs = BIN
        done = lab.varve(
            "restore", f"g@{moment}", "--to", lab.dir / "o", "--from-store", lab.kit, check=False
        )
        lab.programs = Lab.programs
        lacks = done.returncode == 0 and (lab.dir / "o/v.img").read_bytes()[:1] != b"x"
        is_called_whole = "has every acknowledged write" in done.stderr
        return (
            lacks and is_called_whole,
            f"exit {done.returncode}; it lacks the write: {lacks}; it is called whole: {is_called_whole}",
        )
