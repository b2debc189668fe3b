"""A busy splitter is killed, and the store's token expires, so that it answers 403. The next start asks
history for what it must roll forward, as it does when that is over 128 MiB or the journals have freed it. It
takes the store's 403 for a refusal of the volume, and leaves the volume out for good, even once the store is
back.

Right: as with any other outage of the store, it rolls forward from the journals, or waits and then serves.
CONTROL=1 makes the store answer 503 instead.
"""

import http.client
import http.server
import os
import subprocess
import tempfile
import threading
import time
import urllib.parse

import nbd

from case_lab import BIN, Lab, MiB, main, say


expired = threading.Event()


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, upstream = "HTTP/1.1", None

    def log_message(self, *_):
        pass

    def serve(self):
        body, headers = self.rfile.read(int(self.headers.get("Content-Length", 0))), []
        status, answer = (
            403,
            b"<Error><Code>ExpiredToken</Code><Message>The token has expired</Message></Error>",
        )
        if os.environ.get("CONTROL"):
            status, answer = (
                503,
                b"<Error><Code>ServiceUnavailable</Code><Message>Try again</Message></Error>",
            )
        if not expired.is_set():
            link = http.client.HTTPConnection(self.upstream.hostname, self.upstream.port)
            link.request(
                self.command,
                self.path,
                body,
                {n: v for n, v in self.headers.items() if n.lower() != "expect"},
            )
            reply = link.getresponse()
            status, answer, headers = reply.status, reply.read(), reply.getheaders()
            link.close()
        self.send_response(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "connection", "transfer-encoding", "date", "server"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_PUT = do_POST = do_DELETE = serve


def crash_while_refused(lab):
    lab.varve("group", "create", "g")
    lab.varve("group", "create", "other")
    disk = lab.primary("v", os.urandom(8 * MiB))
    volumes = f"g/v={disk}", f"other/v={lab.primary('other', bytes(MiB))}"
    splitter = lab.protect("h", *volumes)
    lab.varve("wait", "g", "--protected")
    lab.varve("wait", "g", "--shipped")
    note = lab.dir / "h.state" / "g@v.note"
    for _ in range(5):  # Until no checkpoint falls among these writes.
        before = note.read_bytes()
        for _ in range(20):
            lab.write("h", "g/v", 0, os.urandom(8 * MiB))
        lab.connect("h", "g/v").pwrite(b"last", 0)
        if note.read_bytes() == before:
            break
    splitter.kill()
    splitter.wait()
    say("the splitter is killed after 160 MiB of writes")
    lab.varve("wait", "g", "--shipped")
    expired.set()
    say("they are shipped, and then the store answers 403")
    splitter = lab.protect("h", *volumes, wait=False)
    lab.listens("h", splitter)
    time.sleep(15)
    expired.clear()
    say("it has been started again, and 15 s later the store is back")
    time.sleep(30)
    print("".join(line + "\n" for line in lab.log("h").splitlines()[5:]), end="")
    try:
        is_served = bytes(lab.connect("h", "g/v").pread(4, 0)) == b"last"
    except nbd.Error as error:
        is_served = False
        say(error.string)
    return (
        not is_served,
        (
            f"30 s after the store's return, g/v is {'served' if is_served else 'NOT served'}; the splitter"
            f" {'runs on' if splitter.poll() is None else 'has exited'}"
        ),
    )


@main
def scenario():
    for prefix, suffixes in (
        ("AWS_", ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY")),
        ("VARVE_STORE_", ("ACCESS_KEY", "SECRET_KEY")),
    ):
        os.environ.update({prefix + suffixes[0]: "case-key", prefix + suffixes[1]: "case-secret-0123456789"})
    with tempfile.TemporaryDirectory() as objects, subprocess.Popen(
        [BIN / "varve-lab", "s3", objects], stdout=subprocess.PIPE, text=True
    ) as store:
        try:
            line = store.stdout.readline()
            Proxy.upstream = urllib.parse.urlparse(line[line.index("http") :].split()[0])
            server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
            server.handle_error = lambda *_: None
            threading.Thread(target=server.serve_forever, daemon=True).start()
            with Lab("--store", f"http://127.0.0.1:{server.server_port}{Proxy.upstream.path}") as lab:
                return crash_while_refused(lab)
        finally:
            store.kill()
