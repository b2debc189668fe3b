"""The splitter is killed while its `freeze` command is still at work, and is started again at once. The
command has a process group of its own, and lives on. The new splitter runs `thaw` straight away, and removes
the marker. Then the freeze takes effect, and nothing ever thaws it, while the group shows `protected`.

Right: `thaw` runs once nothing is left of the freeze command, as when that times out. CONTROL=1 kills the
splitter after the command has ended.
"""

import os
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms") as lab:
        lab.varve("group", "create", "g")
        volume, began, frozen = f"g/v={lab.primary('v', bytes(MiB))}", lab.dir / "began", lab.dir / "frozen"
        # As a database that makes a checkpoint, and then suspends its writes.
        with open(lab.home / "host.toml", "a") as config:
            config.write(
                f'\n[hooks.g]\nfreeze = "touch {began}; sleep 4; touch {frozen}"\nthaw = "sleep 0.5; rm -f'
                f' {frozen}"\n'
            )
        splitter = lab.protect("h", volume)
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "works", "--freeze")
        assert not frozen.exists()
        began.unlink()
        bookmark = lab.spawn("bookmark", "create", "g", "cut-short", "--freeze")
        while not (frozen if os.environ.get("CONTROL") else began).exists():
            time.sleep(0.005)
        splitter.kill()
        splitter.wait()
        bookmark.kill()
        lab.protect("h", volume)
        time.sleep(45)
        shown = lab.show("g")
        say(
            "state:",
            shown["state"],
            "attention:",
            shown["attention"],
            "markers:",
            list((lab.dir / "h.state").glob("*.frozen")),
        )
        return frozen.exists(), f"still frozen 45 s after the start: {frozen.exists()}"
