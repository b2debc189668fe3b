"""Each change of what needs attention reaches the webhook, signed and in order."""

import base64
import hmac
import http.server
import json
import re
from pathlib import Path

import pytest

from lab.harness.programs import MiB, wait_until
from lab.harness.web import serve_https

CHECK = re.search(r"```python\n(.*?)```", (Path(__file__).parents[2] / "docs/webhook.md").read_text(), re.S)[
    1
]


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body, status = self.rfile.read(int(self.headers["content-length"])), self.server.status
        self.server.calls.append((status, self.headers, body))
        self.send_response(status)
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def receiver(folder):
    with serve_https(Receiver, folder) as server:
        server.calls, server.status, server.certificate = [], 204, folder / "server.pem"
        yield server


def test_changes_outlast_a_failing_receiver_the_sender_and_etcd(lab, receiver):
    url = f"https://127.0.0.1:{receiver.server_port}/sesame"
    lab.create_group("g")
    host = lab.protect("g/v", size=MiB)

    def told(status=204):
        events = [json.loads(body) for answered, _, body in receiver.calls if answered == status]
        return [
            (each["change"], each["cause"], event["id"])
            for event in events
            for each in event.get("changes", ())
        ]

    def hear(change, cause, status=204):
        def find():
            return next((each for each in told(status) if each[:2] == (change, cause)), None)

        return wait_until(find, f"{cause} to be {change}", timeout=180)

    def is_called_failing():
        return "webhook-failing" in {each["cause"] for each in lab.json("status")["attention"]}

    assert "no webhook" in lab.varve("webhook", "test", expect=1).stderr
    lab.varve("webhook", "set", "file:///nothing", expect=2)
    lab.varve("webhook", "set", url, config=lab.host_config, expect=1)
    lab.varve("webhook", "set", url)
    assert "certificate" in lab.varve("webhook", "test", expect=1).stderr and not receiver.calls
    secret = lab.json("webhook", "set", url, "--ca", receiver.certificate)["secret"]
    lab.varve("webhook", "test")

    receiver.status = 503
    host.stop()
    refused = hear("raised", "splitter-stopped", 503)
    wait_until(lambda: "503" in lab.json("webhook", "show")["trouble"], "the trouble to show")
    wait_until(is_called_failing, "status to say so")
    lab.kill("node1")
    receiver.status = 204
    assert hear("raised", "splitter-stopped") == refused
    host.start()
    assert told().index(refused) < told().index(hear("raised", "node-down"))
    hear("resolved", "splitter-stopped")
    wait_until(lambda: not is_called_failing(), "that warning to end")
    assert "webhook-failing" not in {cause for _, cause, _ in told()}
    said = lab.varve("audit").stdout
    assert (
        "set-webhook" in said and "sesame" not in said and secret not in lab.varve("webhook", "show").stdout
    )

    lab.kill(*lab.names("etcd"))
    hear("raised", "etcd-down")
    assert "node-down" in {each["cause"] for each in json.loads(receiver.calls[-1][2])["attention"]}
    for _, headers, body in receiver.calls:
        names = {"base64": base64, "hmac": hmac, "secret": secret, "headers": headers, "body": body}
        exec(CHECK, names)
        assert names["is_genuine"] and json.loads(body)["id"] == headers["webhook-id"]
