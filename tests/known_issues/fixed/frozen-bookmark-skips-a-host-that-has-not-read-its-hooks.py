"""`bookmark create --freeze` succeeds though a host whose config has hooks was never frozen.

Both hosts of a group get the manual's `[hooks.shop]` section. One splitter has been started since, and the
other has not. That one knows nothing of its hooks, and answers the order to freeze with success. The command
exits with 0 and no warning, and its bookmark has that host's application in the midst of its work.

Right: the second host is frozen too, or there is no bookmark, or the command names the host that ran no hook.
CONTROL=1 gives the second host its section before its splitter starts.
"""

import os
import time

from case_lab import Lab, main, say


def add_hooks(lab, host):
    """The volume begins with F while its application is frozen, and else with T."""
    uri = f"nbd+unix:///shop/{host}?socket={lab.dir}/{host}.sock"
    freeze, thaw = (f"qemu-io -f raw -c 'write -q -P {ord(mark)} 0 512' '{uri}'" for mark in "FT")
    with open(lab.home / f"{host}.toml", "a") as config:
        config.write(f'\n[hooks.shop]\nfreeze = "{freeze}"\nthaw = "{thaw}"\n')


def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "shop")
        for host, is_early in ("db1", True), ("db2", os.environ.get("CONTROL")):
            lab.lab("credentials", host)
            if is_early:
                add_hooks(lab, host)
            lab.protect(host, f"shop/{host}={lab.primary(host, b'T' * 4096)}", config=f"{host}.toml")
            if not is_early:
                add_hooks(lab, host)
        lab.varve("wait", "shop", "--protected")
        time.sleep(12)  # A splitter reads its config again meanwhile.

        done = lab.varve("bookmark", "create", "shop", "quiet", "--freeze", check=False)
        say(f"exit {done.returncode}:", done.stdout, done.stderr)
        if "db2" in done.stdout + done.stderr:
            return 0, "the command names the host"
        assert done.returncode == 0
        code, images = lab.restore("shop@quiet")
        assert code == 0
        busy = [host for host, image in images.items() if image[:1] != b"F"]
        return len(busy), f"hosts that were not frozen at the bookmark: {busy}"


main(scenario)
