"""The store is behind a reverse proxy that gives a request's body 12 s, and the site's uplink is 8 Mbit/s. A
node that has not measured the link yet sends packs that take longer. They are cut off, and are sent again
whole, for ever: the uplink is full, and the group never ships. Traefik's default of 60 s does the same, but
only if the first batches are large.

Right: after such failures it sends less at once, or in parts, and the 60 MB ship in little over the 60 s
that the link needs. CONTROL=1 has the same link, and no limit.
"""

import contextlib
import http.client
import http.server
import json
import os
import socket
import subprocess
import tempfile
import threading
import time
import urllib.parse

from case_lab import BIN, Lab, main, say

RATE, LIMIT = 1_000_000, 1e9 if os.environ.get("CONTROL") else 12
LINK, FREE_AT, SENT, CUT = threading.Lock(), [0], [0], []


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def relay(self):
        size, body, began = int(self.headers.get("content-length", 0)), bytearray(), time.time()
        while len(body) < size:
            part = self.rfile.read(min(65536, size - len(body)))
            with LINK:  # The uploads take turns.
                FREE_AT[0] = turn = max(FREE_AT[0], time.time() - 0.1) + len(part) / RATE
                SENT[0] += len(part)
            time.sleep(max(0, turn - time.time()))
            body += part
            if not part or time.time() > began + LIMIT:
                CUT.append(size)
                self.close_connection = True
                return
        del self.headers["expect"]
        with contextlib.closing(http.client.HTTPConnection(self.server.store)) as link:
            link.request(self.command, self.path, bytes(body), dict(self.headers))
            answer = link.getresponse()
            self.send_response_only(answer.status)
            for header in answer.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(answer.read())

    do_GET = do_PUT = do_POST = do_DELETE = relay


def scenario():
    with open("/proc/sys/net/ipv4/tcp_wmem", "w") as buffers:  # Of the case's own network: as on a thin link.
        buffers.write("4096 65536 262144")
    os.environ.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="secret")
    store = subprocess.Popen(
        [
            BIN / "varve-lab",
            "s3",
            tempfile.mkdtemp(),
            "--store-latency",
            "30ms-50ms",
            "--store-errors",
            "0",
            "--store-list-delay",
            "0s",
        ],
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ | {"VARVE_STORE_ACCESS_KEY": "tester", "VARVE_STORE_SECRET_KEY": "secret"},
    )
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    proxy.store, proxy.handle_error = (
        urllib.parse.urlsplit(store.stdout.readline().split()[-1]).netloc,
        lambda *_: None,
    )
    proxy.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 131072)
    proxy.socket.listen(256)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    lab = Lab()
    lab.options = [
        "--store",
        f"http://127.0.0.1:{proxy.server_port}/varve",
        "--journal-size",
        "1GiB",
    ]  # With the default cache.
    with lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(60_000_000))}")
        began = time.time()
        while (
            code := lab.varve(
                "wait", "g", "--protected", "--shipped", "--timeout", "30s", check=False
            ).returncode
        ) and time.time() < began + 170:
            report = json.loads(lab.varve("status", "--json", check=False).stdout)
            say(
                f"{SENT[0] / 1e6:.0f} MB sent, {len(CUT)} uploads cut;",
                report["groups"][0]["state"],
                [(a["cause"], a["detail"]) for a in report["attention"]],
            )
        return (
            code,
            f"{'not ' * bool(code)}shipped after {time.time() - began:.0f} s;"
            f" {SENT[0] / 1e6:.0f} MB were sent, and {len(CUT)} uploads cut",
        )


main(scenario)
