"""After a replacement fails, the old splitter exits too, if its certificates have been moved.

The folder of `--tls-certificates` is moved, and `protect --replace` is given the new path. That splitter dies
while it takes over. The old one logs that it "serves on", reads the old folder again, and exits with 2.
No splitter is left.

Right: the old splitter serves on, with the certificates that it has.
CONTROL=1 copies the folder instead of moving it.
"""

import os
import select
import shutil
import subprocess
import time

import nbd
from case_lab import Lab, MiB, main, say

VOLUMES = 60  # So that a start takes long enough to be killed in.


def make_certificates(folder):
    folder.mkdir()
    signed = "-CA ca-cert.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE"
    for name, more in (
        ("ca", ""),
        ("server", f"{signed} -addext subjectAltName=IP:127.0.0.1"),
        ("client", signed),
    ):
        files = f"-keyout {name}-key.pem -out {name}-cert.pem"
        words = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} {files} {more}"
        subprocess.run(words.split(), cwd=folder, check=True, capture_output=True)


def connect(certificates):
    """None if nobody serves within 20 s."""
    for _ in range(100):
        handle = nbd.NBD()
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_certificates(str(certificates))
        handle.set_export_name("shop/v0")
        try:
            handle.connect_tcp("127.0.0.1", "10809")
            return handle
        except nbd.Error:
            time.sleep(0.2)


def scenario():
    with Lab() as lab:
        first, second = lab.dir / "first", lab.dir / "second"
        make_certificates(first)
        lab.varve("group", "create", "shop")
        volumes = [f"shop/v{i}={lab.primary(f'v{i}', bytes(MiB))}" for i in range(VOLUMES)]
        words = ["protect", "--state", lab.dir / "state", "--listen", "127.0.0.1:10809", *volumes]
        old = lab.spawn(*words, "--tls-certificates", first, config="host.toml", log="old")
        client = connect(first)
        lab.varve("wait", "shop", "--protected")

        (shutil.copytree if os.environ.get("CONTROL") else os.rename)(first, second)
        new = lab.spawn(*words, "--tls-certificates", second, "--replace", config="host.toml", log="new")
        assert select.select([client.aio_get_fd()], [], [], 60)[0], "the handover did not begin"
        new.kill()
        client = connect(second)
        assert "the successor failed" in lab.log("old"), "it was killed too late"
        say(*lab.log("old").splitlines()[-2:])
        if client is None:
            return 1, f"nobody serves, and the old splitter has exited with {old.poll()}"
        client.pwrite(b"x", 0)
        return 0, "the old splitter serves on"


main(scenario)
