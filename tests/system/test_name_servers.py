"""A cluster that goes by DNS names, with a name server that has become slow."""

import os
import socket
import struct
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from lab.harness.cluster import Cluster
from lab.harness.exports import NbdServer
from lab.harness.programs import VARVE, VARVE_LAB, Background, MiB, run, wait_until


def serve_names(address, is_silent):
    """Every name is 127.0.0.1."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        udp.bind((address, 53))
        while True:
            query, peer = udp.recvfrom(512)
            end = query.index(0, 12) + 5
            wants_ipv4 = query[end - 4 : end - 2] == b"\0\1"
            answer = (b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 300, 4, 127, 0, 0, 1)) * wants_ipv4
            if not is_silent():
                udp.sendto(
                    query[:2] + struct.pack(">5H", 0x8180, 1, wants_ipv4, 0, 0) + query[12:end] + answer, peer
                )


def fail_over(folder):
    """In network and mount namespaces of its own."""
    silence = threading.Event()
    run("ip", "link", "set", "lo", "up")
    (folder / "resolv.conf").write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    run("mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf")
    for server in (("127.0.0.53", silence.is_set), ("127.0.0.54", lambda: False)):
        threading.Thread(target=serve_names, args=server, daemon=True).start()
    site = Cluster(folder, folder / "site/cluster.toml", folder / "site/recovery-kit.toml")
    keys = site.env | {"VARVE_STORE_ACCESS_KEY": "id", "VARVE_STORE_SECRET_KEY": "secret"}
    with ExitStack() as stack:

        def start(name, *command):
            return stack.enter_context(Background(*command, log=folder / f"{name}.log", env=keys, cwd=folder))

        wait_until(start("store", VARVE_LAB, "s3", "bucket", "--port=9000").log.read_text, "the store")
        members = [word for n in (1, 2, 3) for word in (f"--etcd=n{n}.test:7{n}02", f"n{n}=n{n}.test:7{n}00")]
        create = ("cluster", "create", "site", "--store=http://store.test:9000/varve", "--journal-size=64MiB")
        run(VARVE, *create, *members, env=keys, cwd=folder)
        nodes = {}
        for n in (1, 2, 3):
            start(f"etcd{n}", VARVE, "etcd", f"--config=site/etcd/{n}/etcd.toml", f"--data-dir=etcd{n}")
            config = f"--config=site/nodes/n{n}/node.toml"
            nodes[f"n{n}"] = start(
                f"n{n}", VARVE, "node", config, f"--data-dir=n{n}", f"--set=web.listen=127.0.0.1:7{n}01"
            )
        wait_until(
            lambda: all("is ready" in node.log.read_text() for node in nodes.values()), "the nodes", 120
        )
        site.create_group("g")
        site.varve("enrol", "host", "h", "--out", folder / "h.toml")
        (folder / "v").write_bytes(bytes(MiB))
        protect = (VARVE, "--config=h.toml", "protect", "--state=state", "--listen=127.0.0.1:9001", "g/v=v")
        host = stack.enter_context(
            NbdServer(*protect, address=9001, volumes=[], log=folder / "h.log", cwd=folder)
        )
        site.wait("g", "protected")
        client, leader = host.client("g/v"), site.group("g")["leader"]

        silence.set()
        nodes[leader].kill()
        packs = lambda: set((folder / "bucket").rglob("packs/*"))  # noqa: E731
        before = packs()
        cookie = client.aio_pwrite(os.urandom(4096), 0)
        deadline = time.monotonic() + 120
        while not client.aio_command_completed(cookie):
            assert time.monotonic() < deadline, "there was no failover"
            client.poll(200)
        wait_until(lambda: packs() > before, "the write to be shipped", 120)


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
def test_a_group_fails_over_and_ships_while_one_of_two_is_silent(folder):
    script = f"from tests.system.test_name_servers import *; fail_over(Path({str(folder)!r}))"
    run(
        "unshare",
        "--net",
        "--mount",
        sys.executable,
        "-c",
        script,
        cwd=Path(__file__).parents[2],
        timeout=500,
    )
