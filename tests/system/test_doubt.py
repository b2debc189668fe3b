"""A host that dies together with every node, and does not come back."""

import json
import os

import nbd

from lab.harness.web import get, respond


def test_later_moments_wait_for_the_host_or_for_an_operator(lab):
    lab.create_group("g")
    host = lab.protect("g/v")
    data = os.urandom(4096)
    client = nbd.NBD()
    client.connect_uri(host.uri("g/v"))
    client.pwrite(data, 0)
    name = lab.json("volume", "list", "g")[0]["host"]
    assert "no group waits" in lab.varve("give-up", name, "--yes", expect=1).stderr
    host.kill()
    nodes = lab.names("node")
    lab.kill(*nodes)
    for node in nodes:
        lab.start(node)

    def restore(point, *options):
        folder = lab.fresh_path("restored")
        result = lab.json("restore", point, "--to", folder, *options)
        assert (folder / "v.img").read_bytes()[: len(data)] == data
        return result

    proven = restore("g@latest")
    assert not proven["unproven"] and "the last proven moment" in proven["warnings"][0]
    refusal = lab.try_restore("g@-1ms", lab.fresh_path("refused"), expect=4).stderr
    assert f"varve give-up {name}" in refusal and proven["time"] in refusal

    assert "lack writes that were acknowledged" in lab.varve("give-up", name, expect=2).stderr
    (group,) = lab.json("give-up", name, "--yes")["groups"]
    assert group["proven_until"] == proven["time"]
    later = f"g@{group['newest_point']}"
    assert restore(later)["unproven"] and restore(later, "--from-store", lab.kit)["unproven"]
    token = lab.varve("token", "--role", "operator").stdout.strip()
    shown = json.loads(get(lab, "/api/v1/groups/g/point?at=latest", token)[1])
    assert shown["unproven"] and "is unproven" in shown["warnings"][0]
    assert "Earlier writes may be missing" in shown["warnings"][0]
    headers = respond(lab, "/api/v1/groups/g/images/v?at=latest", token)[1]
    assert "-unproven.img" in headers["content-disposition"] and "is unproven" in headers["varve-warnings"]
    assert "is unproven" in lab.varve("drill", "g", "--", "true").stderr
    assert "give-up-host" in lab.varve("audit").stdout
