"""The store knows only S3's first kind of listing, as Ceph before 14.2 and some providers do: it ignores
list-type=2, and marks a cut page with no continuation token. `doctor` passes it. Once a prefix outgrows one
page, here 20 keys for 1,000, every collection fails.

Right: the listing goes on from the last key, or `doctor` refuses the store at the start. CONTROL=1 has the
same small pages, with tokens.
"""

import contextlib
import http.client
import http.server
import json
import os
import pathlib
import subprocess
import tempfile
import threading
import time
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


PAGE = 20


def first_listing(request, ask):
    query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(request.path).query))
    if "list-type" not in query and "marker" not in query:
        return ask()
    keys = sorted(str(p.relative_to(OBJECTS))[:-7] for p in OBJECTS.rglob("*+object"))
    after = query.get("continuation-token" if os.environ.get("CONTROL") else "marker", "")
    keys = [key for key in keys if key.startswith(query.get("prefix", "")) and key > after]
    text = f"<IsTruncated>{str(len(keys) > PAGE).lower()}</IsTruncated>"
    if len(keys) > PAGE:
        element = "NextContinuationToken" if os.environ.get("CONTROL") else "NextMarker"
        text += f"<{element}>{keys[PAGE - 1]}</{element}>"
    for key in keys[:PAGE]:
        with contextlib.suppress(OSError):
            size = (OBJECTS / f"{key}+object").stat().st_size
            text += f"<Contents><Key>{key}</Key><Size>{size}</Size></Contents>"
    return 200, [], f"<ListBucketResult>{text}</ListBucketResult>".encode()


def scenario():
    global OBJECTS
    folder = pathlib.Path(tempfile.mkdtemp())
    OBJECTS = folder / "objects/varve"
    with Lab("--store", start_front(start_store(folder), first_listing)) as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", os.urandom(MiB))
        lab.protect("h", f"g/v={disk}")
        for number in range(PAGE + 5):
            lab.write("h", "g/v", number * 4096, os.urandom(4096))
            lab.varve("wait", "g", "--protected", "--shipped")
        assert any(OBJECTS.glob("packs/**/*+object")), "no packs"
        doctor = lab.varve("--config", lab.home / "cluster.toml", "doctor", check=False)
        lab.varve("group", "set", "g", "--keep-all", "10s", "--keep", "none", "--yes")
        lab.write("h", "g/v", 0, os.urandom(MiB))
        lab.varve("wait", "g", "--shipped")
        time.sleep(30)
        done = lab.varve("gc", check=False)
        say(done.stdout, done.stderr, json.loads(lab.varve("status", "--json").stdout)["attention"])
        packs = len(list(OBJECTS.glob("packs/**/*+object")))
        return (
            packs > PAGE and not doctor.returncode,
            f"doctor exits with {doctor.returncode} and gc with {done.returncode};"
            f" {packs} packs stay, of which 1 is needed",
        )


main(scenario)
