"""A splitter takes a TLS key that is not its certificate's, if the two are of different kinds.

A renewal from RSA to ECDSA has put the new key in place, but not the new certificate. `protect --replace`
succeeds, and disconnects every client. None can connect again: the handshake has "no shared cipher".

Right: the replacement is refused, and the old splitter serves on.
CONTROL=1 makes the wrong key an RSA key, which is refused so.
"""

import os
import subprocess
import time

import nbd
from case_lab import Lab, MiB, main, say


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
        folder = lab.dir / "tls"
        make_certificates(folder)
        lab.varve("group", "create", "shop")
        words = ["protect", "--state", lab.dir / "state", "--listen", "127.0.0.1:10809"]
        words += ["--tls-certificates", folder, f"shop/v0={lab.primary('v0', bytes(MiB))}"]
        lab.spawn(*words, config="host.toml", log="a")
        assert connect(folder)
        lab.varve("wait", "shop", "--protected")

        kind = "RSA" if os.environ.get("CONTROL") else "EC -pkeyopt ec_paramgen_curve:P-256"
        renewal = f"openssl genpkey -out server-key.pem -algorithm {kind}"
        subprocess.run(renewal.split(), cwd=folder, check=True, capture_output=True)
        lab.spawn(*words, "--replace", config="host.toml", log="a")
        time.sleep(5)
        is_shut = connect(folder) is None
        say(*lab.log("a").splitlines()[3:6])
        return is_shut, "no client can connect" if is_shut else "clients are served"


main(scenario)
