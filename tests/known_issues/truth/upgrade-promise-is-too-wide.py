"""An upgrade is said to stop no application. But it replaces each splitter, and a replacement disconnects
every NBD client that uses TLS, whose next write then fails.

Right: that write goes through. CONTROL=1 uses no TLS.
"""

import os
import subprocess

import nbd
from case_lab import Lab, MiB, main


def make_certificates(folder):
    signed = "-CA ca-cert.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE"
    for name, more in (
        ("ca", ""),
        ("server", f"{signed} -addext subjectAltName=IP:127.0.0.1"),
        ("client", signed),
    ):
        words = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} {more}"
        files = ["-keyout", f"{name}-key.pem", "-out", f"{name}-cert.pem"]
        subprocess.run(words.split() + files, cwd=folder, check=True, capture_output=True)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        lab.varve("group", "create", "g")
        words = ["protect", "--state", lab.dir / "state", "--listen", "127.0.0.1:10809"]
        words.append(f"g/v={lab.primary('v', bytes(MiB))}")
        client = nbd.NBD()
        client.set_export_name("g/v")
        if not os.environ.get("CONTROL"):
            make_certificates(lab.dir)
            words += ["--tls-certificates", lab.dir]
            client.set_tls(nbd.TLS_REQUIRE)
            client.set_tls_certificates(str(lab.dir))
        old = lab.spawn(*words, config="host.toml")
        lab.varve("wait", "g", "--protected")
        client.connect_tcp("127.0.0.1", "10809")
        client.pwrite(b"before", 0)
        lab.spawn(*words, "--replace", config="host.toml")
        old.wait(60)
        try:
            client.pwrite(b"after", 0)
        except nbd.Error as error:
            return True, f"the next write fails: {error.string}"
        return False, "the next write goes through"
