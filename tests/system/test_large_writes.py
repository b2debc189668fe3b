"""The largest writes, while nodes are paused or their links are slow."""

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


def write_over_slow_links(folder):
    """It takes 9 s to each node, which is longer than any timeout on its way."""
    run("ip", "link", "set", "lo", "up", "mtu", 9000)
    with Lab(folder, journal_size="256MiB") as lab:
        lab.create_group("g")
        host, data = lab.protect("g/v", size=32 * MiB), random.randbytes(32 * MiB)
        orders = ["qdisc add dev lo root handle 1: htb"]
        for index, node in enumerate(lab.json("node", "list"), 1):
            port = node["address"].split(":")[1]
            orders += [
                f"class add dev lo parent 1: classid 1:{index} htb rate 30mbit burst 256k quantum 60000",
                f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{index}",
            ]
        for order in orders:
            run("tc", *order.split())
        (folder / "data").write_bytes(data)
        run("qemu-io", "-f", "raw", "-c", f"write -s {folder}/data 0 32M", host.uri("g/v"), timeout=180)
        run("tc", "qdisc", "del", "dev", "lo", "root")
        assert (lab.restore("g@latest") / "v.img").read_bytes() == data


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a network namespace")
def test_a_write_that_crawls_is_not_begun_again_for_ever(folder):
    script = f"from tests.system.test_large_writes import *; write_over_slow_links(Path('{folder}'))"
    run("unshare", "--net", sys.executable, "-c", script, cwd=Path(__file__).parents[2], timeout=500)
