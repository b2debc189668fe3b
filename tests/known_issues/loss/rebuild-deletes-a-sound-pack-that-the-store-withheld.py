"""For a while the store will not send two packs (503, as when the disks behind them are offline;
HOW=archived: InvalidObjectState), and answers all else. `varve check` rebuilds the older pack from the
journals. The rebuilt one lacks its end, which no point names but which the other pack copies from. The sound
original is then deleted. When the store is well again, a pinned bookmark of another group, for which the
store lost no byte, exits 6 for good.

Right: once the store sends its objects again, every retained point restores (P36, P45). ONLY_A=1 runs `check
a`, and needs no busy group. CONTROL=1 has the same outage, and runs `check` only after it.
"""

import http.client
import http.server
import os
import signal
import threading
import time
import urllib.parse

from case_lab import Lab, MiB, main, say


CONTROL = bool(os.environ.get("CONTROL"))
REFUSAL = (403, "InvalidObjectState") if os.environ.get("HOW") == "archived" else (503, "ServiceUnavailable")
withheld, stored, deleted = set(), {}, []


class Front(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        body, url = self.rfile.read(int(self.headers.get("content-length", 0))), urllib.parse.urlsplit(
            self.path
        )
        assert url.hostname == "127.0.0.1"
        key = url.path.split("/", 2)[-1]
        if self.command == "GET" and key in withheld:
            status, headers, content = (
                REFUSAL[0],
                [],
                f"<Error><Code>{REFUSAL[1]}</Code><Message>Not now.</Message></Error>".encode(),
            )
        else:
            store = http.client.HTTPConnection(url.netloc)
            store.request(
                self.command,
                self.path.split(url.netloc, 1)[1],
                body,
                {k: v for k, v in self.headers.items() if k.lower() not in ("expect", "proxy-connection")},
            )
            reply = store.getresponse()
            status, headers, content = reply.status, reply.getheaders(), reply.read()
            store.close()
            if self.command == "PUT" and key.startswith("packs/"):
                stored[key] = len(body)
            for name in list(withheld):
                if (self.command == "DELETE" and key == name) or (
                    self.command == "POST" and f">{name}<".encode() in body
                ):
                    deleted.append(name)
                    withheld.discard(name)
                    say("a node deletes", name)
        self.send_response_only(status)
        for k, v in headers:
            if k.lower() not in ("content-length", "connection", "transfer-encoding"):
                self.send_header(k, v)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    do_PUT = do_POST = do_DELETE = do_GET


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_):
        pass


def attempt():
    front = Server(("127.0.0.1", 0), Front)
    threading.Thread(target=front.serve_forever, daemon=True).start()
    with Lab(
        "--store-latency",
        "1ms-5ms",
        "--store-errors",
        "0",
        "--store-list-delay",
        "0s",
        "--set",
        f"store.proxy=http://127.0.0.1:{front.server_port}",
        nodes=4,
    ) as lab:
        groups = ["a", "test", "b", "busy"]
        for group in groups:
            lab.varve("group", "create", group)
        lab.protect("h", *[f"{group}/v={lab.primary(group, bytes(8 * MiB))}" for group in groups])

        def shipped():
            for group in groups:
                lab.varve("wait", group, "--protected", "--shipped")

        shipped()
        for group in groups:
            lab.varve("group", "move", group, *(lab.nodes[:2] if group in ("a", "test") else lab.nodes[2:]))
        shipped()
        time.sleep(2)
        x, y = os.urandom(MiB // 2), os.urandom(MiB)
        # Groups that one node leads share packs.
        stored.clear()
        lab.write("h", "a/v", 0, x)
        time.sleep(1)
        lab.write("h", "test/v", 0, y)
        time.sleep(17)
        shipped()
        assert len(stored) == 1, "the writes did not share a pack"
        lab.write("h", "b/v", 0, y)
        shipped()  # The same file goes from the test group to b.
        say("the packs:", stored)
        assert len(stored) == 2 and min(stored.values()) < 65536, "the file was not deduplicated"
        packs, right = set(stored), y + bytes(7 * MiB)
        lab.varve("bookmark", "create", "b", "pin", "--pin")
        shipped()
        lab.varve("group", "delete", "test", "--yes")
        groups.remove("test")
        lab.varve("gc")
        lab.varve("gc")
        # b's nodes are busier than a's, so their journals turn over first. Or run `check a`.
        if not os.environ.get("ONLY_A"):
            for _ in range(20):
                lab.write("h", "busy/v", 0, os.urandom(8 * MiB))
        # A node keeps its last uploads in memory, until it has shipped more or restarts.
        for node in lab.nodes[0], lab.nodes[2]:
            lab.signal(signal.SIGTERM, node)
            while lab.processes()[node]["pid"]:
                time.sleep(0.1)
            lab.start(node)
            shipped()
        assert (
            lab.restore("b@pin", from_store=True)[1]["v"] == right
            and lab.varve("check", "--from-store", lab.kit).returncode == 0
        )
        withheld.update(packs)
        say("the store withholds", sorted(withheld))
        if CONTROL:
            time.sleep(5)
            withheld.clear()
        done = lab.varve("check", *["a"] * bool(os.environ.get("ONLY_A")), check=False)
        say("check:", done.returncode, done.stdout[-1500:])
        withheld.clear()
        say("the store is well again; rebuilt:", {k: v for k, v in stored.items() if k.endswith(".1")})
        time.sleep(3)
        done = lab.varve("check", check=False)
        say("check:", done.returncode, (done.stdout + done.stderr)[-900:])
        results = [lab.restore("b@pin"), lab.restore("b@pin", from_store=True)]
        lab.restore("b@latest")
        say(
            "b is",
            lab.show("b")["state"],
            "; check --from-store exits",
            lab.varve("check", "--from-store", lab.kit, check=False).returncode,
            "; check --read-data exits",
            lab.varve("check", "--read-data", check=False).returncode,
        )
        return (
            any(code or images["v"] != right for code, images in results),
            f"the pinned bookmark exits {[code for code, _ in results]}; the nodes deleted {deleted}",
        )


@main
def scenario():
    # It takes a's write to come first in the pack, as it does half of the time.
    for _ in range(int(os.environ.get("TRIES", 1 if CONTROL else 5))):
        deleted.clear()
        wrong, figure = attempt()
        if wrong:
            break
    return wrong, figure
