"""What etcd's members say of their own load."""

import re
import ssl
import tempfile
import tomllib
from pathlib import Path
from urllib.request import urlopen


def etcd_requests(node_config: Path) -> float:
    """How many requests all members have had since they started."""
    etcd = tomllib.loads(node_config.read_text())["etcd"]
    context = ssl.create_default_context(cadata=etcd["ca"])
    with tempfile.NamedTemporaryFile("w") as identity:
        print(etcd["certificate"], etcd["key"], file=identity, flush=True, sep="\n")
        context.load_cert_chain(identity.name)
    pages = (urlopen(f"https://{member}/metrics", context=context).read() for member in etcd["endpoints"])
    return sum(map(float, re.findall(rb"^grpc_server_started_total\S* (\S+)$", b"".join(pages), re.M)))
