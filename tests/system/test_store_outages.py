"""A served moment's reads wait, and so does a restore, however the store's outage looks."""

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


class ThrottlingRelay(Relay):
    """It begins to throttle with the first read of a pack."""

    has_throttled = False

    def look_at(self, request):
        if b"/packs/" in request and not self.has_throttled:
            self.has_throttled = True
            self.answer = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


def test_a_restore_waits_out_throttling(shared_lab):
    lab = shared_lab
    lab.create_group("throttled")
    lab.primary("throttled/v").write_bytes(image := os.urandom(4 * MiB))
    lab.protect("throttled/v")
    lab.wait("throttled", "shipped")
    store = urlsplit(tomllib.loads(lab.kit.read_text())["store"]["url"])
    with ThrottlingRelay(store.netloc) as proxy:
        kit, images = lab.fresh_path("kit"), lab.fresh_path("restore")
        kit.write_text(lab.kit.read_text().replace(store.netloc, proxy.address))
        restore = lab.start_varve("restore", "throttled@latest", "--to", images, "--from-store", kit)
        is_waiting = lambda: "waiting for the store" in restore.log.read_text()  # noqa: E731
        wait_until(lambda: not restore.running() or is_waiting(), "the retries to run out", 120)
        proxy.answer = None
        assert restore.process.wait(120) == 0
    assert (images / "v.img").read_bytes() == image
