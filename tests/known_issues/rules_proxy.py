"""Stands before the case's own store on loopback, and refuses what a JSON file of rules says.

  quota: BYTES      a PUT that would take the bucket past this size is refused
  archived: [KEY]   a GET of these is refused as archived
  keep: true        every key of a batch deletion fails, inside a 200
"""

import http.client
import http.server
import json
import os
import re
import sys
import urllib.parse


upstream, objects, rules_file = urllib.parse.urlparse(sys.argv[1]), sys.argv[2], sys.argv[3]


def used():
    total = 0
    for folder, _, names in os.walk(objects):
        for name in names:
            try:
                total += os.path.getsize(os.path.join(folder, name))
            except OSError:
                pass
    return total


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def answer(self, status, body, headers=()):
        self.send_response(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "connection", "transfer-encoding", "date", "server"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def refuse(self, status, code):
        self.answer(
            status, f"<Error><Code>{code}</Code><Message>by the case's rules</Message></Error>".encode()
        )

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with open(rules_file) as file:
            rules = json.load(file)
        key = self.path.split("?")[0].split("/", 2)[2:]
        if self.command == "PUT" and key and "quota" in rules and used() + len(body) > rules["quota"]:
            return self.refuse(403, "QuotaExceeded")
        if self.command == "GET" and key and key[0] in rules.get("archived", []):
            return self.refuse(403, "InvalidObjectState")
        if self.command == "POST" and rules.get("keep"):
            errors = b"".join(
                b"<Error><Key>%s</Key><Code>AccessDenied</Code></Error>" % name
                for name in re.findall(rb"<Key>(.*?)</Key>", body)
            )
            return self.answer(200, b"<DeleteResult>" + errors + b"</DeleteResult>")
        link = http.client.HTTPConnection(upstream.hostname, upstream.port)
        link.request(
            self.command, self.path, body, {n: v for n, v in self.headers.items() if n.lower() != "expect"}
        )
        reply = link.getresponse()
        self.answer(reply.status, reply.read(), reply.getheaders())
        link.close()

    do_GET = do_PUT = do_POST = do_DELETE = serve


http.server.ThreadingHTTPServer.request_queue_size = 256
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(f"http://127.0.0.1:{server.server_port}{upstream.path}", flush=True)
server.serve_forever()
