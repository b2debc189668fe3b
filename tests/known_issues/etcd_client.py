"""Calls the lab's etcd as one of its nodes would."""

import json
import ssl
import tomllib
import urllib.request


def call(lab, node, member, path, request):
    config = tomllib.loads((lab.home / f"config/{node}.toml").read_text())["etcd"]
    (lab.dir / "etcd.pem").write_text(config["certificate"] + config["key"])
    context = ssl.create_default_context(cadata=config["ca"])
    context.check_hostname = False
    context.load_cert_chain(lab.dir / "etcd.pem")
    url = f"https://{lab.processes()[member]['address']}/v3/{path}"
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(url, json.dumps(request).encode(), timeout=10) as reply:
        return json.load(reply)
