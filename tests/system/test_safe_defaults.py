"""With no option set, strangers get nothing, a host gets only its own, and the bucket reveals nothing."""

import random
import socket
import ssl
import tomllib
from contextlib import suppress

import nbd
import pytest

from lab.harness.programs import VARVE, MiB, run

SECRET = random.Random(1).randbytes(MiB)


@pytest.fixture(scope="module")
def lab(shared_lab):
    shared_lab.create_group("g")
    client = nbd.NBD()
    client.connect_uri(shared_lab.protect("g/payroll").uri("g/payroll"))
    client.pwrite(SECRET, 0)
    shared_lab.bookmark("g", "before-the-audit", "--pin")
    shared_lab.wait("g", "shipped")
    return shared_lab


def test_a_host_cannot_administer(lab, folder):
    for command in (
        ("group", "create", "mine"),
        ("group", "set", "g", "--on-overload", "gap"),
        ("group", "delete", "g", "--yes"),
        ("bookmark", "unpin", "g", "before-the-audit"),
        ("bookmark", "delete", "g", "before-the-audit"),
        ("restore", "g@latest", "--to", folder),
        ("serve", "g@latest", "--listen", f"unix:{folder}/s"),
        ("rollback", "g@before-the-audit"),
        ("gc",),
    ):
        lab.varve(*command, config=lab.host_config, expect=1, timeout=60)
    assert list(folder.iterdir()) == []
    assert (lab.restore("g@before-the-audit") / "payroll.img").read_bytes()[:MiB] == SECRET


def test_a_host_cannot_take_another_hosts_volume(lab, folder):
    lab.lab("credentials", "neighbour", "--role", "host")
    (folder / "v").write_bytes(bytes(16 * MiB))
    protect = ("protect", "--state", folder / "s", "--listen", f"unix:{folder}/n", f"g/payroll={folder}/v")
    lab.varve(*protect, config=lab.root / "neighbour.toml", expect=1, timeout=60)
    assert not any((folder / "v").read_bytes())
    assert (lab.restore("g@latest") / "payroll.img").read_bytes()[:MiB] == SECRET


def test_only_nodes_and_the_kit_hold_the_stores_keys(lab):
    store = tomllib.loads(lab.kit.read_text())["store"]
    shown = lab.host_config.read_text() + lab.admin_config.read_text() + lab.varve("status", "--json").stdout
    shown += "".join(log.read_text() for log in lab.dir.rglob("*.log"))
    assert store["secret_key"] not in shown and store["encryption_key"] not in shown
    for path in (lab.kit, lab.admin_config, lab.host_config):
        assert path.stat().st_mode & 0o077 == 0


def test_the_bucket_is_encrypted(lab):
    stored = b"".join(
        path.read_bytes() for path in lab.data_dir(*lab.names("store")).rglob("*") if path.is_file()
    )
    assert len(stored) > len(SECRET)
    for text in (b"payroll", b"before-the-audit", *(SECRET[at : at + 16] for at in range(0, MiB, 65536))):
        assert text not in stored


@pytest.mark.parametrize("role", ["node", "etcd"])
@pytest.mark.parametrize("tls", [False, True])
def test_a_client_without_a_certificate_is_not_served(lab, role, tls):
    host, port = lab.processes(role)[0]["address"].rsplit(":", 1)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    reply = b""
    with socket.create_connection((host, int(port)), timeout=60) as plain, suppress(
        ssl.SSLError, ConnectionError
    ):
        connection = context.wrap_socket(plain) if tls else plain
        connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        reply = connection.recv(4096)
    tls_alert, http_refusal = b"\x15\x03", b"HTTP/1.0 400"
    assert reply == b"" or (not tls and reply.startswith((tls_alert, http_refusal)))


def test_another_clusters_administrator_is_a_stranger(lab, make_lab):
    other = make_lab()
    nodes = ",".join(process["address"] for process in lab.processes("node"))
    other.env["VARVE_CLUSTER_NODES"] = nodes
    assert other.varve("group", "create", "intruder", expect=None).returncode in (1, 3)
    del other.env["VARVE_CLUSTER_NODES"]
    lab.varve("group", "show", "intruder", expect=1)
    other.varve("group", "show", "intruder", expect=1)


def test_store_credentials_come_only_from_the_config_or_the_environment(lab, folder):
    store = tomllib.loads(lab.kit.read_text())["store"]
    kit = folder / "kit.toml"
    kit.write_text("[store]\n" + "".join(f'{name} = "{store[name]}"\n' for name in ("url", "encryption_key")))
    (folder / ".aws").mkdir()
    (folder / ".aws/credentials").write_text(
        f"[default]\naws_access_key_id={store['access_key']}\naws_secret_access_key={store['secret_key']}\n"
    )
    restore = (VARVE, "restore", "g@latest", "--to", folder / "out", "--from-store", kit)
    assert "access_key" in run(*restore, env=lab.env | {"HOME": str(folder)}, expect=2).stderr
    run(
        *restore,
        env=lab.env | {f"VARVE_STORE_{name.upper()}": store[name] for name in ("access_key", "secret_key")},
    )
