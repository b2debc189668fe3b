"""A pack of gzip data is lost, and a check rebuilds it from the journals, without the text of its folds. A
later pack copies that text, and cannot be rebuilt. The mirror has the first version, and restores the pinned
bookmark. But `check --heal-from` does not bring that version back, so the first bucket stays spoiled.

Right: it heals. CONTROL=1 heals before any rebuild. LATE=1 shows the other direction: the mirror first copies
while the pack is away, and then fails for good, though the pack is back and the first bucket is whole.
"""

import gzip
import os
import pathlib
import random
import subprocess

from case_lab import BIN, Lab, MiB, main, overwrite, say

FAST = ["--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s"]


def rot_in_journals(lab, needle):
    lab.kill(*lab.nodes)
    for node in lab.processes("node").values():
        for file in pathlib.Path(node["data_dir"]).rglob("journal-*.segment"):
            if (at := file.read_bytes().find(needle)) >= 0:
                overwrite(file, b"x" * 8, at)
    lab.start(*lab.nodes)


def second_store(lab):
    keys = {"VARVE_STORE_ACCESS_KEY": "second", "VARVE_STORE_SECRET_KEY": "second-secret"}
    command = [BIN / "varve-lab", "s3", lab.dir / "second", *FAST]
    lab.children.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | keys))
    os.environ.update(AWS_ACCESS_KEY_ID="second", AWS_SECRET_ACCESS_KEY="second-secret")
    return lab.children[-1].stdout.readline().split()[-1]


@main
def scenario():
    chance = random.Random(1)
    lines = [f"{n} GET /item/{chance.randrange(9999)} 200 {chance.random()}\n" for n in range(20100)]
    first, second = (
        gzip.compress("".join(lines[start : start + 20000]).encode(), 6, mtime=0).ljust(MiB, b"\0")
        for start in (0, 100)
    )
    with Lab(*FAST, "--set", "node.upload_cache=0") as a:
        a.varve("group", "create", "g")
        a.protect("h", f"g/v={a.primary('v', first + bytes(MiB))}")
        a.varve("wait", "g", "--protected", "--shipped")
        folder = a.home / "data/store/objects/varve/packs"
        away = {pack: pack.read_bytes() for pack in folder.iterdir()}
        a.write("h", "g/v", MiB, second)
        a.varve("bookmark", "create", "g", "kept", "--pin")
        a.varve("wait", "g", "--shipped")
        rot_in_journals(a, second[1000:1064])  # So that the later pack cannot be rebuilt.
        a.varve("wait", "g", "--shipped")

        kit, is_late = a.dir / "mirror.toml", os.environ.get("LATE")
        mirror = ("mirror", "--from-store", a.kit, "--to", second_store(a), "--kit", kit, "--once")
        if not is_late:
            a.varve(*mirror)
        for pack in away:
            pack.unlink()
        if not os.environ.get("CONTROL"):
            say(a.varve("check", check=False).stdout)

        if is_late:
            a.varve(*mirror, check=False)
            for pack, content in away.items():
                pack.write_bytes(content)
            say(a.varve("check", "--read-data").stdout)
            codes = [a.varve(*mirror, check=False).returncode for _ in range(3)]
            return codes[-1] != 0, f"the first bucket is whole, and the mirror exits with {codes}"
        for _ in range(2):
            done = a.varve("check", "--read-data", "--from-store", a.kit, "--heal-from", kit, check=False)
            say(done.returncode, done.stdout, done.stderr)
        code, images = a.restore("g@kept", from_store=True)
        a.kit = kit
        assert a.restore("g@kept", from_store=True)[1]["v"] == first + second
        return images.get("v") != first + second, f"after healing, the bookmark restores with exit {code}"
