"""A store that runs without its disk, and is sent every earlier upload once more."""

import http.client
import http.server
import os
import threading
from contextlib import ExitStack

from lab.harness.exports import free_port
from lab.harness.programs import Background, MiB, wait_until


class Gateway(http.server.ThreadingHTTPServer):
    """Passes requests to the store at `port`, and remembers those that change it."""

    request_queue_size = 256

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), Relay)
        self.port, self.changes = port, []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Connections break when the stores stop."""


def send(port, *request):
    link = http.client.HTTPConnection("127.0.0.1", port)
    link.request(*request)
    reply = link.getresponse()
    return reply, reply.read()


class Relay(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        del self.headers["Expect"]
        request = (self.command, self.path, body, dict(self.headers))
        if self.command != "GET":
            self.server.changes.append(request)
        reply, content = send(self.server.port, *request)
        self.send_response_only(reply.status)
        for header in reply.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = relay


def test_a_new_group_ships_nothing_to_an_empty_disk_that_got_every_upload_again(make_lab, folder):
    real, empty = free_port(), free_port()
    keys = {"VARVE_STORE_ACCESS_KEY": "tester", "VARVE_STORE_SECRET_KEY": "secret"}
    with ExitStack() as stack:
        for port in (real, empty):
            log = folder / f"{port}.log"
            command = ("varve-lab", "s3", folder / str(port), f"--port={port}", "--store-latency=0ms-2ms")
            stack.enter_context(Background(*command, "--store-errors=0", log=log, env=os.environ | keys))
            wait_until(lambda: "http://" in log.read_text(), "the store")
        gateway = Gateway(real)
        stack.callback(gateway.shutdown)
        lab = make_lab(
            store=f"http://127.0.0.1:{gateway.server_port}/varve",
            env={"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "secret"},
        )
        lab.create_group("earlier")
        lab.load(lab.protect("earlier/v", size=MiB), bytes="1MB").wait()
        lab.wait("earlier", "shipped")

        for request in list(gateway.changes):
            send(empty, *request)
        gateway.port = empty
        lab.create_group("g")
        lab.load(lab.protect("g/v", size=MiB), bytes="1MB").wait()
        lab.varve("wait", "g", "--shipped", "--timeout=8s", expect=None)
        logs = list(lab.root.glob("logs/node*.log"))
        wait_until(lambda: any("shipping g: " in log.read_text() for log in logs), "an attempt to ship")
        assert "lost this cluster's label" in lab.varve("gc", expect=1).stderr

        gateway.port = real
        lab.wait("g", "shipped")
        image = lab.restore("g@latest", from_store=True) / "v.img"
        assert image.read_bytes() == lab.primary("g/v").read_bytes()
