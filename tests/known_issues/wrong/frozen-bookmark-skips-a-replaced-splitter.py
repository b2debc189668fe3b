"""Two hosts of a group have freeze hooks. One of them is upgraded with `protect --replace`, so its
application stays connected and keeps writing. A `bookmark create --freeze` that begins during the handover
takes that host for stopped, and never freezes it. It exits 0, and the bookmark has the application in the
middle of an update, which no frozen moment has.

Right: every bookmark that is made has that host frozen; otherwise there is no bookmark. CONTROL=1 replaces no
splitter.
"""

import os
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say


CONTROL, ROUNDS = bool(os.environ.get("CONTROL")), 40


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        wanted, quiet, log = lab.dir / "wanted", lab.dir / "quiet", lab.dir / "b.freezes"
        hooks = {
            "a": ("sleep 1", "true"),  # as a database's checkpoint
            "b": (
                f"echo >> {log}; touch {wanted}; until test -e {quiet}; do sleep 0.01; done",
                f"rm {wanted}; while test -e {quiet}; do sleep 0.01; done",
            ),
        }
        volumes = {host: f"g/{host}={lab.primary(host, bytes(MiB))}" for host in hooks}
        for host, (freeze, thaw) in hooks.items():
            lab.lab("credentials", host)
            with open(lab.home / f"{host}.toml", "a") as config:
                config.write(f'\n[hooks.g]\nfreeze = "{freeze}"\nthaw = "{thaw}"\n')
            splitter = lab.protect(host, volumes[host], config=f"{host}.toml")
        lab.varve("wait", "g", "--protected")
        log.touch()
        handle, over, failed = lab.connect("b", "g/b"), threading.Event(), []

        def application():
            """Its first sector says `clean` only while it is frozen."""
            try:
                while not over.wait(0.005):
                    handle.pwrite(b"dirty".ljust(512), 0)
                    if wanted.exists():
                        handle.pwrite(b"clean".ljust(512), 0)
                        quiet.touch()
                        while wanted.exists() and not over.wait(0.005):
                            pass
                        quiet.unlink()
            except nbd.Error as error:
                failed.append(error)

        threading.Thread(target=application, daemon=True).start()
        made, dirty = 0, []
        for n in range(6 if CONTROL else ROUNDS):
            freezes, old = log.stat().st_size, splitter
            if not CONTROL:
                splitter = lab.protect("b", "--replace", volumes["b"], config="b.toml", wait=False)
            time.sleep(n % 10 * 0.008)
            done = lab.varve("bookmark", "create", "g", f"m{n}", "--freeze", check=False)
            while not CONTROL and old.poll() is None and splitter.poll() is None:
                time.sleep(0.02)
            if old.poll() is None and not CONTROL:
                say("the replacement was refused:", lab.log("b").splitlines()[-1])
                splitter = old
            if done.returncode == 0:
                made += 1
                if log.stat().st_size == freezes or CONTROL:
                    code, images = lab.restore(f"g@m{n}")
                    say(
                        f"round {n}: {done.stdout.strip()} The freeze hook of b ran"
                        f" {log.stat().st_size - freezes} times. Its volume says {images['b'][:5]}"
                    )
                    dirty += [n] * (images["b"][:5] != b"clean")
            if dirty:
                break
        over.set()
        assert not failed, failed
        return (
            dirty,
            (
                f"{len(dirty)} of {made} frozen bookmarks have a host that was running, connected and never"
                " frozen"
            ),
        )
