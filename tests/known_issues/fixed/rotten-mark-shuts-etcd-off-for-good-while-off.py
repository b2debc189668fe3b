"""One bit rots in the name of a node's mark, in the database of one of etcd's three members, while the site
is off. Marks have no seal, so the member passes its check and serves. The node misses its mark there, and
stores `etcd/went-back` on all members. The damaged member is found out, but no node ever uses that etcd
again, though two members are sound and nothing was lost. Every write waits.

Right: the member is mended, and writes go on. CONTROL=1 flips no bit.
"""

import os
import pathlib
import re
import shutil
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', bytes(MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        client = lab.connect("h", "g/v")
        lab.kill(*lab.nodes)
        time.sleep(1)
        lab.kill(*lab.etcd)
        disk = pathlib.Path(lab.processes()[lab.etcd[0]]["data_dir"])
        content = bytearray((disk / "member/snap/db").read_bytes())
        mark = next(lab.home.glob(f"data/{lab.nodes[0]}/**/etcd.mark")).read_bytes()
        key = re.search(rb"marks/[0-9a-f]{16}", mark)[0]
        # A row is {1: key, 2: first revision, 3: revision, ...}. Nothing reads the copies in freed pages.
        rows = list(re.finditer(key + rb"\x10[\x80-\xff]*.\x18([\x80-\xff]*.)", content, re.DOTALL))
        newest = max((row[1] for row in rows), key=lambda number: (len(number), number[::-1]))
        for row in rows:
            if row[1] == newest:
                content[row.start() + len(key) - 1] ^= 1
        if not os.environ.get("CONTROL"):
            (disk / "member/snap/db").write_bytes(content)

        def start_nodes():
            return [lab.spawn("node", config=f"config/{name}.toml", log="nodes") for name in lab.nodes]

        nodes = start_nodes()
        lab.start(*lab.etcd)
        time.sleep(10)
        say("members that run:", [name for name in lab.etcd if lab.processes()[name]["pid"]])
        if lab.processes()[lab.etcd[0]]["pid"]:
            lab.kill(lab.etcd[0])
        shutil.rmtree(disk)
        lab.start(lab.etcd[0])
        for node in nodes:
            node.kill()
            node.wait()
        start_nodes()
        write, end = client.aio_pwrite(b"x" * 4096, 0), time.monotonic() + 40
        while not (is_saved := client.aio_command_completed(write)) and time.monotonic() < end:
            client.poll(100)
        refusals = lab.log("nodes").count("has forgotten changes")
        say(lab.log("nodes")[-600:])
        return (
            not is_saved and refusals > 0,
            f"with that member wiped, a write is saved: {is_saved}; refusals of etcd: {refusals}",
        )
