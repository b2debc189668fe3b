"""The administrator's commands: groups, bookmarks, nodes, the uplink's cap and the doctor."""

import os
import secrets
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lab.harness.programs import VARVE, wait_until


def test_losing_history_needs_consent(shared_lab):
    lab = shared_lab
    lab.varve("group", "create", "g", "--keep", "1h:7d", "--keep", "1d:90d")
    lab.varve("group", "create", "g", expect=1)
    lab.varve("group", "set", "g", "--keep-all", "100h", "--on-overload", "gap")
    for shorter in (("--keep-all", "99h"), ("--keep", "none"), ("--keep", "1d:90d")):
        assert "--yes" in lab.varve("group", "set", "g", *shorter, expect=2).stderr
    lab.varve("group", "delete", "g", expect=2)
    policy = lab.group("g")["policy"]
    assert (policy["keep_all_seconds"], len(policy["keep"]), policy["on_overload"]) == (360_000, 2, "gap")
    lab.varve("group", "set", "g", "--keep", "none", "--yes")
    assert lab.group("g")["policy"]["keep"] == []
    lab.varve("group", "delete", "g", "--yes")
    assert lab.json("group", "show", "g", expect=1)["exit_code"] == 1


def test_a_tier_that_would_keep_nothing_is_refused(shared_lab, folder):
    lab, file = shared_lab, folder / "groups.toml"
    assert "minutes" in lab.varve("group", "create", "ledger", "--keep=1m:84m", expect=2).stderr
    lab.varve("group", "create", "ledger", "--keep=1d:31d")
    lab.varve("group", "set", "ledger", "--keep=1d:31d", "--keep=1m:84m", expect=2)
    file.write_text('[[group]]\nname = "early"\n[[group]]\nname = "ledger"\nkeep = ["1d:31d", "1m:84m"]\n')
    assert "in ledger" in lab.varve("apply", file, "--yes", expect=2).stderr
    lab.varve("group", "show", "early", expect=1)
    lab.varve("group", "set", "ledger", "--keep-all=90d")
    file.write_text(lab.varve("export").stdout)
    lab.varve("apply", file)


def test_senseless_policies_and_slips_are_refused(shared_lab):
    for bad in (
        "--copies=1",
        "--keep=30d:1h",
        "--keep=1h",
        "--keep-all=5",
        "--max-stall=0",
        "--on-overload=x",
    ):
        shared_lab.varve("group", "create", "bad", bad, expect=2)
    assert "has 3" in shared_lab.varve("group", "create", "bad", "--copies=4", expect=1).stderr
    assert "did you mean status?" in shared_lab.varve("stauts", expect=2).stderr
    assert (
        "did you mean --copies?" in shared_lab.varve("group", "create", "bad", "--copys=2", expect=2).stderr
    )


def test_bookmarks(shared_lab):
    lab = shared_lab
    lab.create_group("marks")
    assert "no volumes" in lab.varve("wait", "marks", "--protected", "--timeout=0", expect=3).stderr
    lab.protect("marks/v")
    lab.bookmark("marks", "a", "--pin")
    lab.bookmark("marks", "b")
    lab.varve("bookmark", "create", "marks", "b", expect=1)
    lab.varve("bookmark", "delete", "marks", "a", expect=1)
    lab.varve("bookmark", "unpin", "marks", "a")
    lab.varve("bookmark", "delete", "marks", "a")
    lab.varve("bookmark", "pin", "marks", "b")
    assert [(each["name"], each["pinned"]) for each in lab.json("bookmark", "list", "marks")] == [("b", True)]
    then = lab.json("bookmark", "list", "marks")[0]["time"]
    assert lab.json("bookmark", "create", "marks", "c", "--at", then, "--pin")["time"] == then
    lab.varve("bookmark", "create", "marks", "d", "--at", "-1h", expect=5)
    lab.varve("bookmark", "create", "marks", "d", "--at", "2099-01-01T00:00:00Z", expect=5)


def test_unpinning_needs_consent_if_only_the_pin_keeps_the_moment(shared_lab):
    lab = shared_lab

    def unpin_at_a_terminal(group, answer):
        keyboard, terminal = os.openpty()
        os.write(keyboard, answer)
        command = (VARVE, "--config", lab.admin_config, "bookmark", "unpin", group, "a")
        code = subprocess.run(command, stdin=terminal, capture_output=True, timeout=60).returncode
        os.close(keyboard)
        os.close(terminal)
        return code, lab.json("bookmark", "list", group)[0]["pinned"]

    lab.create_group("long")
    lab.create_group("brief", keep_all="1s", keep="none")
    lab.protect("long/v", "brief/v")
    for group in ("long", "brief"):
        lab.bookmark(group, "a", "--pin")
    time.sleep(1.1)
    lab.bookmark("brief", "later")
    assert unpin_at_a_terminal("long", b"n\n") == (0, False)
    assert unpin_at_a_terminal("brief", b"n\n") == (1, True)
    refusal = lab.varve("bookmark", "unpin", "brief", "a", expect=2).stderr
    assert "for good" in refusal and "--yes" in refusal
    assert lab.json("bookmark", "list", "brief")[0]["pinned"]
    assert "for good" in lab.varve("bookmark", "unpin", "brief", "a", "--yes").stderr
    assert not lab.json("bookmark", "list", "brief")[0]["pinned"]


def test_the_kit_alone_lists_groups_points_and_bookmarks(lab):
    for group in ("kept", "gone"):
        lab.create_group(group)
        lab.protect(f"{group}/v")
        lab.bookmark(group, "a")
        lab.wait(group, "shipped")
    lab.varve("group", "delete", "gone", "--yes")
    lab.varve("gc")
    lab.kill(*lab.names("node"))
    kit = ("--from-store", lab.kit)
    (group,) = lab.json("group", "list", *kit)
    assert (group["name"], group["state"], group["volumes"][0]["name"]) == ("kept", "stored", "v")
    assert group["restorable"][-1]["to"] == group["shipped_until"]
    assert group["shipped_until"] in lab.varve("group", "show", "kept", *kit).stdout
    assert [each["name"] for each in lab.json("bookmark", "list", "kept", *kit)] == ["a"]
    lab.varve("restore", f"kept@{group['shipped_until']}", "--to", lab.fresh_path("back"), *kit)


def test_a_stopped_splitter_is_named_as_the_obstacle(shared_lab):
    shared_lab.create_group("idle")
    shared_lab.protect("idle/v").stop()
    assert "start the splitter of v" in shared_lab.varve("rollback", "idle@latest", expect=3).stderr
    assert shared_lab.json("bookmark", "list", "idle") == []


def test_nodes_are_added_drained_and_removed_while_hosts_write(lab):
    lab.create_group("g")
    load = lab.load(lab.protect("g/v"), rate="1MB/s", duration="10m")
    leader, follower = lab.group("g")["journal_nodes"]
    lab.varve("node", "drain", leader)
    assert leader not in lab.group("g")["journal_nodes"]
    assert "add one first" in lab.varve("node", "drain", follower, expect=1).stderr
    lab.lab("add-node")
    lab.stopped.add(follower)
    lab.varve("node", "remove", follower)
    wait_until(lambda: not lab.process(follower)["pid"], "the removed node to stop")
    assert "was removed" in lab.lab("start", follower, expect=1).stderr

    lab.kill(leader)
    lab.varve("node", "remove", leader, expect=2)
    lab.varve("node", "remove", leader, "--yes")
    lab.varve("node", "add", follower)
    lab.start(follower)
    assert {node["name"] for node in lab.json("node", "list")} == set(lab.names("node")) - {leader}
    point = lab.bookmark("g", "end")
    load.finish()
    lab.assert_exact(point)
    assert lab.group("g")["gaps"] == []


def test_a_drain_does_not_wait_for_idle_groups_to_ship_by_themselves(lab):
    """So many bookmarks in so many groups make g0 move its stored time on only about every two minutes."""
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lab.create_group, (f"g{number}" for number in range(100))))
        lab.protect("g0/v")
        list(pool.map(lambda _: lab.bookmark("g0", secrets.token_hex(32)), range(100)))
    lab.wait("g0", "shipped")
    holder = lab.group("g0")["leader"]
    lab.varve("node", "drain", holder, "--timeout=90s")
    assert all(holder not in group["journal_nodes"] for group in lab.json("group", "list"))


def test_a_plan_says_when_the_uplink_cannot_keep_up(shared_lab):
    even = ("plan", "--rate", "600MB/s", "--reduction", "4", "--uplink", "400MB/s")
    assert shared_lab.json(*even)["bill_a_month"]["total"] > 0
    assert "the link carries 100 MB/s" in shared_lab.varve(*even, "--downlink=100MB/s", expect=1).stderr
    assert shared_lab.json(*even, "--background-reads=100MB/s", expect=1)["downloads_fit"] is False
    workload = ("plan", "--rate", "600MB/s", "--reduction", "4", "--downlink", "10GB/s", "--uplink")
    assert shared_lab.json(*workload, "400MB/s")["peak_lag_seconds"] == 15
    short = shared_lab.json(*workload, "100MB/s", expect=1)
    assert (short["keeps_up"], short["journal_size"], short["least_reduction"]) == (False, None, 6)
    assert "must be over 150 MB/s" in shared_lab.varve(*workload, "100MB/s", expect=1).stderr
    few = (*workload, "400MB/s", "--nodes", "3")
    assert "it takes 10 nodes" in shared_lab.varve(*few, "--node-rate", "70MB/s", expect=1).stderr
    assert shared_lab.json(*few, "--node-rate", "400MB/s")["drain_rate"] == 800e6


def test_a_plan_goes_by_the_nodes_cores_memory_and_flash(shared_lab):
    estate = ("plan", "--rate=60MB/s", "--uplink=400MB/s", "--data=18TB", "--nodes=12")
    usual = shared_lab.json(*estate)
    assert usual["node_flash"] == 100e9
    assert shared_lab.json(*estate, "--cores=4")["node_rate"] == usual["node_rate"] // 2
    assert shared_lab.json(*estate, "--flash=1TB")["reduction"] > usual["reduction"]
    assert "--memory must be at least" in shared_lab.varve(*estate, "--memory=1GB", expect=2).stderr
    assert shared_lab.json(*estate, "--flash=0")["reduction"] < usual["reduction"]
    assert "lots" in shared_lab.varve(*estate, "--flash=lots", expect=2).stderr


def test_uploads_stay_under_the_clusters_cap(make_lab):
    lab = make_lab(uplink="2MB/s", store_errors=0)
    for group in "ab":
        lab.create_group(group)
    host = lab.protect("a/v", "b/v")
    began = time.monotonic()
    lab.load(host, bytes="40MB").wait()
    for group in "ab":
        lab.wait(group, "shipped")
    assert 5e6 < lab.status()["store"]["uploaded_bytes"] < 2e6 * (time.monotonic() - began + 1)


def test_status_and_doctor_tell_what_is_down(lab):
    founder = lab.root / "cluster.toml"
    lab.create_group("g")
    lab.protect("g/v")
    lab.wait("g", "shipped")
    lab.varve("doctor", config=founder)
    assert "opens it" in lab.varve("doctor", config=lab.kit).stdout
    lab.varve("doctor", "--set", "store.secret_key=wrong", config=lab.kit, expect=1)
    lab.varve("doctor", "--set", f"store.encryption_key={'0' * 64}", config=lab.kit, expect=1)
    too_large = ("--set", "node.journal_size=1PB")
    assert (
        "lower node"
        in lab.varve("doctor", *too_large, config=lab.process("node1")["config"], expect=1).stdout
    )

    lab.kill("etcd2")
    silent = [lab.process("etcd2")["address"]]
    wait_until(lambda: lab.json("status")["silent_etcd_members"] == silent, "the member to be missed")
    dead = lab.group("g")["journal_nodes"]
    lab.kill(*dead)
    findings = lab.json("doctor", config=founder, expect=1)["findings"]
    assert {each["subject"] for each in findings if each["severity"] == "problem"} == {
        "etcd",
        "etcd-member-down",
        "no-leader",
        "node-down",
    }
    facts = {each["subject"]: each["fact"] for each in findings}
    assert silent[0] in facts["etcd-member-down"] and " g," in facts["no-leader"]
    assert all(node in facts["node-down"] for node in dead)
    group = lab.group("g")
    assert (group["state"], group["leader"], group["lag_seconds"]) == ("unavailable", None, None)


def test_nodes_restart_one_at_a_time_under_load(lab):
    lab.create_group("g")
    load = lab.load(lab.protect("g/v"), rate="1MB/s", duration="10m")
    for node in lab.processes("node"):
        os.kill(node["pid"], signal.SIGTERM)
        lab.start(node["name"])
        wait_until(lambda: lab.group("g")["state"] == "protected", "both copies")
    point = lab.bookmark("g", "upgraded")
    load.finish()
    lab.assert_exact(point)
    assert lab.group("g")["gaps"] == []
