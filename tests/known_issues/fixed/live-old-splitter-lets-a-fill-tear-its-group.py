"""A group's `--from good --fill` leaves exact points that mix two moments, if one old splitter still runs.

The new splitter names both volumes. It fills the first, and refuses the second: "another splitter is serving
it: stop that one first". That idle splitter's next heartbeat ends the group's wait for it. `wait --filled
--protected` then exits with 0, and `latest` has one volume from the bookmark and one from the old present,
with no warning. Those points stay once the operator has mended it.

Right: "Until all have started, the group is not protected, and has no point that mixes the old disks with the
new", or the start is refused before any volume changes. CONTROL=1 stops that splitter, and has the second
disk refused for its data.
"""

import json
import os
import time

from case_lab import Lab, main, say


@main
def scenario():
    names = ("data", "wal")
    with Lab("--store-errors", "0", "--store-latency", "2ms-10ms", "--store-list-delay", "0s") as lab:

        def restore(point, folder):
            done = lab.varve("restore", f"g@{point}", "--to", lab.dir / folder, "--json", check=False)
            result = json.loads(done.stdout)
            held = {image.stem: image.read_bytes()[:6] for image in (lab.dir / folder).glob("*.img")}
            say(f"g@{point}: exit {done.returncode}, warnings {result.get('warnings')}: {held}")
            return result, done.returncode == 0 and not result["warnings"] and len(set(held.values())) > 1

        def stop(process):
            process.terminate()
            process.wait()

        lab.varve("group", "create", "g")
        old = {n: lab.protect(n, f"g/{n}={lab.primary(n, b'monday..' * 131072)}") for n in names}
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good")
        for name in names:
            lab.write(name, f"g/{name}", 0, b"friday..")
        stop(old["data"])
        if os.environ.get("CONTROL"):
            stop(old["wal"])
            lab.primary("new-wal", b"used" * 1024)
        words = ("--from", "g@good", "--fill", *[f"g/{n}={lab.dir}/new-{n}.img" for n in names])
        lab.listens("new", new := lab.protect("new", *words, wait=False))
        time.sleep(3)
        waited = lab.varve("wait", "g", "--filled", "--protected", "--timeout", "5s", check=False)
        first, is_torn = restore("latest", "first")
        if not is_torn:
            return False, "`latest` is no silent mix"
        stop(old["wal"])
        stop(new)
        lab.protect("new", *words)
        lab.varve("wait", "g", "--filled", "--protected")
        stays = restore(first["time"], "second")[1]
        return True, f"wait exited with {waited.returncode}; `latest` is a silent mix; it stays: {stays}"
