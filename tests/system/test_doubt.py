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
    for source in ((), ("--from-store", lab.kit)):
        refusal = lab.varve("restore", later, "--to", lab.fresh_path("refused"), *source, expect=4).stderr
        assert "--unproven" in refusal and proven["time"] in refusal
        assert restore(later, "--unproven", *source)["unproven"]
        assert restore("g@latest", *source)["time"] == proven["time"]
    for moving in ("g@latest", "g@-1ms"):
        lab.try_restore(moving, lab.fresh_path("refused"), unproven=True, expect=2)
    assert f"restore {later} --unproven" in lab.varve("audit").stdout
    token = lab.varve("token", "--role", "operator").stdout.strip()
    query = f"?at={group['newest_point']}"
    assert "unproven" in json.loads(get(lab, f"/api/v1/groups/g/point{query}", token)[1])["error"]
    shown = json.loads(get(lab, f"/api/v1/groups/g/point{query}&unproven=true", token)[1])
    assert shown["unproven"] and "is unproven" in shown["warnings"][0]
    headers = respond(lab, f"/api/v1/groups/g/images/v{query}&unproven=true", token)[1]
    assert "-unproven.img" in headers["content-disposition"] and "is unproven" in headers["varve-warnings"]
    assert lab.json("drill", "g", "--", "true")["time"] == proven["time"]
    assert "give-up-host" in lab.varve("audit").stdout
