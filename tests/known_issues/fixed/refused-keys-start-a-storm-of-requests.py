"""The store's keys are withdrawn, so it answers every request with 403. Each of 40 groups then asks again
every second, with about 15 requests and a line in the log, and never backs off. The rate grows with the
groups, and providers bill or cap such requests.

Right (retry.h: "a store in trouble sees a few retries a second and not a storm"): about as few as in any
other outage, which is 20 a second for each node. CONTROL=1 answers 503.
"""

import contextlib
import http.client
import http.server
import os
import subprocess
import tempfile
import threading
import time
import urllib.parse

from case_lab import BIN, Lab, main, say


def start_store(folder, *options):
    """Returns its address. It ends with the case's namespaces."""
    os.environ.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="secret")
    keys = {"VARVE_STORE_ACCESS_KEY": "tester", "VARVE_STORE_SECRET_KEY": "secret"}
    quick = ("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s")
    store = subprocess.Popen(
        [BIN / "varve-lab", "s3", folder, *quick], stdout=subprocess.PIPE, text=True, env=os.environ | keys
    )
    return urllib.parse.urlsplit(store.stdout.readline().split()[-1]).netloc


def start_front(store, bend):
    """BEND takes the request, and a function for the store's answer. It gives status, headers and body."""

    class Front(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def relay(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            del self.headers["expect"]

            def ask():
                with contextlib.closing(http.client.HTTPConnection(store)) as link:
                    link.request(self.command, self.path, body, dict(self.headers))
                    answer = link.getresponse()
                    return answer.status, answer.getheaders(), answer.read()

            status, headers, content = bend(self, ask)
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("content-length", len(content))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_DELETE = relay

    front = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Front)
    front.handle_error = lambda *_: None
    front.socket.listen(256)
    threading.Thread(target=front.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{front.server_port}/varve"


GROUPS, DOWN, REFUSED = 40, threading.Event(), []


def refuse(_, ask):
    if not DOWN.is_set():
        return ask()
    REFUSED.append(1)
    status, code = (503, "SlowDown") if os.environ.get("CONTROL") else (403, "InvalidAccessKeyId")
    return status, [], f"<Error><Code>{code}</Code><Message>no</Message></Error>".encode()


def scenario():
    with Lab("--store", start_front(start_store(tempfile.mkdtemp()), refuse)) as lab:
        names = [f"g{number}" for number in range(GROUPS)]
        for name in names:
            lab.varve("group", "create", name)
        lab.protect("h", *[f"{name}/v={lab.primary(name, os.urandom(65536))}" for name in names])
        for name in names:
            lab.varve("wait", name, "--protected", "--shipped")
        DOWN.set()
        for name in names:
            lab.write("h", f"{name}/v", 0, os.urandom(4096))
        counts = []
        for pause in (60, 20):
            time.sleep(pause)
            counts.append(
                (len(REFUSED), sum(log.read_text().count("\n") for log in lab.home.glob("logs/node*.log")))
            )
        requests, lines = ((late - early) / 20 for early, late in zip(*counts))
        say((lab.home / "logs/node1.log").read_text().splitlines()[-1])
        return (
            requests > 120,
            f"after a minute, {requests:.0f} requests and {lines:.0f} lines of log a second",
        )


main(scenario)
