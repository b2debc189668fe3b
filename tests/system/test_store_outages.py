"""A served moment's reads wait, however the store's outage looks."""

import os
import tomllib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from lab.harness.programs import MiB, wait_until
from lab.harness.relay import Relay


@pytest.mark.parametrize(
    "status, body",
    [
        ("404 Not Found", "404 page not found"),
        ("302 Found", "down for maintenance"),
        ("403 Forbidden", "<Error><Code>ExpiredToken</Code></Error>"),
    ],
)
def test_a_read_waits_while_the_store_answers(shared_lab, status, body):
    lab, group = shared_lab, f"g{status[:3]}"
    lab.set_store(errors=0)
    lab.create_group(group)
    lab.primary(f"{group}/v").write_bytes(image := os.urandom(32 * MiB))
    lab.protect(f"{group}/v")
    lab.wait(group, "shipped")
    store = urlsplit(tomllib.loads(lab.kit.read_text())["store"]["url"])
    with Relay(store.netloc) as proxy, ThreadPoolExecutor() as pool:
        kit = lab.fresh_path("kit")
        kit.write_text(lab.kit.read_text().replace(store.netloc, proxy.address))
        served = lab.serve(f"{group}@latest", "--from-store", kit)
        client = served.client(f"{group}/v")
        head = f"HTTP/1.1 {status}\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n"
        proxy.answer = (head + body).encode()
        try:
            read = pool.submit(client.pread, 4096, 20 * MiB)
            wait_until(lambda: read.done() or "a read waits" in served.log.read_text(), "the outage", 120)
            assert not read.done()
        finally:
            proxy.answer = None
        assert read.result() == image[20 * MiB :][:4096]
        client.shutdown()
        served.stop()
