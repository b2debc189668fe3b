"""The largest writes, while nodes are paused or their links are slow."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab.harness.programs import MiB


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
