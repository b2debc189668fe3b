"""The store throttles uploads, and both of a group's nodes come back empty while a splitter is rolling its
volume back, so the log loses the decision. The splitter copies the half rolled-back volume, and calls it
protected. Moments of that time restore with exit 0 and no warning, half old and half new.

Right: "no moment inside it restores". CONTROL=1 restarts the nodes on their own disks.
"""

import contextlib
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.parse

from case_lab import BEGAN, BIN, Lab, MiB, differing, main, say, stamp


@contextlib.contextmanager
def proxy(url, refuses):
    """Stands before the store at URL, and gives its own. REFUSES(method, path) gives a status and an error
    code, or None.
    """
    upstream = urllib.parse.urlparse(url)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def log_message(self, *_):
            pass

        def serve(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if refusal := refuses(self.command, self.path):
                status, headers, body = (
                    refusal[0],
                    [],
                    f"<Error><Code>{refusal[1]}</Code><Message>Refused.</Message></Error>".encode(),
                )
            else:
                with contextlib.closing(http.client.HTTPConnection(upstream.hostname, upstream.port)) as link:
                    link.request(
                        self.command,
                        self.path,
                        body,
                        {n: v for n, v in self.headers.items() if n.lower() != "expect"},
                    )
                    reply = link.getresponse()
                    status, headers, body = reply.status, reply.getheaders(), reply.read()
            self.send_response(status)
            for name, value in headers:
                if name.lower() not in (
                    "content-length",
                    "connection",
                    "transfer-encoding",
                    "date",
                    "server",
                ):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_POST = do_DELETE = serve

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, *_):
            pass

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}{upstream.path}"
    finally:
        server.shutdown()


@contextlib.contextmanager
def store(*options):
    """Gives the URL of a store of its own."""
    os.environ.update(VARVE_STORE_ACCESS_KEY="case-key", VARVE_STORE_SECRET_KEY=os.urandom(16).hex())
    with tempfile.TemporaryDirectory() as folder:
        server = subprocess.Popen(
            [BIN / "varve-lab", "s3", folder, "--store-errors", "0", *options],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        try:
            yield next(word for line in server.stdout for word in line.split() if word.startswith("http://"))
        finally:
            server.kill()
            server.wait()


SIZE = 48 * MiB


@main
def scenario():
    throttled = threading.Event()
    with store("--store-latency", "1ms-5ms", "--store-bandwidth", "8MB/s") as behind, proxy(
        behind, lambda method, _: method == "PUT" and throttled.is_set() and (503, "SlowDown")
    ) as url, Lab("--store", url, "--set", "node.upload_cache=0") as lab:
        pair = lab.nodes[:2]
        lab.varve("group", "create", "g")
        lab.varve("group", "move", "g", *pair)
        old, new = os.urandom(SIZE), bytes(SIZE)
        disk = lab.primary("v", old)
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")
        lab.varve("bookmark", "create", "g", "good", "--pin")
        lab.write("h", "g/v", 0, new)
        lab.varve("wait", "g", "--shipped")
        pids = [lab.processes()[node]["pid"] for node in pair]
        throttled.set()
        command = lab.spawn("rollback", "g@good")
        with open(disk, "rb", buffering=0) as file:
            while os.pread(file.fileno(), 4096, 0) != old[:4096]:
                assert command.poll() is None, lab.log("children")
                time.sleep(0.001)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        command.kill()
        time.sleep(0.5)
        throttled.clear()
        for node in pair * (not os.environ.get("CONTROL")):
            shutil.rmtree(lab.processes()[node]["data_dir"])
        began = time.time_ns()
        lab.start(*pair)
        say("the nodes are back;", differing(disk.read_bytes(), old), "blocks are still to go back")
        while disk.read_bytes() != old:
            assert time.monotonic() < BEGAN + 200, "the rollback did not end"
            time.sleep(0.3)
        ended = time.time_ns()
        lab.varve("wait", "g", "--protected", "--timeout", "120s")
        print(lab.log("h"), end="")
        shown = lab.show("g")
        say("gaps:", shown["gaps"], "restorable:", shown["restorable"])
        moments = [gap["to"] for gap in shown["gaps"]] + [
            stamp(began + (ended - began) * n // 5) for n in range(1, 5)
        ]
        mixed = 0
        for moment in moments:
            done = lab.varve("restore", f"g@{moment}", "--to", lab.dir / "o", "--json", check=False)
            image = (lab.dir / "o/v.img").read_bytes() if done.returncode == 0 else old
            say(
                f"{moment}: exit {done.returncode}",
                *[
                    f"{differing(image, new)} old blocks, {differing(image, old)} new; warnings"
                    f" {json.loads(done.stdout).get('warnings')}"
                ]
                * (not done.returncode),
            )
            mixed += image not in (old, new)
            shutil.rmtree(lab.dir / "o", ignore_errors=True)
        return mixed, f"{mixed} of {len(moments)} moments inside the rollback restored as a mix"
