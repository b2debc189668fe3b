"""A replacement that fails brings a retired volume back into its group.

A volume is retired, and is left out of a `protect --replace`, as the manual asks. That splitter dies while it
takes over. The old one serves on, and adds the volume anew: it is copied to the store again, and until that
ends `latest` of the group is refused.

Right: a failed replacement changes nothing. The volume stays retired, and the group keeps its points.
CONTROL=1 lets the replacement succeed.
"""

import os
import select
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
        certificates = lab.dir / "tls"  # A TLS client is disconnected just when the handover begins.
        make_certificates(certificates)
        lab.varve("group", "create", "shop")
        words = ["protect", "--state", lab.dir / "state", "--listen", "127.0.0.1:10809"]
        words += ["--tls-certificates", certificates, "--copy-rate", "2MB/s"]
        words += [f"shop/v{i}={lab.primary(f'v{i}', bytes(4096))}" for i in range(VOLUMES)]
        retired = f"shop/old={lab.primary('old', os.urandom(24 * MiB))}"
        lab.spawn(*words, retired, config="host.toml", log="old")
        client = connect(certificates)
        lab.varve("wait", "shop", "--protected")
        lab.varve("volume", "retire", "shop/old", "--yes")
        time.sleep(3)
        assert "IS NOT PROTECTED" in lab.log("old")

        new = lab.spawn(*words, "--replace", config="host.toml", log="new")
        assert select.select([client.aio_get_fd()], [], [], 60)[0], "the handover did not begin"
        if not os.environ.get("CONTROL"):
            new.kill()
        connect(certificates).pwrite(b"x", 0)
        time.sleep(1)
        say(*lab.log("old").splitlines()[-2:])
        is_back = "old" in [volume["name"] for volume in lab.show("shop")["volumes"]]
        code, _ = lab.restore("shop@latest")
        return (
            is_back or code,
            f"the volume is {'back' if is_back else 'retired'}, and `latest` exits with {code}",
        )


main(scenario)
