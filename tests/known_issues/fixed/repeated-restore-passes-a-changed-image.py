"""A restore of two groups finishes the first, and fails on the second. The first's image is then written to.
Run again, the command warns of that, but counts it as restored, and exits with 0.

Right: it fails for that group. CONTROL=1 does not write to the image.
"""

import json
import os

from case_lab import Lab, MiB, differing, main, overwrite


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        content, out = os.urandom(MiB), lab.dir / "out"
        for group in "ab":
            lab.varve("group", "create", group)
            lab.protect(group, f"{group}/v={lab.primary(group, content)}")
            lab.varve("wait", group, "--protected")
            lab.varve("bookmark", "create", group, "good")
        (out / "b").mkdir(parents=True)
        (out / "b/v.img").touch()  # Any failure of b will do.
        command = ("restore", "a", "b", "--at", "good", "--to", out, "--json")
        assert lab.varve(*command, check=False).returncode == 1
        assert (out / "a/v.img").read_bytes() == content

        (out / "b/v.img").unlink()
        if not os.environ.get("CONTROL"):
            overwrite(out / "a/v.img", os.urandom(MiB // 2))
        done = lab.varve(*command, check=False)
        first = json.loads(done.stdout)["groups"][0]
        wrong = differing((out / "a/v.img").read_bytes(), content)
        return wrong and done.returncode == 0, (
            f"exit {done.returncode}, restored: {first['restored']}, warnings: {first.get('warnings')}, and"
            f" {wrong} blocks are not the point's"
        )
