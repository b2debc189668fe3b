"""What etcd's members say of their own load."""

import re
import ssl
import tempfile
import tomllib
from pathlib import Path
from urllib.request import urlopen


def reach_etcd(node_config: Path) -> tuple[list[str], ssl.SSLContext]:
    """Its members' addresses, and the node's credentials for them."""
    etcd = tomllib.loads(node_config.read_text())["etcd"]
    context = ssl.create_default_context(cadata=etcd["ca"])
    with tempfile.NamedTemporaryFile("w") as identity:
        print(etcd["certificate"], etcd["key"], file=identity, flush=True, sep="\n")
        context.load_cert_chain(identity.name)
    return etcd["endpoints"], context


def etcd_requests(node_config: Path) -> float:
    """How many requests all members have had since they started."""
    members, context = reach_etcd(node_config)
    pages = (urlopen(f"https://{member}/metrics", context=context).read() for member in members)
    return sum(map(float, re.findall(rb"^grpc_server_started_total\S* (\S+)$", b"".join(pages), re.M)))
