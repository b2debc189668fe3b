"""Two groups are restored in order of priority, to a disk that has room for either but not for both. The
second has scattered writes, as a database does, and reserves its room at once. The first then fails for want
of space, and the second is restored.

Right: the first is restored, and the second fails. CONTROL=1 leaves the scattered writes out.
"""

import json
import os
import random

from case_lab import Lab, MiB, main, say, sh

SIZE, PAGE = 96 * MiB, 32768


@main
def scenario():
    with Lab("--store-errors", "0") as lab:
        for group in ("urgent", "later"):
            lab.varve("group", "create", group)
            lab.protect(group, f"{group}/v={lab.primary(group, os.urandom(SIZE))}")
            lab.varve("wait", group, "--protected", "--shipped")
        if not os.environ.get("CONTROL"):
            client = lab.connect("later", "later/v")
            for offset in random.sample(range(0, SIZE, PAGE), SIZE // PAGE // 2):
                client.pwrite(os.urandom(PAGE), offset)
            lab.varve("wait", "later", "--shipped")
        lab.lab("store", "--store-bandwidth", "30MB/s")

        (small := lab.dir / "small").mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=144M", "tmpfs", small)
        try:
            options = ("--at", "latest", "--to", small, "--scratch", lab.dir, "--cache", "64MiB", "--json")
            groups = json.loads(lab.varve("restore", "urgent", "later", *options, check=False).stdout)[
                "groups"
            ]
        finally:
            sh("umount", "--lazy", small)
        say([group.get("error") for group in groups])
        restored = [group["group"] for group in groups if group["restored"]]
        return "urgent" not in restored, f"restored: {restored}"
