"""A revocation holds, and nothing outlives the credential that made it."""

import http.client
import json
import random
import shutil
import ssl
import struct
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import psutil
import pytest

from lab.harness.programs import BIN, VARVE, MiB, run, wait_until
from lab.harness.web import authority, get


def as_founder(lab, *arguments, **options):
    return lab.varve(*arguments, config=lab.root / "cluster.toml", **options)


def enrol(lab, name, valid="730d"):
    """Gives an operator's config, and its certificate's id."""
    config = lab.fresh_path(name).with_suffix(".toml")
    made = as_founder(lab, "enrol", "operator", name, "--valid", valid, "--out", config, "--json")
    return config, json.loads(made.stdout)["id"]


def gets_in(lab, config):
    """At each node."""
    addresses = [node["address"] for node in lab.processes("node")]
    asked = [("group", "list", "--set", f"cluster.nodes={address}") for address in addresses]
    return [lab.varve(*ask, config=config, expect=None).returncode == 0 for ask in asked]


def recover_etcd(lab):
    site = lab.names("node") + lab.names("etcd")
    lab.kill(*site)
    for name in site:
        shutil.rmtree(lab.data_dir(name))
    lab.lab("up")
    lab.varve("adopt", "--yes")


def test_revocations_outlast_etcd_and_reach_configs_that_it_has_forgotten(lab):
    lab.create_group("g")
    lab.protect("g/v")
    lab.wait("g", "shipped")
    (bob, _), (lost, lost_id), (kept, _), (carol, _) = (
        enrol(lab, name) for name in ("bob", "ann", "ann", "carol")
    )
    lab.varve("credentials", "revoke", "bob", "--yes")
    trusted_again, _ = enrol(lab, "bob")
    lab.varve("credentials", "revoke", lost_id, "--yes")
    recover_etcd(lab)

    assert {each["name"] for each in lab.json("credentials", "list") if each["revoked"]} == {"ann", "bob"}
    for config in (bob, lost):
        wait_until(lambda: not any(gets_in(lab, config)), "a refusal")
    for config in (trusted_again, kept, carol):
        wait_until(lambda: all(gets_in(lab, config)), "an answer")

    # Only her renewed certificate is on the list.
    shutil.copy(carol, earlier := lab.dir / "earlier.toml")
    as_founder(lab, "credentials", "renew", carol)
    lab.varve("credentials", "revoke", "carol", "--yes")
    wait_until(lambda: not any(gets_in(lab, earlier)), "a refusal")
    assert "revoked" in as_founder(lab, "credentials", "renew", earlier, expect=1).stderr
    for nobody, code in (("", 1), ("founder", 2)):
        lab.varve("credentials", "revoke", nobody, "--yes", expect=code)
    assert all(gets_in(lab, kept))


def test_the_nodes_disks_keep_a_revocation_that_the_bucket_cannot_give(lab, bucket_of):
    lab.create_group("g")
    lab.protect("g/v")
    lab.wait("g", "shipped")
    enrol(lab, "bob")
    lab.varve("credentials", "revoke", "bob", "--yes")
    wait_until(lambda: list(lab.data_dir("node1").glob("journal/revoked-*[0-9A-F]")), "node1 to keep it")
    lab.kill(*lab.names("node"), *lab.names("etcd"))
    for member in lab.names("etcd"):
        shutil.rmtree(lab.data_dir(member))
    stored = lab.data_dir("store") / "objects/varve"
    keys = [
        str(each.relative_to(stored))[: -len("+object")] for each in stored.glob("revocations/*/*+object")
    ]
    bucket = bucket_of(lab)
    for key in keys:
        bucket.put_object(Key=key, Body=b"rotten")
    lab.lab("up")
    founder = lab.root / "cluster.toml"
    lab.varve("adopt", "--yes", config=founder)

    def is_in_doubt():
        attention = lab.json("status", config=founder)["attention"]
        return "revocations-unread" in [entry["cause"] for entry in attention]

    listed = lab.json("credentials", "list", config=founder)
    assert [each["name"] for each in listed if each["revoked"]] == ["bob"]
    wait_until(is_in_doubt, "status to say why people are shut out")
    for key in keys:
        bucket.Object(key).delete()
    wait_until(lambda: not is_in_doubt(), "the doubt to end")


def test_a_token_ends_with_its_makers_certificate_unless_that_is_renewed(shared_lab):
    lab, configs, ids, tokens = shared_lab, {}, {}, {}
    for name, valid in (("revoked", "730d"), ("renewed", "20s"), ("expired", "20s")):
        configs[name], ids[name] = enrol(lab, name, valid)
        tokens[name] = lab.varve("token", "--valid", "729d", config=configs[name]).stdout.strip()
        assert get(lab, "/api/v1/session", tokens[name])[0] == 200
    as_founder(lab, "credentials", "renew", configs["renewed"])
    lab.varve("credentials", "revoke", ids["revoked"], "--yes")
    for name in ("revoked", "expired"):
        wait_until(
            lambda: get(lab, "/api/v1/session", tokens[name])[0] == 401,
            f"the {name} one's refusal",
            pause=0.5,
        )
    assert get(lab, "/api/v1/session", tokens["renewed"])[0] == 200
    token = lab.varve("token", config=enrol(lab, "expired")[0]).stdout.strip()
    assert [get(lab, "/api/v1/session", each)[0] for each in (token, tokens["expired"])] == [200, 401]


def test_a_revocation_holds_at_once_but_succeeds_only_when_the_bucket_has_it(lab):
    config, _ = enrol(lab, "bob")
    lab.set_store(errors=1)
    assert "lost with etcd" in lab.varve("credentials", "revoke", "bob", "--yes", expect=3).stderr
    wait_until(lambda: not any(gets_in(lab, config)), "a refusal")
    lab.set_store(errors=0)
    wait_until(
        lambda: lab.varve("credentials", "revoke", "bob", "--yes", expect=None).returncode == 0, "the bucket"
    )
    assert list((lab.data_dir("store") / "objects/varve/revocations").rglob("*+object"))


def test_a_download_ends_with_its_token(shared_lab):
    lab, size = shared_lab, 64 * MiB
    lab.create_group("g")
    lab.primary("g/v").write_bytes(random.randbytes(MiB) * (size // MiB))
    lab.protect("g/v")
    token = lab.varve("token", config=enrol(lab, "leaver")[0]).stdout.strip()
    trust = ssl.create_default_context(cadata=authority(lab))
    connection = http.client.HTTPSConnection("127.0.0.1", lab.process("node3")["ports"][1], context=trust)
    connection.request(
        "GET", "/api/v1/groups/g/images/v?at=latest", headers={"Authorization": f"Bearer {token}"}
    )
    download = connection.getresponse()
    assert download.status == 200 and len(download.read(MiB)) == MiB
    lab.varve("credentials", "revoke", "leaver", "--yes")
    wait_until(lambda: get(lab, "/api/v1/groups", token)[0] == 401, "node3 to refuse the token")
    time.sleep(1.5)  # A download checks its token once a second.
    with pytest.raises((http.client.IncompleteRead, OSError)):
        download.read()


def connections_to_etcd(lab, node):
    """One to each of the members' ports, for clients and for Raft, with that node's certificate."""
    config = tomllib.loads(Path(lab.process(node)["config"]).read_text())["etcd"]
    (pem := lab.fresh_path("etcd.pem")).write_text(config["certificate"] + config["key"])
    context = ssl.create_default_context(cadata=config["ca"])
    context.load_cert_chain(pem)
    members = tomllib.loads(Path(lab.processes("etcd")[0]["config"]).read_text())["etcd"]
    addresses = members["endpoints"] + members["peers"]
    return [http.client.HTTPSConnection(address, context=context, timeout=60) for address in addresses]


def is_answered(connection):
    try:
        connection.request("GET", "/version")
        reply = connection.getresponse()
        return reply.read() != b"" and reply.status == 200
    except (OSError, http.client.HTTPException):
        connection.close()
        return False


def ports_that_admit(lab, node):
    def admits(connection):
        with closing(connection):
            return is_answered(connection)

    return sum(map(admits, connections_to_etcd(lab, node)))


def test_a_revoked_nodes_open_connections_to_etcd_end_though_a_companion_is_paused(lab):
    lab.stopped.add("node3")
    lab.create_group("g")
    client = lab.protect("g/v").client("g/v")
    wait_until(lambda: "node3" in {each["name"] for each in lab.json("credentials", "list")}, "its listing")
    connections = connections_to_etcd(lab, "node3")
    wait_until(lambda: all(map(is_answered, connections)), "every member to answer")
    members = [each["pid"] for each in lab.processes("etcd")]
    (companion,) = psutil.Process(members[0]).children()
    companion.suspend()
    lab.varve("credentials", "revoke", "node3", "--yes")
    wait_until(lambda: not any(map(is_answered, connections)), "etcd to close them")

    client.pwrite(b"after", 0)
    lab.create_group("later")
    assert [each["pid"] for each in lab.processes("etcd")] == members


def test_etcd_refuses_a_revoked_node_also_on_a_new_disk(lab):
    lab.stopped.add("node3")
    wait_until(lambda: "node3" in {each["name"] for each in lab.json("credentials", "list")}, "its listing")
    wait_until(lambda: ports_that_admit(lab, "node3") == 6, "every member to answer")
    member = lab.names("etcd")[0]
    (companion,) = psutil.Process(lab.process(member)["pid"]).children()
    lab.varve("credentials", "revoke", "node3", "--yes")
    wait_until(lambda: ports_that_admit(lab, "node3") == 0, "etcd to refuse it")

    lab.kill(member)
    wait_until(lambda: not companion.is_running() or companion.status() == "zombie", "its companion to end")
    shutil.rmtree(lab.data_dir(member))
    lab.start(member)
    wait_until(lambda: ports_that_admit(lab, "node1") == 6, "every member to answer")
    wait_until(lambda: ports_that_admit(lab, "node3") == 0, "etcd to refuse it")


def test_etcd_refuses_a_renewed_config_that_its_node_has_not_started_on(lab):
    lab.stopped.add("node3")
    as_founder(lab, "credentials", "renew", lab.process("node3")["config"])
    wait_until(lambda: ports_that_admit(lab, "node3") == 6, "every member to answer")
    lab.varve("credentials", "revoke", "node3", "--yes")
    wait_until(lambda: ports_that_admit(lab, "node3") == 0, "etcd to refuse it")


def test_etcd_refuses_a_config_that_was_renewed_while_no_node_answered(lab):
    lab.create_group("g")
    lab.protect("g/v")
    lab.wait("g", "shipped")
    lab.stopped.add("node3")
    lab.kill(*lab.names("node"))
    as_founder(lab, "credentials", "renew", lab.process("node3")["config"])
    for node in ("node1", "node2"):
        lab.start(node)
    wait_until(lambda: ports_that_admit(lab, "node3") == 6, "every member to answer")
    lab.varve("credentials", "revoke", "node3", "--yes")
    wait_until(lambda: ports_that_admit(lab, "node3") == 0, "etcd to refuse it")


def test_renewals_at_once_while_no_node_answers_are_all_listed(lab):
    lab.create_group("g")
    lab.protect("g/v")
    lab.wait("g", "shipped")
    copies = [shutil.copy(lab.process("node3")["config"], lab.fresh_path("node3.toml")) for _ in range(8)]
    lab.kill(*lab.names("node"))
    with ThreadPoolExecutor(len(copies)) as pool:
        renewals = pool.map(lambda copy: as_founder(lab, "credentials", "renew", copy, "--json"), copies)
        renewed = {json.loads(done.stdout)["id"] for done in renewals}
    lab.start_together(*lab.names("node"))
    wait_until(lambda: renewed <= {each["id"] for each in lab.json("credentials", "list")}, "their listing")


def test_a_node_is_trusted_again_though_its_renewal_seems_older_than_its_revocation(lab, folder):
    lab.stopped.add("node3")
    wait_until(lambda: "node3" in {each["name"] for each in lab.json("credentials", "list")}, "its listing")
    lab.varve("credentials", "revoke", "node3", "--yes")
    wait_until(lambda: not lab.process("node3")["pid"], "it to stop")
    (step := folder / "step").write_bytes(struct.pack("q", -600))
    behind = lab.env | {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)}
    renew = ("credentials", "renew", "--trust-again", lab.process("node3")["config"])
    run(VARVE, "--config", lab.root / "cluster.toml", *renew, env=behind)
    lab.start("node3")
    lab.create_group("g", copies=3)
    wait_until(lambda: "node3" in lab.group("g")["journal_nodes"], "it to hold a copy")


def test_an_etcd_member_does_not_outlive_the_process_that_keeps_the_revoked_out(lab):
    lab.stopped.add("etcd1")
    wait_until(lambda: ports_that_admit(lab, "node1") == 6, "every member to answer")
    (companion,) = psutil.Process(lab.process("etcd1")["pid"]).children()
    companion.kill()
    wait_until(lambda: not lab.process("etcd1")["pid"], "the member to stop")
    lab.start("etcd1")
    wait_until(lambda: ports_that_admit(lab, "node1") == 6, "every member to answer")


def test_a_revoked_node_stops_and_says_why_until_it_is_renewed(lab):
    lab.stopped.add("node3")
    wait_until(lambda: "node3" in {each["name"] for each in lab.json("credentials", "list")}, "its listing")
    lab.varve("credentials", "revoke", "node3", "--yes")
    wait_until(lambda: not lab.process("node3")["pid"], "it to stop")
    assert "has been revoked" in (lab.root / "logs/node3.log").read_text()
    status = lab.json("status")
    assert [node["name"] for node in status["nodes"] if node["state"] != "up"] == ["node3"]
    assert "node-down" in [entry["cause"] for entry in status["attention"]]

    renew = ("credentials", "renew", lab.process("node3")["config"])
    assert "was revoked" in as_founder(lab, *renew, expect=1).stderr
    as_founder(lab, *renew, "--trust-again")
    lab.start("node3")
    lab.create_group("g", copies=3)
    lab.protect("g/v")
    wait_until(lambda: "node3" in lab.group("g")["journal_nodes"], "it to hold a copy")
