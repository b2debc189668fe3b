"""A `gap` group's host is cut off, and writes alone. The other host goes back with `--from g@good`. The log
has no later write of the first, so it does not await it. That one returns and sends its writes, and `latest`
has one volume from the bookmark and one from the present, as exact.

Right (first-write.md): the group "has no point that mixes the old disks with the new" until the other volume
follows, or is given `--supersede`. CONTROL=1 is cut off only after its write.
"""

import json
import os
import time

from case_lab import Lab, main, sh


@main
def scenario():
    def cut_off():
        sh("nft", "table ip t { chain c { type filter hook output priority 0; meta skgid 4242 drop; }; }")

    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:
        lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "2s")
        old = lab.protect("data", f"g/data={lab.primary('data', b'monday..' * 131072)}")
        os.setgid(4242)
        lab.protect("wal", f"g/wal={lab.primary('wal', b'monday..' * 131072)}")
        os.setgid(0)
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        lab.write("data", "g/data", 0, b"friday..")
        if not os.environ.get("CONTROL"):
            cut_off()
        lab.write("wal", "g/wal", 0, b"friday..")
        if os.environ.get("CONTROL"):
            cut_off()
        old.terminate()
        old.wait()
        time.sleep(4)
        new = lab.protect("new", "--from", "g@good", "--fill", f"g/data={lab.dir}/new.img", wait=False)
        if not lab.listens("new", new, 30):
            assert "Nothing was changed" in lab.log("new"), lab.log("new")
            return False, "the start is refused"
        sh("nft", "delete table ip t")
        waited = lab.varve("wait", "g", "--filled", "--protected", "--timeout", "30s", check=False)
        done = lab.varve("restore", "g@latest", "--to", lab.dir / "o", "--json", check=False)
        held = {image.stem: image.read_bytes()[:6] for image in (lab.dir / "o").glob("*.img")}
        warnings = json.loads(done.stdout).get("warnings")
        is_torn = done.returncode == 0 and not warnings and len(set(held.values())) > 1
        return is_torn, f"wait exits with {waited.returncode}; `latest` has {held}, warnings: {warnings}"
