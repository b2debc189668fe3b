"""A connection to etcd is opened with a node's certificate, and the node is then revoked. New connections are
refused, but the open one still reads the cluster's keys.

Right: it is closed. CONTROL=1 connects again.
"""

import base64
import http.client
import json
import os
import ssl
import time
import tomllib

from case_lab import Lab, main


def connect(lab, node):
    config = tomllib.loads((lab.home / f"config/{node}.toml").read_text())["etcd"]
    (lab.dir / "etcd.pem").write_text(config["certificate"] + config["key"])
    context = ssl.create_default_context(cadata=config["ca"])
    context.check_hostname = False
    context.load_cert_chain(lab.dir / "etcd.pem")
    return http.client.HTTPSConnection(lab.processes()[lab.etcd[0]]["address"], context=context, timeout=10)


def count_keys(connection):
    everything = base64.b64encode(b"\0").decode()
    request = {"key": everything, "range_end": everything, "count_only": True}
    try:
        connection.request("POST", "/v3/kv/range", json.dumps(request))
        return int(json.load(connection.getresponse()).get("count", 0))
    except OSError:
        return 0


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0") as lab:
        node = lab.nodes[2]
        while node not in lab.varve("credentials", "list").stdout:
            time.sleep(0.2)
        connection = connect(lab, node)
        assert count_keys(connection)
        lab.varve("credentials", "revoke", node, "--yes")
        time.sleep(10)
        assert not count_keys(connect(lab, node)), "a new connection was let in"
        keys = count_keys(connect(lab, node) if os.environ.get("CONTROL") else connection)
        return keys, f"10 s after the revocation, the connection sees {keys} keys"
