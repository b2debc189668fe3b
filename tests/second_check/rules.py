"""The promises that a record of load cannot show, one plain try each: refusals, roles, limits, and the end
of protection. Needs root, for a network namespace of its own. Exits with 1 if one fails.

    scripts/second-check rules
"""

import json
import os
import pathlib
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.error
import urllib.request

import nbd

from estate import BIN

if not os.environ.get("IN_OWN_NAMESPACE"):
    os.execvpe(
        "unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NAMESPACE": "1"}
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
MiB, folder, children, failed = 1 << 20, pathlib.Path(tempfile.mkdtemp(prefix="u")), [], []
home, second, kit = folder / "lab", folder / "lab2", folder / "lab/recovery-kit.toml"


def lab(verb, *words, at=home):
    return subprocess.run(
        [BIN / "varve-lab", verb, at, *map(str, words)], capture_output=True, text=True, check=True
    ).stdout


def varve(line, who="admin", at=home):
    done = subprocess.run(
        [BIN / "varve", "--config", at / f"{who}.toml", "--json", *line.split()],
        capture_output=True,
        text=True,
        timeout=120,
        cwd=folder,
        stdin=subprocess.DEVNULL,
    )
    varve.answer = json.loads(done.stdout)
    return done.returncode


def rule(promise, what, holds):
    print(
        "held  " if holds else "BROKEN", promise, what, "" if holds else str(varve.answer)[:300], flush=True
    )
    holds or failed.append(promise)


def connect(export):
    (handle := nbd.NBD()).connect_uri(f"nbd+unix:///{export}?socket={folder}/sock")
    return handle


def http(token, path="status", method="GET"):
    try:
        return urllib.request.urlopen(
            urllib.request.Request(
                f"https://127.0.0.1:{node['ports'][1]}/api/v1/{path}",
                method=method,
                headers={"Authorization": f"Bearer {token}"},
            ),
            context=tls,
        ).status
    except urllib.error.HTTPError as error:
        return error.code


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    small = [
        "--journal-size",
        "64MiB",
        "--set",
        "node.cache_size=64MiB",
        "--store-latency",
        "1ms-5ms",
        "--store-errors",
        "0",
        "--store-list-delay",
        "0s",
    ]
    lab("up", *small)
    parts = json.loads(lab("status", "--json"))["processes"]
    node, objects = next(p for p in parts if p["role"] == "node"), home / "data/store/objects/varve"
    tls = ssl.create_default_context(cadata=tomllib.loads((home / "admin.toml").read_text())["tls"]["ca"])
    tls.check_hostname = False
    for name, role in (("other", "host"), ("viewer", "viewer"), ("operator", "operator")):
        lab("credentials", name, "--role", role)
    secret, data = b"a plain secret, over and over. ", os.urandom(8 * MiB)
    for group, content in (
        ("g", (secret * MiB)[:MiB]),
        ("gone", os.urandom(8 * MiB)),
        ("one", data),
        ("two", bytes(8 * MiB)),
    ):
        (folder / group).write_bytes(content)
        varve(f"group create {group}")
    varve("group move one node1 node2"), varve("group move two node3 node2")
    children.append(
        subprocess.Popen(
            [
                BIN / "varve",
                "--config",
                home / "host.toml",
                "protect",
                "--state",
                folder / "state",
                "--listen",
                f"unix:{folder}/sock",
                *(f"{group}/v={folder / group}" for group in ("g", "gone", "one", "two")),
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    assert not any(varve(f"wait {group} --protected --shipped") for group in ("g", "gone", "one", "two"))

    def stored():
        return sum(path.stat().st_size for path in objects.glob("packs/*"))

    before = stored()
    time.sleep(3), connect("two/v").pwrite(data, 0), varve("wait two --shipped")
    rule(
        "P46", f"8 MiB that another node has shipped cost {stored() - before} bytes", stored() - before < MiB
    )
    rule("P22", "a primary is refused as a target", varve("restore g@latest --onto v=g --yes") == 1)
    rule(
        "P22",
        "and as a second primary",
        varve("protect --state s2 --listen unix:s2.sock one/w=g", "other") == 1,
    )
    (folder / "target").write_bytes(b"mine")
    for line in (
        "group delete g",
        "group set g --keep-all 1s --keep none",
        "volume resize g/v 4096",
        "volume retire g/v",
        "restore g@latest --onto v=target",
    ):
        rule("P73", f"`{line}` needs --yes", varve(line) != 0 and "--yes" in varve.answer["error"])
    rule(
        "P74",
        "NBD beyond loopback needs TLS",
        varve("protect --state s3 --listen 0.0.0.0:10809 one/w=target", "other") != 0
        and "TLS" in varve.answer["error"].upper(),
    )
    for name, port in (
        ("a node", node["ports"][0]),
        ("etcd", next(p for p in parts if p["role"] == "etcd")["ports"][0]),
    ):
        (anyone := ssl.create_default_context()).check_hostname, anyone.verify_mode = False, ssl.CERT_NONE
        try:
            with anyone.wrap_socket(socket.create_connection(("127.0.0.1", port), 5)) as link:
                link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                heard = link.recv(100)
        except (ssl.SSLError, ConnectionError):
            heard = b""
        rule("P74", f"{name} wants a certificate", not heard)
    for who, lines in (
        ("other", ("status", "restore g@latest --to o", "verify g/v")),
        ("viewer", ("restore g@latest --to o", "bookmark create g b", "audit")),
        ("operator", ("group create x", "group delete g --yes", "gc", "volume resize g/v 2MiB", "audit")),
    ):
        for line in lines:
            rule("P75", f"{who} may not `{line}`", varve(line, who) == 1)
    keys = tomllib.loads(kit.read_text())["store"]
    rule(
        "P76",
        "the bucket has no plain text",
        not any(secret[:14] in path.read_bytes() for path in objects.rglob("*+object")),
    )
    rule(
        "P76",
        "people and hosts have no keys of the store",
        not any(
            keys["secret_key"] in (home / f"{who}.toml").read_text()
            for who in ("host", "viewer", "operator", "admin")
        ),
    )
    rule("P77", "a token has no more rights than its maker", varve("token --role admin", "viewer") != 0)
    varve("token", "viewer")
    token = varve.answer["token"]
    rule(
        "P77",
        "HTTP changes nothing",
        http(token) == 200
        and http(token, "groups/g", "DELETE") >= 400
        and http(token, "groups/g/images/v?at=latest") == 403,
    )
    varve("credentials revoke viewer --yes") and varve("credentials revoke viewer"), time.sleep(2)
    rule("P77", "a revocation holds", varve("status", "viewer") != 0 and http(token) == 401)
    for line in (
        "group create x --copies 1",
        "group create x --copies 6",
        "group create " + "x" * 65,
        "volume resize g/v 1025TiB",
    ):
        rule("P83", f"`{line[:40]}` is refused", varve(line) in (1, 2))

    handle, before = connect("gone/v"), stored()
    (objects / "packs/not-ours+object").write_bytes(b"x")
    varve("group delete gone --yes")
    for n in range(40):
        handle.pwrite(bytes([n]) * 512, 0), time.sleep(0.1)
    rule("P67", "a deleted group's volume is served on", handle.pread(512, 0) == bytes([39]) * 512)
    for _ in range(10):
        stored() > before - 7 * MiB and (varve("gc"), time.sleep(1))
    rule("P40", "its space is freed", stored() < before - 7 * MiB)
    rule("P41", "another's object stays", (objects / "packs/not-ours+object").exists())

    varve("bookmark create g kept --pin"), varve("wait g --shipped")
    lab("up", "--kit", kit, *small[:4], at=second)
    rule(
        "P139",
        "a live cluster's bucket needs --fence",
        varve("adopt --yes", at=second) != 0 == varve("bookmark create g alive"),
    )
    rule(
        "P51",
        "a second cluster adopts the bucket, with its bookmarks",
        varve("adopt --yes --fence", at=second) == 0 == varve("restore g@kept --to kept", at=second)
        and (folder / "kept/v.img").read_bytes() == (folder / "g").read_bytes(),
    )
    time.sleep(20), connect("g/v").pwrite(bytes(512), 0)
    rule(
        "P52",
        "the first then refuses restores and bookmarks",
        varve("restore g@latest --to late") == 1 == varve("bookmark create g late"),
    )
    rule(
        "P52",
        "ships nothing, and deletes nothing",
        varve("wait g --shipped --timeout 8s") != 0 != varve("gc")
        and varve(f"check --read-data --from-store {kit}") == 0,
    )
finally:
    for child in children:
        child.kill()
    for at in (second, home):
        subprocess.run([BIN / "varve-lab", "down", at], capture_output=True)
    shutil.rmtree(folder)
print(f"Broken: {failed}" if failed else "Every rule held.")
sys.exit(bool(failed))
