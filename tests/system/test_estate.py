"""Many hosts and groups at once: the list of hosts, filters, policies for many, and the report."""

import csv
import io
import os
import time

from lab.harness.programs import MiB, wait_until


def enrol(lab, name):
    config = lab.dir / f"{name}.toml"
    lab.varve("enrol", "host", name, "--out", config, config=lab.root / "cluster.toml")
    return config


def hosts(lab):
    return {host["name"]: host for host in lab.json("host", "list")}


def test_every_enrolled_host_is_listed_with_its_volumes_started_or_not(lab):
    lab.create_group("g")
    configs = {name: enrol(lab, name) for name in ("busy", "dead", "idle", "lost", "wrong")}
    lab.protect("g/a", "missing/b", config=configs["busy"], wait=False)
    dead = lab.protect("g/c", config=configs["dead"])
    lab.varve("credentials", "revoke", "lost", "--yes")
    state = lab.fresh_path("host")
    arguments = (
        "protect",
        "--state",
        state,
        "--listen",
        f"unix:{lab.sockets}/wrong",
        f"g/d={lab.dir}/absent",
    )
    assert lab.varve(*arguments, config=configs["wrong"], expect=None).returncode != 0
    wait_until(lambda: hosts(lab)["dead"]["version"], "its announcement")
    dead.kill()
    wait_until(lambda: hosts(lab)["dead"]["state"] == "silent", "the silence")
    for node in lab.names("node"):
        lab.kill(node)
        lab.start(node)
    wait_until(lambda: hosts(lab)["busy"]["state"] == "partly-running", "the busy host")

    listed = hosts(lab)
    states = {name: listed[name]["state"] for name in configs}
    assert states == dict(
        busy="partly-running", dead="silent", idle="never-heard", lost="revoked", wrong="failed"
    )
    assert listed["busy"]["version"] == listed["dead"]["version"] == lab.varve("--version").stdout.split()[1]
    assert (
        listed["dead"]["last_heard"] < listed["busy"]["last_heard"] and listed["idle"]["last_heard"] is None
    )
    running, failed = listed["busy"]["volumes"]
    assert running == {"name": "g/a", "state": "running", "failure": None}
    assert failed["name"] == "missing/b" and "there is no group missing" in failed["failure"]
    assert "absent" in listed["wrong"]["volumes"][0]["failure"]
    assert "there is no group missing" in lab.varve("host", "list").stdout


def test_a_volume_that_never_started_needs_attention_until_it_is_mended_or_given_up(lab):
    lab.create_group("db")
    config, wal = enrol(lab, "db7"), lab.primary("db/wal")
    wal.mkdir()
    host = lab.protect("db/data", "db/wal", config=config, wait=False)
    wait_until(lambda: lab.group("db")["state"] == "no-splitter", "the failure")
    (entry,) = lab.json("status")["attention"]
    assert entry["cause"] == "volume-failed" and "db/wal" in entry["fact"] and "db7 says" in entry["detail"]
    assert "db/wal" in lab.varve("doctor", expect=1).stdout

    def wait():
        return lab.varve("wait", "db", "--protected", "--timeout=1s", expect=3).stderr

    wait_until(lambda: "db7 cannot protect db/wal" in wait(), "the first copy of the other")
    assert lab.json("report", "--from", "-1s")["groups"][0]["verdict"].endswith("unprotected")
    assert [path.name for path in lab.restore("db@latest").iterdir()] == ["data.img"]

    host.stop()
    wal.rmdir()
    wal.write_bytes(bytes(MiB))
    host.start()
    wait_until(lambda: lab.group("db")["state"] == "protected", "both volumes")
    lab.wait("db", "protected")
    assert len(lab.group("db")["volumes"]) == 2

    absent = (
        "protect",
        "--state",
        lab.fresh_path("host"),
        "--listen",
        f"unix:{lab.sockets}/gone",
        "db/old=/nowhere",
    )
    lab.varve(*absent, config=enrol(lab, "gone"), expect=1)
    wait_until(lambda: lab.group("db")["state"] == "no-splitter", "that failure")
    lab.varve("credentials", "revoke", "gone", "--yes")
    assert lab.group("db")["state"] == "protected"


def test_a_mistyped_group_and_another_hosts_volume_need_attention(lab):
    lab.create_group("shop")
    lab.protect("shop/data", "shpo/wal", config=enrol(lab, "first"), wait=False)
    lab.wait("shop", "protected")
    (disk := lab.fresh_path("disk")).write_bytes(bytes(MiB))
    copied = (
        "protect",
        "--state",
        lab.fresh_path("host"),
        "--listen",
        f"unix:{lab.sockets}/copy",
        f"shop/data={disk}",
    )
    lab.varve(*copied, config=enrol(lab, "second"), expect=1)

    def refused():
        entries = [each for each in lab.json("status")["attention"] if each["cause"] == "volume-refused"]
        return entries and all(name in entries[0]["fact"] for name in ("shpo/wal", "shop/data"))

    wait_until(refused, "both refusals")
    assert "shpo/wal" in lab.varve("doctor", expect=None).stdout
    assert lab.group("shop")["state"] == "protected"


def test_status_filters_and_group_set_takes_many(lab):
    for group in "db-1", "db-2", "mail":
        lab.create_group(group)
    lab.protect("db-1/v", "mail/v")
    lab.protect("db-2/v", config=enrol(lab, "db7")).stop()
    lab.varve("group", "move", "mail", "node1", "node2")

    def shown(*filters):
        return [group["name"] for group in lab.json("status", *filters)["groups"]]

    wait_until(lambda: shown("--attention") == ["db-2"], "the stop")
    assert shown("db-*") == ["db-1", "db-2"]
    assert shown("--state", "no-splitter,gap") == shown("--host", "db7") == ["db-2"]
    assert shown("--state", "protected", "db-*") == ["db-1"]
    assert "mail" in shown("--node", "node1") and "mail" not in shown("--node", "node3")
    assert "0 of 3 groups" in lab.varve("status", "--state", "gap").stdout
    lab.varve("status", "--state", "protceted", expect=2)
    for typo in ("bd-*",), ("--host", "db8"), ("--node", "node9"):
        assert "there is no" in lab.varve("status", *typo, expect=1).stderr

    def policies():
        return {group["name"]: group["policy"] for group in lab.json("group", "list")}

    before = policies()
    lab.varve("group", "set", "db-*", "nothing", "--copies", 3, expect=1)
    refusal = lab.varve("group", "set", "db-*", "mail", "--keep-all", "1h", expect=2).stderr
    assert all(f"retention of {group}" in refusal for group in before) and policies() == before
    assert [each["name"] for each in lab.json("group", "set", "db-*", "db-1", "--copies", 3)] == [
        "db-1",
        "db-2",
    ]
    assert policies() == {
        name: policy | {"copies": 2 if name == "mail" else 3} for name, policy in before.items()
    }
    assert lab.json("group", "set", "mail", "--copies", 3)["name"] == "mail"


def test_the_report_keeps_lag_gaps_drills_and_shares_through_a_restart_of_every_node(lab):
    for group, size in ("007", 8 * MiB), ("quiet", 2 * MiB):
        lab.create_group(group)
        lab.primary(f"{group}/v").write_bytes(os.urandom(size))
    state = lab.fresh_path("host")
    host = lab.protect("007/v", state=state)
    lab.protect("quiet/v")
    lab.wait("quiet", "shipped")
    lab.varve("drill", "quiet", "--", "true")
    lab.varve("drill", "quiet", "--", "false", expect=1)
    host.stop()
    with lab.primary("007/v").open("r+b") as primary:
        primary.write(os.urandom(4096))
    host = lab.protect("007/v", state=state)

    def report(*arguments):
        return {line["group"]: line for line in lab.json("report", *arguments)["groups"]}

    lab.set_store(errors=1)
    host.client("007/v").pwrite(b"waits for the store", 0)
    wait_until(lambda: (lab.group("007")["lag_seconds"] or 0) > 40, "the lag", timeout=120)
    lab.set_store(errors=0)
    lab.wait("007", "shipped")
    lab.varve("gc")
    for node in lab.names("node"):
        lab.kill(node)
        lab.start(node)
    lab.wait("007", "shipped")

    busy, quiet = report().values()
    assert busy["worst_lag_seconds"] > 15 and busy["verdict"] == "missed" and busy["gap_seconds"] > 0
    assert busy["gaps"] == [{end: gap[end] for end in ("from", "to")} for gap in lab.group("007")["gaps"]]
    assert (quiet["drills_passed"], quiet["drills_failed"], quiet["gaps"]) == (1, 1, [])
    assert quiet["verdict"] == "met-where-known", "the week began before the record"
    assert 0.7 < busy["store_share"] < 0.9 and 0.99 < busy["store_share"] + quiet["store_share"] <= 1
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 2))
    assert report("--from", since)["007"]["gaps"] == []
    assert report("--from", since, "--lag-target", "1ms")["007"]["verdict"] == "missed"
    assert report("--from", "2001-01-01", "--to", "2001-02-01")["007"]["verdict"] == "unknown"
    rows = list(csv.DictReader(io.StringIO(lab.varve("report", "--csv").stdout)))
    assert [(row["group"], row["gaps"]) for row in rows] == [("'007", "1"), ("quiet", "0")]
    assert "1 passed, 1 failed" in lab.varve("report").stdout
    lab.varve("report", "--from", "-1h", "--to", "-2h", expect=2)
