"""A client whose issuing authority has been revoked in `ca-crl.pem` still reads and writes every export.

A root has an intermediate authority, which signed the client's certificate. The root then revokes that
authority, as after the theft of its key. `qemu-nbd` refuses the client with the same folder. A splitter
that is started with it lets the client in, since it looks only for the last certificate of a chain.

Right: a chain with a revoked certificate in it is refused.
CONTROL=1 has the intermediate authority revoke the client's own certificate instead.
"""

import os
import subprocess
import time

import nbd
from case_lab import Lab, MiB, main, say

AUTHORITY = ["-addext", "keyUsage=keyCertSign,cRLSign"]
LEAF = ["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"]


def make_certificates(folder):
    """Returns the server's folder and the client's."""

    def openssl(words, *more):
        subprocess.run(["openssl", *words.split(), *more], cwd=folder, check=True, capture_output=True)

    def issue(name, issuer, extensions):
        signer = f"-CA {issuer}.crt -CAkey {issuer}.key" if issuer else ""
        files = f"-keyout {name}.key -out {name}.crt"
        openssl(f"req -x509 -newkey rsa:2048 -nodes -subj /CN={name} {files} {signer}", *extensions)

    def join(target, *names):
        (folder / target).parent.mkdir(exist_ok=True)
        (folder / target).write_text("".join((folder / name).read_text() for name in names))

    folder.mkdir()
    issue("root", None, AUTHORITY)
    issue("branch", "root", AUTHORITY)
    issue("server", "root", LEAF)
    issue("client", "branch", LEAF)
    issuer, revoked = ("branch", "client") if os.environ.get("CONTROL") else ("root", "branch")
    (folder / "index").touch()
    (folder / "ca.cnf").write_text("[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\n")
    authority = f"ca -config ca.cnf -cert {issuer}.crt -keyfile {issuer}.key"
    openssl(f"{authority} -revoke {revoked}.crt")
    openssl(f"{authority} -gencrl -crldays 30 -out list")
    join("s/ca-cert.pem", *{"root.crt", f"{issuer}.crt"})
    join("s/ca-crl.pem", "list")
    join("s/server-cert.pem", "server.crt")
    join("s/server-key.pem", "server.key")
    join("c/ca-cert.pem", "root.crt")
    join("c/client-cert.pem", "client.crt", "branch.crt")
    join("c/client-key.pem", "client.key")
    return folder / "s", folder / "c"


def can_write(port, certificates):
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_certificates(str(certificates))
    handle.set_export_name("shop/data")
    try:
        handle.connect_tcp("127.0.0.1", port)
        handle.pwrite(b"revoked", 0)
        return handle.pread(7, 0) == b"revoked"
    except nbd.Error as error:
        assert error.errno != "ECONNREFUSED"
        say(f"port {port}: {error}")
        return False


def scenario():
    with Lab() as lab:
        server, client = make_certificates(lab.dir / "pki")
        lab.varve("group", "create", "shop")
        lab.spawn(
            "protect",
            *("--state", lab.dir / "state", "--listen", "127.0.0.1:10809", "--tls-certificates", server),
            f"shop/data={lab.primary('data', bytes(MiB))}",
            config="host.toml",
        )
        words = "qemu-nbd -t -f raw -b 127.0.0.1 -p 10810 -x shop/data --tls-creds tls --object".split()
        credentials = f"tls-creds-x509,id=tls,endpoint=server,dir={server}"
        lab.children.append(subprocess.Popen([*words, credentials, lab.primary("other", bytes(MiB))]))
        lab.varve("wait", "shop", "--protected")
        time.sleep(2)
        assert not can_write("10810", client), "qemu-nbd takes that client"
        is_in = can_write("10809", client)
        return is_in, f"qemu-nbd refuses the client, and the splitter {'lets it write' if is_in else 'too'}"


main(scenario)
