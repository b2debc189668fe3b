"""`restore g@-2s --to DIR` is killed most of the way through. The manual says to go on with "the time that it
printed", but it has printed none. The same command again throws the progress away without a word, and
restores a later moment, which has the writes that the first was meant to leave out.

Right: the first names its moment before it begins, or the second goes on with that moment or names it.
CONTROL=1 ends the first with SIGINT, on which it prints its time.
"""

import os
import re
import signal
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--set", "node.upload_cache=0") as lab:
        good, out = os.urandom(64 * MiB), lab.dir / "out"
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', good)}")
        lab.varve("wait", "g", "--protected", "--shipped")
        time.sleep(3)

        lab.lab("store", "--store-bandwidth", "3MB/s")
        command = ("restore", "g@-2s", "--to", out, "--cache", "64MiB")
        first = lab.spawn(*command, log="first")
        time.sleep(5)
        lab.write("h", "g/v", 0, bytes(4096))
        time.sleep(10)
        first.send_signal(signal.SIGINT if os.environ.get("CONTROL") else signal.SIGKILL)
        first.wait()
        assert (out / ".varve-restore/progress").exists()
        say("the first printed:", lab.log("first"))

        lab.lab("store", "--store-bandwidth", "400MB/s")
        second = lab.varve(*command, check=False)
        is_named = bool(re.search(r"\.\d{9}Z|position:\d", lab.log("first") + second.stderr))
        is_same = second.returncode == 0 and (out / "v.img").read_bytes() == good
        return not (is_named or is_same), f"the first moment was named: {is_named}, or was resumed: {is_same}"
