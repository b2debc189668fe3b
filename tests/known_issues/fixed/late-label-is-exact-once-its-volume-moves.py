"""The label of a write that arrived inside a bypass becomes an exact time once its volume has moved.

A host is cut off with a write in flight, is bypassed, acknowledges a second write, and is killed. Its kernel
delivers the first write afterwards. That label is refused as a time while the host is silent. When another
host takes the volume, it restores with exit 0, without the second write, and `group show` lists it.

Right: it stays refused as a time. CONTROL=1 does not move the volume.
"""

import json
import os
import subprocess
import time

import nbd

from case_lab import BIN, Lab, MiB, main, say, sh, stamp

CUT_OFF = 5001  # The firewall knows the host `a` by this group id.


def restore(lab, point, *options):
    """Returns what the command says, and the image's first byte."""
    folder = lab.dir / point.replace(":", "-")
    said = json.loads(lab.varve("restore", f"shop@{point}", "--to", folder, "--json", *options).stdout)
    return said, (folder / "data.img").read_bytes()[:1]


def find_late_write(lab, position):
    """Returns its label. It is in no exact moment."""
    while True:
        position += 1
        said, byte = restore(lab, f"position:{position}", "--unproven")
        if byte == b"1":
            return said["time"]


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop")
        for host in "ab":
            lab.lab("credentials", host, "--role", "host")
        volume = f"shop/data={lab.primary('data', bytes(MiB))}"
        words = [BIN / "varve", "protect", "--config", lab.home / "a.toml", volume]
        words += ["--state", lab.dir / "a.state", "--listen", f"unix:{lab.dir}/a.sock"]
        first = subprocess.Popen(words, group=CUT_OFF)
        lab.children.append(first)
        lab.varve("wait", "shop", "--protected")
        time.sleep(2)
        client = lab.connect("a", "shop/data")
        client.pwrite(b"0", 0)

        sh("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
        sh("nft", f"add rule inet cut out meta skgid {CUT_OFF} meta l4proto tcp drop")
        client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"1")), 0)
        lab.varve("bypass", "--state", lab.dir / "a.state", "--yes")
        client.pwrite(b"2", 0)
        acknowledged = stamp()
        time.sleep(0.1)
        first.kill()
        first.wait()
        sh("nft", "delete table inet cut")
        time.sleep(6)
        lab.varve("wait", "shop", "--shipped", "--timeout", "60s")
        latest, byte = restore(lab, "latest")
        assert byte == b"0" and latest["time"] < acknowledged
        label = find_late_write(lab, latest["position"])
        assert label > acknowledged

        if not os.environ.get("CONTROL"):
            lab.varve("volume", "move", "shop/data", "b", "--yes")
            lab.protect("b", "--supersede", stamp(), volume, config="b.toml")
            lab.varve("wait", "shop", "--protected")
        code, images = lab.restore(f"shop@{label}")
        say(lab.show("shop")["restorable"])
        found = images.get("data", b"")[:1]
        return code == 0, f"b'2' was acknowledged by {acknowledged}, and {label} gives {code}, {found}"


main(scenario)
