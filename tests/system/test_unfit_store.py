"""A store that has no multipart uploads."""

import os
from contextlib import ExitStack

from lab.harness.exports import free_port
from lab.harness.programs import Background, MiB, wait_until
from tests.system.test_mirror import point_at_mirror
from tests.system.test_repeated_uploads import Gateway, Relay

REFUSAL = b"<Error><Code>NotImplemented</Code></Error>"
KEYS = {"VARVE_STORE_ACCESS_KEY": "tester", "VARVE_STORE_SECRET_KEY": "secret"}


class WithoutMultipart(Relay):
    def do_POST(self):
        if "?uploads" not in self.path:
            return self.relay()
        self.send_response_only(501)
        self.send_header("Content-Length", len(REFUSAL))
        self.end_headers()
        return self.wfile.write(REFUSAL)


def test_it_is_refused_and_left_through_a_mirror(make_lab, folder):
    """The cluster has its stamps from before, as after an upgrade."""
    first, fit = free_port(), free_port()
    with ExitStack() as stack:
        for port in (first, fit):
            log = folder / f"{port}.log"
            command = ("varve-lab", "s3", folder / str(port), f"--port={port}", "--store-latency=0ms-2ms")
            stack.enter_context(Background(*command, "--store-errors=0", log=log, env=os.environ | KEYS))
            wait_until(lambda: "http://" in log.read_text(), "the store")
        gateway = Gateway(first)
        stack.callback(gateway.shutdown)
        lab = make_lab(
            store=f"http://127.0.0.1:{gateway.server_port}/varve/first",
            env={"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "secret"},
        )
        lab.create_group("g")
        host = lab.protect("g/v", size=MiB)
        lab.wait("g", "shipped")
        lab.kill(*lab.names("node"))
        gateway.RequestHandlerClass = WithoutMultipart
        lab.start_together(*lab.names("node"))
        lab.load(host, bytes="1MB").wait()
        point = lab.bookmark("g", "unshipped")

        unfit, nodes = f"http://127.0.0.1:{gateway.server_port}/varve/new", lab.processes("node")
        creation = ("cluster", "create", lab.dir / "site", "--store", unfit, "--journal-size=128MiB")
        creation += (*(f"{node['name']}={node['address']}" for node in nodes),)
        creation += (*(f"--etcd={member['address']}" for member in lab.processes("etcd")),)
        mirror = ("mirror", "--once", "--from-store", lab.kit, "--kit")
        lab.env |= KEYS
        for refused in (
            creation,
            (*mirror, lab.dir / "unfit.toml", "--to", unfit),
            ("adopt", "--yes"),
            ("gc",),
        ):
            assert "no multipart uploads" in lab.varve(*refused, expect=1).stderr
        assert (
            "no multipart uploads" in lab.varve("doctor", config=lab.root / "cluster.toml", expect=1).stdout
        )
        assert lab.varve("wait", "g", "--shipped", "--timeout=3s", expect=None).returncode != 0

        lab.varve(*mirror, lab.dir / "mirror.toml", "--to", f"http://127.0.0.1:{fit}/varve")
        point_at_mirror(lab)
        assert lab.json("adopt", "--yes")["losses"] == {}
        lab.wait("g", "shipped")
        lab.kit = lab.dir / "mirror.toml"
        lab.assert_exact(point, from_store=True)
