"""Stores of a case's own, and a gateway in front of them that a case can bend."""

import http.client
import http.server
import os
import subprocess
import threading
import urllib.parse

from case_lab import BIN

QUICK = ("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s")


def start_store(folder):
    """Returns its URL, and puts its keys in the environment. It ends with the case's namespaces."""
    keys = {"VARVE_STORE_ACCESS_KEY": "tester", "VARVE_STORE_SECRET_KEY": "secret"}
    os.environ.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="secret")
    store = subprocess.Popen(
        [BIN / "varve-lab", "s3", folder, *QUICK], stdout=subprocess.PIPE, text=True, env=os.environ | keys
    )
    url = store.stdout.readline().split()[-1]
    threading.Thread(target=store.stdout.read, daemon=True).start()
    return url


def send(url, *request):
    link = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)
    link.request(*request)
    reply = link.getresponse()
    return reply.status, reply.getheaders(), reply.read()


class Gateway(http.server.ThreadingHTTPServer):
    """ANSWER takes a request's method, path, body and headers, and returns what send() does."""

    request_queue_size = 256

    def __init__(self, answer):
        super().__init__(("127.0.0.1", 0), Relay)
        self.answer, self.url = answer, f"http://127.0.0.1:{self.server_port}/varve"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Connections break when nodes are killed."""


class Relay(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        del self.headers["Expect"]
        status, headers, content = self.server.answer(self.command, self.path, body, dict(self.headers))
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = relay
