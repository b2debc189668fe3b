"""docs/deploy.md, followed with an installed copy and without the lab's launcher."""

import gzip
import os
import socket
from contextlib import ExitStack

import nbd
import pytest

from lab.harness.exports import free_port
from lab.harness.programs import BIN, Background, run, wait_until


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    run("cmake", "--install", BIN.parent, "--prefix", prefix)
    return prefix


def test_from_cluster_create_to_a_restore(prefix, folder):
    varve = prefix / "bin/varve"
    keys = {"VARVE_STORE_ACCESS_KEY": "id", "VARVE_STORE_SECRET_KEY": "secret"}
    plain = {"PATH": os.environ["PATH"]}
    founder = (varve, "--config", folder / "site/cluster.toml")
    machines = [f"127.{os.getpid() % 250 + 1}.{os.getpid() // 250 % 250}.{i}" for i in (1, 2, 3, 4)]
    with ExitStack() as running, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(folder / "notify"))
        systemd.settimeout(120)

        def start(name, *command, env=plain | {"NOTIFY_SOCKET": str(folder / "notify")}):
            return running.enter_context(
                Background(*command, log=folder / f"{name}.log", env=env, cwd=folder)
            )

        def start_server(kind, name, config):
            return start(name, varve, kind, "--config", config, "--data-dir", name)

        def await_ready(count):
            assert [systemd.recv(100) for _ in range(count)] == [b"READY=1"] * count

        port = free_port()
        store = start("s3", prefix / "bin/varve-lab", "s3", "bucket", "--port", port, env=keys)
        url = wait_until(store.log.read_text, "the store").split()[0]
        nodes = [f"n{i}={machine}" for i, machine in enumerate(machines[:3], 1)]
        create = (
            varve,
            "cluster",
            "create",
            "site",
            "--store",
            f"{url}/site",
            "--journal-size=64MiB",
            *nodes,
        )
        run(*create, env=plain | keys | {"VARVE_STORE_SECRET_KEY": "wrong"}, cwd=folder, expect=1)
        run(*create, env=plain | keys, cwd=folder)
        run(*create, env=plain | keys, cwd=folder, expect=1)
        for i in (1, 2, 3):
            start_server("etcd", f"etcd{i}", f"site/etcd/{i}/etcd.toml")
            start_server("node", f"n{i}", f"site/nodes/n{i}/node.toml")
        await_ready(6)
        run(*founder, "doctor")
        run(*founder, "node", "add", "n4", f"{machines[3]}:7400", cwd=folder)
        start_server("node", "n4", "n4.toml")
        await_ready(1)

        run(*founder, "enrol", "host", "db7", cwd=folder)
        run(*founder, "group", "create", "orders", "--copies=4")
        (folder / "data.img").write_bytes(bytes(4096))
        start(
            "db7",
            varve,
            "--config=db7.toml",
            "protect",
            "--state=state",
            "--listen=unix:nbd",
            "orders/data=data.img",
        )
        await_ready(1)
        client = nbd.NBD()
        client.connect_uri(f"nbd+unix:///orders/data?socket={folder}/nbd")
        client.pwrite(b"saved", 0)
        run(*founder, "wait", "orders", "--protected", "--shipped", "--timeout=3m")
        run(varve, "restore", "orders@latest", "--to=back", "--from-store=site/recovery-kit.toml", cwd=folder)
        assert (folder / "back/data.img").read_bytes() == b"saved".ljust(4096, b"\0")


def test_units_man_pages_and_completion(prefix):
    unit = (prefix / "lib/systemd/system/varve-node.service").read_text()
    assert f"ExecStart={prefix}/bin/varve node" in unit
    for name in ("node", "etcd"):
        assert "\nRestart=always\n" in (prefix / f"lib/systemd/system/varve-{name}.service").read_text()
    page = gzip.decompress((prefix / "share/man/man1/varve-group-create.1.gz").read_bytes()).decode()
    assert "varve-group-create \\- Create a group" in page and "keep-all" in page.replace("\\", "")

    def complete(*words):
        script = '. "$0"; COMP_WORDS=("$@") COMP_CWORD=$(($# - 1)); _varve "$1"; echo "${COMPREPLY[@]}"'
        completion = prefix / "share/bash-completion/completions/varve"
        return run("bash", "-c", script, completion, prefix / "bin/varve", *words).stdout.split()

    assert complete("book") == ["bookmark"]
    assert complete("group", "s") == ["show", "set"]
    assert complete("group", "create", "g", "--keep") == ["--keep", "--keep-all"]
