"""The bucket has Object Lock, and is given a default retention. The store answers AccessDenied when the nodes
ask for that rule, as for keys that lack one right. They take it for "no lock": nothing is locked or renewed,
`status` has nothing to attend to, and `doctor` says nothing of it. The keys can then erase history for good.

Right: the objects are locked, or `status` or `doctor` says that the rule cannot be read. CONTROL=1 allows the
call. `minio` must be on PATH.
"""

import contextlib
import http.client
import http.server
import json
import os
import secrets
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.parse
import urllib.request

import boto3

from case_lab import Lab, MiB, main, say, stamp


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
def minio():
    with tempfile.TemporaryDirectory() as folder:
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        keys = {"AWS_ACCESS_KEY_ID": "varve", "AWS_SECRET_ACCESS_KEY": secrets.token_hex(16)}
        os.environ.update(
            keys,
            MINIO_ROOT_USER="varve",
            MINIO_ROOT_PASSWORD=keys["AWS_SECRET_ACCESS_KEY"],
            MINIO_UPDATE="off",
            MINIO_CALLHOME_ENABLE="off",
            MINIO_BROWSER="off",
            NO_PROXY="127.0.0.1",
            AWS_EC2_METADATA_DISABLED="true",
        )
        server = subprocess.Popen(
            ["minio", "server", "--quiet", "--address", address, "--certs-dir", f"{folder}/c", f"{folder}/d"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            for _ in range(300):
                with contextlib.suppress(OSError):
                    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                        f"http://{address}/minio/health/cluster"
                    )
                    break
                time.sleep(0.2)
            bucket = boto3.resource("s3", endpoint_url=f"http://{address}", region_name="us-east-1").Bucket(
                "varve"
            )
            bucket.create(ObjectLockEnabledForBucket=True)
            yield f"http://{address}/varve", bucket
        finally:
            server.kill()
            server.wait()


@main
def scenario():
    def refuses(method, path):
        return "object-lock" in path and not os.environ.get("CONTROL") and (403, "AccessDenied")

    with minio() as (behind, bucket), proxy(behind, refuses) as url, Lab("--store", url) as lab:
        lab.varve("group", "create", "g")
        lab.protect("h", f"g/v={lab.primary('v', os.urandom(4 * MiB))}")
        lab.varve("wait", "g", "--protected", "--shipped")
        bucket.meta.client.put_object_lock_configuration(
            Bucket="varve",
            ObjectLockConfiguration={
                "ObjectLockEnabled": "Enabled",
                "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 14}},
            },
        )
        for node in lab.nodes:  # In place of the ten minutes after which they ask again.
            lab.signal(signal.SIGTERM, node)
            while lab.processes()[node]["pid"]:
                time.sleep(0.2)
            lab.start(node)
            lab.varve("wait", "g", "--protected")
        time.sleep(45)
        status, doctor, before = (
            json.loads(lab.varve("status", "--json", check=False).stdout),
            lab.varve("doctor", check=False),
            stamp(),
        )
        causes = [entry["cause"] for entry in status["attention"]]
        mentions = [
            line
            for line in (doctor.stdout + doctor.stderr).splitlines()
            if " lock" in line.lower() or "denied" in line.lower()
        ]
        say(
            "object_lock:",
            status["object_lock"],
            "attention:",
            causes,
            f"doctor: exit {doctor.returncode}",
            mentions,
        )
        say(
            "the nodes' logs:",
            [
                line
                for log in (lab.home / "logs").glob("node*")
                for line in log.read_text().splitlines()
                if " lock" in line.lower() or "denied" in line.lower()
            ][:3],
        )
        time.sleep(1.5)
        erased = 0
        for each in list(bucket.object_versions.all()):
            if each.size and each.key.startswith(("packs/", "timelines/")):
                with contextlib.suppress(Exception):
                    each.delete()
                    erased += 1
        code = lab.varve(
            "restore",
            "g@latest",
            "--to",
            lab.dir / "o",
            "--from-store",
            lab.kit,
            "--as-of",
            before,
            check=False,
        ).returncode
        return (
            code and "locks-not-renewed" not in causes and not mentions,
            f"{erased} objects had no lock, and --as-of exited {code}; attention {causes}",
        )
