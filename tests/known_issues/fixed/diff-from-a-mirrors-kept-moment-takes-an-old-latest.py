"""A mirror keeps the moments that retention has dropped, for its delay. But once a command has named such a
moment, it stays on the old catalogue that retains it. So in `diff g@EXPIRED g@latest --from-store MIRROR`,
`latest` is that old catalogue's end. `diff` exits with 0, leaves out every later write, and warns that all
later moments were thinned away, which is false. A later pinned bookmark is said not to exist, and `bisect`
finds a bad `latest` good. With the two points exchanged, `diff` dies of SIGSEGV.

Right: `latest` is the mirror's newest point, in either order. CONTROL=1 keeps every write for an hour, so
that the moment has not expired.
"""

import json
import os
import sys
import time

from case_lab import Lab, MiB, main, say, stamp
from store_gateway import QUICK, start_store

IS_ZERO = """import nbd, os, sys
h = nbd.NBD()
h.connect_uri("nbd+unix:///g/v?socket=" + os.environ["VARVE_SOCKET"])
sys.exit(any(h.pread(4096, 100 * 4096)))"""


@main
def scenario():
    with Lab(*QUICK) as lab:
        url, kit = start_store(lab.dir / "second"), lab.dir / "mirror.toml"

        def write_and_mirror(block):
            lab.write("h", "g/v", block * 4096, os.urandom(4096))
            lab.varve("wait", "g", "--shipped")
            lab.varve("mirror", "--from-store", lab.kit, "--to", url, "--kit", kit, "--once")

        def blocks_between(one, other):
            done = lab.varve("diff", f"g@{one}", f"g@{other}", "--from-store", kit, "--json", check=False)
            blocks = (
                None if done.returncode else json.loads(done.stdout)["volumes"][0]["changed_bytes"] // 4096
            )
            say(f"diff {one} {other}: exit {done.returncode}, {blocks} blocks", done.stderr.strip()[-300:])
            return blocks if done.returncode >= 0 else f"signal {-done.returncode}"

        lab.varve("group", "create", "g", "--keep-all", "1h")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        write_and_mirror(0)
        moment = stamp()
        time.sleep(1)
        write_and_mirror(2)
        if not os.environ.get("CONTROL"):
            lab.varve("group", "set", "g", "--keep-all", "2s", "--yes")
        for block in (4, 6):
            time.sleep(4)
            lab.varve("gc")
            write_and_mirror(block)
        write_and_mirror(100)
        lab.varve("bookmark", "create", "g", "later", "--pin")
        write_and_mirror(102)
        backwards = blocks_between("latest", moment)
        blocks_between(moment, "later")
        blocks = blocks_between(moment, "latest")
        search = ("bisect", "g", "--good", moment, "--bad", "latest", "--from-store", kit)
        done = lab.varve(*search, "--", sys.executable, "-c", IS_ZERO, check=False)
        say(f"bisect: exit {done.returncode}:", (done.stdout + done.stderr).strip()[-300:])
        figure = f"5 blocks differ from latest: diff gives {blocks}, and backwards {backwards}"
        return not {blocks, backwards} <= {5, None}, figure
