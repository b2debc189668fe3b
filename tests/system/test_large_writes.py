"""The largest writes, while nodes are paused or their links are slow."""

import itertools
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab.harness.estate import Lab
from lab.harness.programs import MiB, run


@pytest.mark.parametrize("everything", [False, True], ids=["leader", "all"])
def test_a_paused_node_keeps_no_buffer_of_a_client(lab, everything):
    lab.create_group("g", **({"on_overload": "gap", "max_stall": "1s"} if everything else {}))
    client, data = lab.protect("g/v", size=32 * MiB).client("g/v"), random.randbytes(32 * MiB)
    paused = lab.names("node") if everything else [lab.group("g")["leader"]]
    lab.pause(*paused)
    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(client.pwrite, data, 0).result(120)
            # An unused link would be closed after 30 to 60 s.
            assert pool.submit(client.pread, 4096, 0).result(25) == data[:4096]
            pool.submit(client.pwrite, data, 0).result(120)
        finally:
            lab.resume(*paused)


def limit_links_to_nodes(lab, rate):
    orders = ["qdisc add dev lo root handle 1: htb"]
    for index, node in enumerate(lab.json("node", "list"), 1):
        port = node["address"].split(":")[1]
        orders += [
            f"class add dev lo parent 1: classid 1:{index} htb rate {rate} burst 256k cburst 256k"
            " quantum 60000",
            f"qdisc add dev lo parent 1:{index} pfifo limit 1000",
            f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{index}",
        ]
    for order in orders:
        run("tc", *order.split())


def write_over_slow_links(folder, count, rate, seconds):
    """Each of `count` groups, on a pair of nodes of its own, gets one write of 32 MiB at the same time."""
    run("ip", "link", "set", "lo", "up", "mtu", 9000)
    with Lab(folder, journal_size="1GiB" if count > 1 else "256MiB") as lab, ThreadPoolExecutor(
        count
    ) as pool:
        hosts = {}
        for group, nodes in zip("abcdef"[:count], itertools.permutations(lab.names("node"), 2)):
            lab.create_group(group)
            hosts[group] = lab.protect(f"{group}/v", size=32 * MiB)
            lab.varve("group", "move", group, *nodes)
            (folder / group).write_bytes(random.randbytes(32 * MiB))

        def write(group):
            order = f"write -s {folder / group} 0 32M"
            run("qemu-io", "-f", "raw", "-c", order, hosts[group].uri(f"{group}/v"), timeout=seconds)

        limit_links_to_nodes(lab, rate)
        list(pool.map(write, hosts))
        run("tc", "qdisc", "del", "dev", "lo", "root")
        for group in hosts:
            assert (lab.restore(f"{group}@latest") / "v.img").read_bytes() == (folder / group).read_bytes()


def in_a_network_namespace(folder, *arguments):
    script = (
        f"from tests.system.test_large_writes import *; write_over_slow_links(Path('{folder}'), *{arguments})"
    )
    run("unshare", "--net", sys.executable, "-c", script, cwd=Path(__file__).parents[2], timeout=500)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a network namespace")
def test_a_write_that_crawls_is_not_begun_again_for_ever(folder):
    """It takes 9 s to each node, which is longer than any timeout on its way."""
    in_a_network_namespace(folder, 1, "30mbit", 180)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a network namespace")
def test_six_large_writes_do_not_crowd_each_other_out_of_slow_links(folder):
    """The links need about 15 s for them all."""
    in_a_network_namespace(folder, 6, "100mbit", 120)
