"""Each release's stored data opens in this one.

A fixture is a whole small estate as a power cut left it: the bucket, the nodes' journals and indexes,
etcd's keys, the recovery kit, and the state of a splitter and of a fill.
Never change one. To add this release's:

    /usr/bin/python3 -m tests.system.test_stored_formats tests/fixtures/VERSION.tar.xz
"""

import base64
import hashlib
import http.client
import json
import random
import shutil
import ssl
import sys
import tarfile
import tempfile
import time
import tomllib
from datetime import datetime
from pathlib import Path

import nbd
import pytest

from lab.harness.estate import Lab
from lab.harness.exports import NbdServer
from lab.harness.programs import VARVE, KiB, MiB

FIXTURES = sorted((Path(__file__).parents[1] / "fixtures").glob("*.tar.xz"))
DISKS = ("store", "node1", "node2", "node3")
OPTIONS = {"journal_size": "64MiB", "store_latency": "0", "store_errors": 0, "store_list_delay": "0"}
VOLUME_SIZE = 2 * MiB


class Etcd:
    """Varve's keys, but for those that name one lab's ports."""

    def __init__(self, lab):
        settings = tomllib.loads(Path(lab.process("node1")["config"]).read_text())["etcd"]
        (lab.dir / "etcd.pem").write_text(settings["certificate"] + settings["key"])
        tls = ssl.create_default_context(cadata=settings["ca"])
        tls.load_cert_chain(lab.dir / "etcd.pem")
        self.connection = http.client.HTTPSConnection(settings["endpoints"][0], context=tls)

    def call(self, method, **request):
        self.connection.request("POST", f"/v3/kv/{method}", json.dumps(request))
        reply = json.load(self.connection.getresponse())
        assert "error" not in reply, reply
        return reply

    def dump(self):
        reply = self.call("range", key="AA==", range_end="AA==")
        local = b"varve/nodes/"
        keys = [each for each in reply["kvs"] if not base64.b64decode(each["key"]).startswith(local)]
        values = {each["key"]: each.get("value", "") for each in keys}
        return {"revision": int(reply["header"]["revision"]), "values": values}

    def replace_with(self, dump):
        for key in self.dump()["values"]:
            self.call("deleterange", key=key)
        revision = 0
        while revision <= dump["revision"]:
            for key, value in dump["values"].items():
                revision = int(self.call("put", key=key, value=value)["header"]["revision"])


def digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def write_history(lab, host):
    """Returns each bookmark's digest. All but `unshipped` are in the store."""
    client, chance, digests = nbd.NBD(), random.Random(1), {}
    client.connect_uri(host.uri("g/v"))

    def mark(name, *arguments):
        lab.bookmark("g", name, *arguments)
        digests[name] = digest(lab.primary("g/v"))

    text = b"".join(b"row %d holds %d\n" % (row, chance.getrandbits(20)) for row in range(4000))[: 64 * KiB]
    client.pwrite(text, 0)
    client.pwrite(chance.randbytes(8 * KiB), 128 * KiB)
    mark("first", "--pin")
    lab.wait("g", "shipped")
    client.pwrite(text[:4000] + b"changed" + text[4007:8192], 0)
    client.pwrite(text, MiB + 13)
    client.trim(4 * KiB, 128 * KiB)
    mark("rewritten")
    # Enough changes, in enough commits, for the timeline to close a span and write a checkpoint.
    for _ in range(55):
        for _ in range(5):
            client.pwrite(b"%d" % chance.getrandbits(30), chance.randrange(VOLUME_SIZE - 16))
        lab.wait("g", "shipped")
    client.flush()
    mark("checkpointed")
    lab.wait("g", "shipped")
    lab.varve("drill", "g", "--", "true")
    return client, digests, mark


def write_garbage(lab):
    """A group whose history is thinned, and whose half-dead pack is rewritten."""
    lab.create_group("thinned", keep_all="1s", keep="none")
    host, client = lab.protect("thinned/v", size=VOLUME_SIZE), nbd.NBD()
    client.connect_uri(host.uri("thinned/v"))
    client.pwrite(random.Random(2).randbytes(64 * KiB), 0)
    client.pwrite(b"live".ljust(4 * KiB), MiB)
    client.zero(64 * KiB, 0)
    lab.bookmark("thinned", "kept", "--pin")
    expected = digest(lab.primary("thinned/v"))
    client.pwrite(b"later", 0)
    lab.wait("thinned", "shipped")
    client.shutdown()
    host.stop()
    time.sleep(3)
    lab.varve("gc")
    assert list(lab.data_dir("store").rglob("packs/*.1+object")), "no pack was rewritten"
    return expected


def write_gap(lab):
    """Returns a time inside it."""
    lab.create_group("lapsed", keep_all="36500d")
    host = lab.protect("lapsed/v", size=VOLUME_SIZE)
    host.stop()
    lab.primary("lapsed/v").write_bytes(b"written behind its back".ljust(VOLUME_SIZE, b"\0"))
    host.start()
    lab.wait("lapsed", "protected")
    lab.wait("lapsed", "shipped")
    host.stop()
    began, ended = (datetime.fromisoformat(lab.group("lapsed")["gaps"][0][end]) for end in ("from", "to"))
    return (began + (ended - began) / 2).isoformat()


def start_fill(lab, folder):
    """Its plan holds the image's absolute path, so that goes through the working folder."""
    options = ("--fill=v=/proc/self/cwd/v.img", "--state=state", f"--listen=unix:{lab.sockets}/fill")
    command = (VARVE, "serve", "g@first", *options, "--from-store", lab.kit)
    return NbdServer(
        *command, address=lab.sockets / "fill", volumes=[], log=lab.dir / "fill.log", cwd=folder, env=lab.env
    )


def capture(archive, folder):
    with Lab(folder, **OPTIONS) as lab, tarfile.open(archive, "x:xz") as tar:
        thinned = write_garbage(lab)
        in_gap = write_gap(lab)
        lab.varve("credentials", "revoke", lab.json("token")["id"], "--yes")
        lab.create_group("g", keep_all="36500d")
        host = lab.protect("g/v", size=VOLUME_SIZE)
        client, digests, mark = write_history(lab, host)
        (folder / "fill").mkdir()
        with start_fill(lab, folder / "fill") as fill:
            fill.client("g/v").pwrite(b"flushed", 100, nbd.CMD_FLAG_FUA)
        lab.set_store(errors=1)
        client.pwrite(b"only in the journals", 777)
        client.pwrite(b"large enough to be compressed there " * 8000, 512 * KiB)
        mark("unshipped")
        host.kill()
        lab.kill(*DISKS)
        facts = {
            "key": tomllib.loads(lab.kit.read_text())["store"]["encryption_key"],
            "points": {f"g@{name}": value for name, value in digests.items()} | {"thinned@kept": thinned},
            "in_gap": in_gap,
            "etcd": Etcd(lab).dump(),
        }
        (folder / "facts.json").write_text(json.dumps(facts))
        parts = {name: lab.data_dir(name) for name in DISKS} | {"facts.json": folder / "facts.json"}
        parts |= {"fill": folder / "fill", "kit.toml": lab.kit}
        for name, path in (
            parts | {"splitter": host.log.with_suffix(""), "v.img": lab.primary("g/v")}
        ).items():
            tar.add(path, name)


@pytest.mark.parametrize("archive", FIXTURES, ids=lambda path: path.name)
def test_an_earlier_estate_carries_on(archive, make_lab, folder):
    old = folder / "old"
    shutil.unpack_archive(archive, old)
    facts = json.loads((old / "facts.json").read_text())
    lab = make_lab(set=f"store.encryption_key={facts['key']}", **OPTIONS)
    lab.kill(*DISKS)
    Etcd(lab).replace_with(facts["etcd"])
    for name in DISKS:
        shutil.rmtree(lab.data_dir(name))
        shutil.move(old / name, lab.data_dir(name))

    def assert_points(points, from_store):
        for point in points:
            assert digest(lab.restore(point, from_store) / "v.img") == facts["points"][point], point

    lab.start("store")
    assert_points(facts["points"].keys() - {"g@unshipped"}, from_store=True)
    store = tomllib.loads(lab.kit.read_text())["store"]
    moved = [f"--set=store.{name}={store[name]}" for name in ("url", "access_key", "secret_key")]
    lab.varve(
        "restore",
        f"lapsed@{facts['in_gap']}",
        "--to",
        folder / "none",
        "--from-store",
        old / "kit.toml",
        *moved,
        expect=4,
    )
    with start_fill(lab, old / "fill") as fill:
        assert (
            fill.client("g/v").pread(11, 96)
            == (lab.restore("g@first", True) / "v.img").read_bytes()[96:100] + b"flushed"
        )
    lab.lab("up")
    assert any(each["revoked"] for each in lab.json("credentials", "list"))
    assert_points(facts["points"], from_store=False)
    assert "create-group" in lab.varve("audit").stdout and lab.json("status")["drills"]["g"]["passed"]

    shutil.move(old / "v.img", lab.primary("g/v"))
    host = lab.protect("g/v", state=old / "splitter")
    assert "damaged" not in host.log.read_text()
    lab.wait("g", "shipped")
    lab.varve("gc")
    lab.varve("check", "--read-data")
    assert_points(facts["points"], from_store=True)
    assert digest(lab.restore("g@latest", from_store=True) / "v.img") == facts["points"]["g@unshipped"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        capture(Path(sys.argv[1]), Path(scratch))
