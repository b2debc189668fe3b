"""A host's certificate is about to expire, and `doctor` and the metric say so. The administrator renews a
copy of its config, and the copy never reaches the host. All warnings stop at once, and `host list` shows the
new date, though the splitter still uses the old certificate. That expires in silence, with the group
`protected`; at the next restart of a node the host's writes hang.

Right: the warning stays until the host is seen to use the new certificate (or the old one is revoked). With
CONTROL=1 the copy is not renewed.
"""

import json
import os
import shutil
import signal
import subprocess
import time

from case_lab import Lab, MiB, main, say


@main
def scenario():
    with Lab() as lab:
        founder = ("--config", lab.home / "cluster.toml")

        def warnings():
            findings = json.JSONDecoder().raw_decode(lab.varve("doctor", "--json", check=False).stdout)[0][
                "findings"
            ]
            return [f["fact"] for f in findings if f["severity"] != "ok" and "db7" in f["fact"]]

        def listed():
            return next(
                h for h in json.loads(lab.varve("host", "list", "--json").stdout) if h["name"] == "db7"
            )

        lab.varve("group", "create", "g")
        lab.varve(*founder, "enrol", "host", "db7", "--valid", "25s", "--out", lab.home / "db7.toml")
        expiry = time.monotonic() + 27
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(4 * MiB))}", config="db7.toml")
        lab.varve("wait", "g", "--protected")
        assert warnings(), "no warning before the renewal"
        say("before the renewal:", warnings())
        shutil.copy(lab.home / "db7.toml", lab.dir / "copy.toml")
        if not os.environ.get("CONTROL"):
            lab.varve(*founder, "credentials", "renew", lab.dir / "copy.toml")
        time.sleep(7)
        before = warnings()
        say("after it:", before, "host list:", listed()["state"], listed()["certificate_expires"])
        time.sleep(max(0, expiry - time.monotonic()))
        say("the host's certificate has expired:", warnings(), "group:", lab.show("g")["state"])
        leader = lab.show("g")["leader"]
        lab.signal(signal.SIGTERM, leader)
        time.sleep(1)
        lab.start(leader)
        writer = subprocess.run(
            [
                "timeout",
                "20",
                "qemu-io",
                "-f",
                "raw",
                "-c",
                "write 0 4k",
                f"nbd+unix:///g/v?socket={lab.dir}/h.sock",
            ],
            capture_output=True,
        )
        say(
            "after a restart of",
            leader,
            "a write",
            "hangs" if writer.returncode == 124 else "ends",
            "; doctor:",
            warnings(),
        )
        return (
            not before,
            (
                f"warnings while the certificate in use had seconds left: {before}; a later write exited"
                f" {writer.returncode} (124 is a hang)"
            ),
        )
