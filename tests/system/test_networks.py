"""Names with only IPv6 addresses or that move, proxies before the store, and keys from a command."""

import http.client
import http.server
import json
import os
import socket
import ssl
import sys
import threading
import tomllib
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from lab.harness.cluster import Cluster
from lab.harness.exports import NbdServer
from lab.harness.programs import VARVE, VARVE_LAB, Background, MiB, run, wait_until


@contextmanager
def gateway(store, rule=lambda request: None, at=("127.0.0.1", 0), tls=None):
    """Passes requests on to the HOST:PORT `store`, as a proxy too, unless `rule` gives a status and body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def relay(self):
            self.server.requests += 1
            body, headers = self.rfile.read(int(self.headers.get("Content-Length", 0))), []
            if not (answer := rule(self)):
                del self.headers["Expect"]
                path = urlsplit(self.path)._replace(scheme="", netloc="").geturl()
                (link := http.client.HTTPConnection(store)).request(self.command, path, body, self.headers)
                reply = link.getresponse()
                answer, headers = (reply.status, reply.read()), reply.getheaders()
                link.close()
            self.send_response_only(answer[0])
            for name, value in headers:
                if name.lower() not in ("content-length", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(answer[1])))
            self.end_headers()
            self.wfile.write(answer[1])

        do_GET = do_PUT = do_POST = do_DELETE = relay

    with http.server.ThreadingHTTPServer(at, Handler) as server:
        server.requests = 0
        server.socket.listen(256)
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def kit(shared_lab):
    """The settings of a kit whose bucket has the group g."""
    shared_lab.set_store(errors=0, latency="1ms-5ms", list_delay="0s")
    shared_lab.create_group("g")
    shared_lab.protect("g/v").client("g/v").pwrite(os.urandom(4096), 0)
    shared_lab.wait("g", "shipped")
    return tomllib.loads(shared_lab.kit.read_text())["store"]


def restore_with(lab, settings, expect=0):
    path, to = lab.fresh_path("kit"), lab.fresh_path("restore")
    path.touch(0o600)
    lines = [f"{name} = {json.dumps(str(value))}\n" for name, value in settings.items() if value]
    path.write_text("[store]\n" + "".join(lines))
    result = run(VARVE, "restore", "g@latest", "--to", to, "--from-store", path, env=lab.env, expect=expect)
    assert expect or (to / "v.img").read_bytes() == lab.primary("g/v").read_bytes()
    return result.stderr


def test_a_kit_uses_its_proxy_and_does_without_one_that_is_lost(shared_lab, kit):
    with gateway(urlsplit(kit["url"]).netloc) as proxy:
        settings = kit | {"proxy": f"http://127.0.0.1:{proxy.server_port}"}
        assert "store.proxy" not in restore_with(shared_lab, settings)
        assert proxy.requests > 0
    assert "store.proxy" in restore_with(shared_lab, settings)


def test_a_proxy_may_be_under_a_private_authority(shared_lab, kit, tmp_path):
    pem, key = tmp_path / "proxy.pem", tmp_path / "proxy.key"
    names = ("-subj", "/CN=proxy", "-addext", "subjectAltName=IP:127.0.0.1")
    run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", pem, *names)
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(pem, key)
    with gateway(urlsplit(kit["url"]).netloc, tls=tls) as proxy:
        settings = kit | {"proxy": f"https://127.0.0.1:{proxy.server_port}"}
        assert "store.proxy_ca" in restore_with(shared_lab, settings, expect=1)
        for name in "ca", "proxy_ca":
            proxy.requests = 0
            restore_with(shared_lab, settings | {name: pem})
            assert proxy.requests > 0


def keys_of(kit, **more):
    return json.dumps(
        {"Version": 1, "AccessKeyId": kit["access_key"], "SecretAccessKey": kit["secret_key"]} | more
    )


def with_process(kit, command):
    return kit | {"access_key": "", "secret_key": "", "credential_process": command}


def test_keys_that_the_store_refuses_are_asked_for_again(shared_lab, kit, tmp_path):
    (tmp_path / "1").write_text(keys_of(kit, SecretAccessKey="revoked"))
    (tmp_path / "2").write_text(keys_of(kit))
    restore_with(shared_lab, with_process(kit, f"cd {tmp_path}; echo >>runs; cat $(wc -l <runs)"))
    assert (tmp_path / "runs").read_text() == "\n\n"


def test_a_command_that_hangs_holds_nothing_up_while_the_store_takes_the_last_keys(shared_lab, kit, tmp_path):
    (tmp_path / "keys").write_text(keys_of(kit, Expiration="SOON"))
    first = "sed s/SOON/$(date -u -d +0.1sec +%FT%T.%NZ)/ keys"
    command = f"cd {tmp_path}; if mkdir ran; then {first}; else sleep 25 2>&-; touch waited; fi"
    restore_with(shared_lab, with_process(kit, command))
    assert not (tmp_path / "waited").exists()


@pytest.mark.parametrize(
    "fields, ending, why",
    [
        ({}, "exit 7", "exited with 7"),
        ({}, "echo more", "no JSON"),
        ({}, "yes", "printed over"),
        ({"Version": 2}, "", "Version"),
        ({"AccessKeyId": None}, "", "no AccessKeyId"),
        ({"SessionToken": "a\r\nb: c"}, "", "SessionToken"),
        ({"Expiration": "soon"}, "", "Expiration"),
    ],
)
def test_a_command_that_gives_no_keys_is_named_and_never_quoted(
    shared_lab, kit, tmp_path, fields, ending, why
):
    (keys := tmp_path / "keys").write_text(keys_of(kit, **fields))
    said = restore_with(shared_lab, with_process(kit, f"cat '{keys}'; {ending}"), expect=1)
    assert "store.credential_process" in said and why in said and kit["secret_key"] not in said


def run_site(folder):
    """In network and mount namespaces of its own."""
    run("ip", "link", "set", "lo", "up")
    machines = "127.0.0.1 localhost\n::1 n1 n2 n3\n"
    (names := folder / "hosts").write_text(machines + "127.0.0.2 store\n")
    run("mount", "--bind", names, "/etc/hosts")
    site = Cluster(folder, folder / "site/cluster.toml", folder / "site/recovery-kit.toml")
    has_moved, tokens = threading.Event(), set()

    def issue(token):
        keys = keys_of({"access_key": "id", "secret_key": "secret"}, SessionToken=token, Expiration="SOON")
        (folder / "next").write_text(keys)
        (folder / "next").rename(folder / "keys")

    with ExitStack() as stack:

        def start(name, *command, **env):
            log = folder / f"{name}.log"
            return stack.enter_context(Background(*command, log=log, env=site.env | env, cwd=folder))

        store = (VARVE_LAB, "s3", "bucket", "--port=9000", "--store-errors=0", "--store-latency=1ms-5ms")
        store = start("store", *store, VARVE_STORE_ACCESS_KEY="id", VARVE_STORE_SECRET_KEY="secret")
        wait_until(store.log.read_text, "the store")
        for address, rule in {
            "127.0.0.2": lambda request: has_moved.is_set() and (503, b"nothing is behind this"),
            "127.0.0.3": lambda request: tokens.add(request.headers["x-amz-security-token"]),
        }.items():
            stack.enter_context(gateway("127.0.0.1:9000", rule, (address, 9001)))
        issue("first")
        members = [word for n in (1, 2, 3) for word in (f"--etcd=n{n}:7{n}02", f"n{n}=n{n}:7{n}00")]
        create = ("cluster", "create", "site", "--store=http://store:9001/varve", "--journal-size=64MiB")
        process = f"--set=store.credential_process=sed s/SOON/$(date -u -d +4sec +%FT%TZ)/ {folder}/keys"
        run(VARVE, *create, process, *members, env=site.env, cwd=folder)
        nodes = []
        for n in 1, 2, 3:
            start(f"etcd{n}", VARVE, "etcd", f"--config=site/etcd/{n}/etcd.toml", f"--data-dir=etcd{n}")
            nodes.append(
                start(f"n{n}", VARVE, "node", f"--config=site/nodes/n{n}/node.toml", f"--data-dir=n{n}")
            )
        wait_until(lambda: all("is ready" in node.log.read_text() for node in nodes), "the nodes", 120)
        for family in "::1", "127.0.0.1":
            socket.create_connection((family, 7101)).close()  # The console.
        site.create_group("g")
        site.varve("enrol", "host", "h", "--out", folder / "h.toml")
        (folder / "v").write_bytes(bytes(MiB))
        protect = (VARVE, "--config=h.toml", "protect", "--state=state", "--listen=127.0.0.1:9002", "g/v=v")
        host = stack.enter_context(
            NbdServer(*protect, address=9002, volumes=[], log=folder / "h.log", cwd=folder)
        )
        site.wait("g", "protected")
        site.wait("g", "shipped")

        issue("second")
        names.write_text(machines + "127.0.0.3 store\n")
        has_moved.set()
        host.client("g/v").pwrite(os.urandom(4096), 0)
        site.wait("g", "shipped")
        wait_until(lambda: "second" in tokens, "a node to use the new keys", 120)
        assert (site.restore("g@latest", from_store=True) / "v.img").read_bytes() == (
            folder / "v"
        ).read_bytes()


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
def test_a_site_on_ipv6_ships_while_its_keys_expire_and_its_store_moves(folder):
    script = f"from tests.system.test_networks import *; run_site(Path({str(folder)!r}))"
    namespaces = ("unshare", "--net", "--mount")
    run(*namespaces, sys.executable, "-c", script, cwd=Path(__file__).parents[2], timeout=500)
