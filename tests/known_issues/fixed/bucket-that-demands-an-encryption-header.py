"""The bucket's policy denies every upload without x-amz-server-side-encryption, as many companies' rules
demand. No setting sends that header, so nothing ships, and `doctor` and `status` answer the refused PUT
with the advice to allow listing.

Right: a setting sends the header, and it ships. As on S3, the parts of an upload must come without it.
CONTROL=1 has no such policy.
"""

import contextlib
import http.client
import http.server
import os
import subprocess
import tempfile
import threading
import urllib.parse

from case_lab import BIN, Lab, MiB, main, say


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


SETTING = ("--set", "store.server_side_encryption=AES256")
DEMANDS = threading.Event()


def policy(request, ask):
    is_asked = "x-amz-server-side-encryption" in request.headers
    is_plain = request.command == "PUT" and "uploadId=" not in request.path
    begins_object = is_plain or (request.command == "POST" and "?uploads" in request.path)
    if DEMANDS.is_set() and is_asked != begins_object:
        return 403, [], b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
    return ask()


def scenario():
    with Lab("--store", start_front(start_store(tempfile.mkdtemp()), policy), *SETTING) as lab:
        if not os.environ.get("CONTROL"):
            DEMANDS.set()
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(MiB))}")
        code = lab.varve("wait", "g", "--protected", "--shipped", "--timeout", "20s", check=False).returncode
        told = lab.varve("--config", lab.home / "cluster.toml", "doctor", check=False).stdout
        say(told)
        return code or "AccessDenied" in told, f"wait --shipped exits with {code}"


main(scenario)
