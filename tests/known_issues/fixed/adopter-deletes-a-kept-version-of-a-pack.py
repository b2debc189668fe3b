"""A pack of gzip data is away for a while, and a check rebuilds it from the journals, without the text of
its folds. A later pack copies that text, and cannot be rebuilt. The first version comes back and is kept, so
all is well again. But only etcd knows that it is needed. After an adoption, `gc` deletes it, and a pinned
bookmark is lost for good.

Right: the bookmark still restores. CONTROL=1 runs `gc` on the first cluster, with no adoption.
"""

import gzip
import os
import pathlib
import random

from case_lab import Lab, MiB, main, overwrite, say

FAST = ["--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s"]


def rot_in_journals(lab, needle):
    lab.kill(*lab.nodes)
    for node in lab.processes("node").values():
        for file in pathlib.Path(node["data_dir"]).rglob("journal-*.segment"):
            if (at := file.read_bytes().find(needle)) >= 0:
                overwrite(file, b"x" * 8, at)
    lab.start(*lab.nodes)


@main
def scenario():
    chance = random.Random(1)
    lines = [f"{n} GET /item/{chance.randrange(9999)} 200 {chance.random()}\n" for n in range(20100)]
    first, second = (
        gzip.compress("".join(lines[start : start + 20000]).encode(), 6, mtime=0).ljust(MiB, b"\0")
        for start in (0, 100)
    )
    with Lab(*FAST, "--set", "node.upload_cache=0") as a, Lab("--kit", a.kit) as b:
        a.varve("group", "create", "g")
        splitter = a.protect("h", f"g/v={a.primary('v', first + bytes(MiB))}")
        a.varve("wait", "g", "--protected", "--shipped")
        folder = a.home / "data/store/objects/varve/packs"
        away = {pack: pack.read_bytes() for pack in folder.iterdir()}
        a.write("h", "g/v", MiB, second)
        a.varve("bookmark", "create", "g", "kept", "--pin")
        a.varve("wait", "g", "--shipped")
        rot_in_journals(a, second[1000:1064])  # So that the later pack cannot be rebuilt.
        a.varve("wait", "g", "--shipped")

        for pack in away:
            pack.unlink()
        say(a.varve("check", check=False).stdout)
        for pack, content in away.items():
            pack.write_bytes(content)
        say(a.varve("check", "--read-data").stdout)
        a.varve("wait", "g", "--shipped")
        assert a.restore("g@kept", from_store=True)[1]["v"] == first + second

        owner = a
        if not os.environ.get("CONTROL"):
            splitter.kill()
            a.kill(*a.nodes, *a.etcd)
            (owner := b).varve("adopt", "--yes")
        for _ in range(3):
            say(owner.varve("gc").stdout, sorted(pack.name for pack in folder.iterdir()))
        code, images = a.restore("g@kept", from_store=True)
        return images.get("v") != first + second, f"after `gc`, the pinned bookmark restores with exit {code}"
