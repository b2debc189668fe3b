"""A host of a `slow` group is cut off from the nodes. Another program writes its primary, and the splitter
logs that at once. The cut heals 80 s later. The gap then begins only a minute before the healing, long after
the change. A bookmark and a time from between the two restore with exit 0, no warning, and not as suspect,
though they differ from what the volume held and the export gave.

Right: the gap begins before the change. CONTROL=1 leaves the cut out. Needs root and nftables, and uses a
network namespace of its own.
"""

import os
import time

from case_lab import Lab, MiB, differing, main, overwrite, say, sh, stamp


@main
def scenario():
    sh("ip", "link", "set", "lo", "up")
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(16 * MiB))
        # So that the firewall can tell the host's packets.
        os.setgid(4321)
        lab.protect("h", f"g/v={disk}")
        os.setgid(0)
        lab.varve("wait", "g", "--protected")
        time.sleep(2)
        if not os.environ.get("CONTROL"):
            sh(
                "nft",
                (
                    "add table inet cut; add chain inet cut out { type filter hook output priority 0; }; add"
                    " rule inet cut out meta skgid 4321 drop"
                ),
            )
            say("the host is cut off")
        time.sleep(3)
        changed, content = stamp(), os.urandom(MiB)
        overwrite(disk, content, 5 * MiB)
        say("another program writes the primary at", changed)
        time.sleep(5)
        assert "another program has written its primary" in lab.log("h")
        held = bytes(lab.connect("h", "g/v").pread(16 * MiB, 0))
        assert held[5 * MiB : 6 * MiB] == content
        moment = stamp()
        lab.varve("bookmark", "create", "g", "during", "--pin", check=False)
        time.sleep(75)
        sh("nft", "flush ruleset")
        say("the cut has healed")
        for _ in range(60):
            if not lab.show("g")["gaps"]:
                time.sleep(1)
        lab.varve("wait", "g", "--protected")
        print(lab.log("h"), end="")
        shown = lab.show("g")
        say("gaps:", shown["gaps"], "suspect:", shown["suspect"], "unproven:", shown["unproven"])
        results = [lab.restore(f"g@{point}") for point in ("during", moment)]
        wrong = [differing(images["v"], held) if code == 0 else 0 for code, images in results]
        return (
            any(wrong),
            (
                f"the bookmark and the time exit {[code for code, _ in results]}, and differ from the volume"
                f" of that moment in {wrong} blocks"
            ),
        )
