"""Roles, enrolment, renewal, revocation and the audit log."""

import socket
import ssl
import tomllib
from pathlib import Path

import nbd
import pytest

from lab.harness.programs import wait_until


@pytest.fixture(scope="module")
def lab(shared_lab):
    shared_lab.create_group("g")
    shared_lab.protect("g/v")
    shared_lab.bookmark("g", "b")
    return shared_lab


def as_founder(lab, *arguments, **options):
    return lab.varve(*arguments, config=lab.root / "cluster.toml", **options)


def enrol(lab, role, name, *arguments):
    config = lab.dir / f"{name}.toml"
    as_founder(lab, "enrol", role, name, "--out", config, *arguments)
    return config


def test_each_role_may_do_its_part_and_no_more(lab):
    roles = {role: enrol(lab, role, f"a-{role}") for role in ("host", "viewer", "operator")}
    groups = lab.dir / "groups.toml"
    groups.write_text('[[group]]\nname = "by-role"')
    for command, allowed in {
        ("status",): {"viewer", "operator"},
        ("group", "show", "g"): {"viewer", "operator"},
        ("bookmark", "list", "g"): {"viewer", "operator"},
        ("export",): {"viewer", "operator"},
        ("apply", groups, "--dry-run"): {"viewer", "operator"},
        ("apply", groups): set(),
        ("token",): {"viewer", "operator"},
        ("token", "--role", "operator"): {"operator"},
        ("restore", "g@b", "--to", lab.dir / "by-role"): {"operator"},
        ("token", "--role", "admin"): set(),
        ("group", "set", "g", "--copies", "3"): set(),
        ("group", "delete", "g", "--yes"): set(),
        ("node", "drain", "node1"): set(),
        ("credentials", "revoke", "admin", "--yes"): set(),
        ("audit",): set(),
    }.items():
        for role, config in roles.items():
            lab.varve(*command, config=config, expect=0 if role in allowed else 1)
    assert "cluster file" in lab.varve("enrol", "admin", "another", expect=2).stderr


def test_restores_deletions_and_policy_changes_are_audited(lab):
    lab.create_group("audited")
    lab.varve("group", "set", "audited", "--keep-all", "1h", "--yes")
    lab.varve("restore", "g@b", "--to", lab.dir / "audited", config=enrol(lab, "operator", "olga"))
    lab.varve("group", "delete", "audited", "--yes")
    entries = [(entry["name"], entry["action"], entry["detail"]) for entry in lab.json("audit", "-n", "5")]
    assert [entry[1] for entry in entries[:3]] == ["create-group", "set-policy", "issue-certificate"]
    assert entries[3:] == [("olga", "read-history", "restore g@b"), ("admin", "delete-group", "audited")]


def test_the_command_that_bisect_runs_is_not_audited(lab):
    lab.varve("bisect", "g", "--good", "b", "--bad", "latest", "--", "true", "hush", expect=None)
    wait_until(lambda: "bisect g" in lab.varve("audit").stdout, "the entry")
    assert "hush" not in lab.varve("audit").stdout


def keep_an_entry_on_a_disk(lab):
    """Leaves the nodes and etcd down, and returns each node's file of waiting entries."""
    lab.create_group("g")
    lab.protect("g/v")
    lab.wait("g", "shipped")
    lab.kill(*lab.names("etcd"))
    lab.restore("g@latest")
    nodes = lab.names("node")
    kept = [lab.data_dir(node) / "journal/audit.pending" for node in nodes]
    wait_until(lambda: any(b"restore g@latest" in each.read_bytes() for each in kept), "a disk to have it")
    lab.kill(*nodes)
    return kept


def test_a_read_while_etcd_is_down_is_audited_though_its_node_is_killed(make_lab):
    lab = make_lab()
    kept = keep_an_entry_on_a_disk(lab)
    lab.start_together(*lab.names("etcd"), *lab.names("node"))
    wait_until(lambda: "restore g@latest" in lab.varve("audit", expect=None).stdout, "the entry")
    wait_until(lambda: not any(b"restore" in each.read_bytes() for each in kept), "the disks to let it go")


def test_a_waiting_audit_entry_that_has_rotted_is_not_believed(make_lab):
    lab = make_lab()
    kept = keep_an_entry_on_a_disk(lab)
    for file in kept:
        file.write_bytes(file.read_bytes().replace(b"restore g@", b"restore f@"))
    lab.start_together(*lab.names("etcd"), *lab.names("node"))
    wait_until(lambda: not any(b"restore" in each.read_bytes() for each in kept), "the disks to let it go")
    assert "restore f@" not in lab.varve("audit").stdout


def test_a_revoked_name_is_refused_everywhere_and_cannot_be_renewed(lab):
    config = enrol(lab, "viewer", "leaver")
    lab.varve("token", config=config)
    lab.varve("credentials", "revoke", "leaver", expect=2)
    revoked = lab.json("credentials", "revoke", "leaver", "--yes")
    assert sorted(each["kind"] for each in revoked) == ["certificate", "token"]
    for node in lab.processes("node"):
        ask = ("status", "--set", f"cluster.nodes={node['address']}")
        wait_until(lambda: lab.varve(*ask, config=config, expect=None).returncode == 1, "a refusal")
    assert "revoked" in as_founder(lab, "credentials", "renew", config, expect=1).stderr


def test_a_running_splitter_takes_up_its_renewed_certificate(lab):
    lab.create_group("renewed")
    config = enrol(lab, "host", "db7", "--valid", "1d")
    host = lab.protect("renewed/v", config=config)
    [old] = [each["id"] for each in lab.json("credentials", "list") if each["name"] == "db7"]
    assert "db7's expires in" in lab.varve("doctor").stdout
    as_founder(lab, "credentials", "renew", config)
    wait_until(lambda: "renewed certificate" in host.log.read_text(), "the splitter to notice")
    lab.varve("credentials", "revoke", old, "--yes")
    client = nbd.NBD()
    client.connect_uri(host.uri("renewed/v"))
    client.pwrite(b"after", 0)
    assert (lab.restore("renewed@latest") / "v.img").read_bytes().startswith(b"after")
    assert "db7" not in lab.varve("doctor").stdout


def test_a_renewal_ends_no_warning_until_it_is_in_service(lab):
    lab.create_group("late")
    config, copy = enrol(lab, "host", "db8", "--valid", "1d"), lab.dir / "copy.toml"
    lab.protect("late/v", config=config)

    def listed():
        return next(each for each in lab.json("host", "list") if each["name"] == "db8")

    wait_until(lambda: listed()["version"], "its announcement")
    expires = listed()["certificate_expires"]
    copy.write_text(config.read_text())
    as_founder(lab, "credentials", "renew", copy)
    lab.varve("doctor", config=copy)
    assert "db8's expires in" in lab.varve("doctor").stdout
    assert listed()["certificate_expires"] == expires
    copy.replace(config)
    wait_until(lambda: "db8" not in lab.varve("doctor").stdout, "the warning to end")
    assert listed()["certificate_expires"] > expires


def certificate_at(lab, port):
    """The one that the process shows to a new connection."""
    tls = lab.data_dir("etcd1") / "tls"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(tls / "member.pem")
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=60)) as connection:
        return connection.getpeercert(binary_form=True)


def test_renewals_of_a_node_and_an_etcd_member_count_once_in_place_and_need_no_restart(lab):
    processes = {name: lab.process(name) for name in ("node2", "etcd2")}
    configs = {name: Path(process["config"]) for name, process in processes.items()}

    def warnings():
        if (status := lab.json("status"))["etcd"] != "up":
            return None  # Such a report knows of no certificate.
        found = [each for each in status["attention"] if each["cause"] == "certificate-expiring"]
        return {subject.split("/")[0] for each in found for subject in each["subjects"]} & {"node2", "etcd"}

    def renewed_copy(name, *arguments):
        copy = lab.dir / f"renewed-{name}.toml"
        copy.write_text(configs[name].read_text())
        as_founder(lab, "credentials", "renew", copy, *arguments)
        return copy

    for name, config in configs.items():
        renewed_copy(name, "--valid", "1d").replace(config)
    wait_until(lambda: warnings() == {"node2", "etcd"}, "both warnings")
    copies = {name: renewed_copy(name) for name in configs}
    assert "node2's expires in" in lab.varve("doctor", expect=None).stdout
    wait_until(lambda: warnings() == {"node2", "etcd"}, "the warnings to stay")

    for name, copy in copies.items():
        copy.replace(configs[name])
    wait_until(lambda: warnings() == set(), "the warnings to end")
    for name, section, port in (("node2", "tls", 1), ("etcd2", "etcd", 0)):
        pem = tomllib.loads(configs[name].read_text())[section]["certificate"]
        assert certificate_at(lab, processes[name]["ports"][port]) == ssl.PEM_cert_to_DER_cert(pem)

    wait_until(lambda: lab.varve("doctor", expect=None).returncode == 0, "a healthy cluster")
    assert {name: lab.process(name)["pid"] for name in processes} == {
        name: process["pid"] for name, process in processes.items()
    }


def test_a_node_and_an_etcd_member_run_on_renewed_certificates(lab):
    for name in ("etcd1", "node1"):
        as_founder(lab, "credentials", "renew", lab.process(name)["config"])
        lab.kill(name)
        lab.start(name)
    wait_until(lambda: as_founder(lab, "doctor", expect=None).returncode == 0, "a healthy cluster")
