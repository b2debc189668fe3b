"""A drain ends, or says why it cannot."""

import os
import sys
from pathlib import Path

import pytest

from lab.harness.estate import Lab
from lab.harness.programs import run, wait_until


def test_a_drain_that_can_no_longer_end_says_so(make_lab):
    lab = make_lab(nodes=4)
    lab.create_group("g", copies=3)
    holders = lab.group("g")["journal_nodes"]
    (spare,) = set(lab.names("node")) - set(holders)
    lab.kill(spare)
    drain = lab.start_varve("node", "drain", holders[0])
    wait_until(lambda: any("drain" in node["state"] for node in lab.json("node", "list")), "the drain")
    lab.varve("node", "remove", spare, "--yes")
    assert drain.process.wait(120) == 1
    assert "too few for the copies of g" in drain.log.read_text()


def drain_a_node_without_etcd(folder):
    run("ip", "link", "set", "lo", "up")
    with Lab(folder) as lab:
        lab.kill("node3")
        lab.start("node3", group=52000)
        lab.create_group("g")
        lab.varve("group", "move", "g", "node1", "node3")
        lab.protect("g/v").client("g/v").pwrite(b"saved", 0)
        ports = ",".join(str(port) for member in lab.processes("etcd") for port in member["ports"])
        rule = f"meta skgid 52000 tcp dport {{ {ports} }} reject with tcp reset"
        run("nft", f"table ip t {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}")
        lab.varve("node", "drain", "node3", "--timeout=3m")
        lab.kill("node3")
        group = lab.group("g")
        assert "node3" not in group["journal_nodes"]
        assert (lab.restore("g@latest") / "v.img").read_bytes()[:5] == b"saved"


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a network namespace")
def test_a_node_without_etcd_is_drained(folder):
    script = f"from tests.system.test_draining import *; drain_a_node_without_etcd(Path('{folder}'))"
    run("unshare", "--net", sys.executable, "-c", script, cwd=Path(__file__).parents[2], timeout=500)
