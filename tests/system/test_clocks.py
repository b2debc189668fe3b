"""What the commands do after the nodes' clocks have stepped."""

import json
import re
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from lab.harness import web
from lab.harness.points import format_time
from lab.harness.programs import BIN, VARVE, MiB, run, wait_until


def start_with_own_clock(lab, node, lead=0):
    """The result steps its wall clock to another lead, in seconds."""
    (setting := lab.fresh_path("step")).write_bytes(struct.pack("q", lead))
    lab.start(
        node, env=lab.env | {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(setting)}
    )

    def step_to(lead):
        with setting.open("r+b") as file:
            file.write(struct.pack("q", lead))

    return step_to


def test_a_time_of_wrong_clocks_is_refused_with_the_points_around_it(lab):
    step_clocks = lab.restart_nodes_with_one_clock()
    lab.create_group("g")
    client = lab.protect("g/v", size=MiB).client("g/v")
    lab.wait("g", "protected")
    client.pwrite(b"before", 0)

    def is_refused(point):
        return "stepped" in lab.try_restore(point, lab.fresh_path("x")).stderr

    def step(lead):
        """Returns a time at which the nodes had followed."""
        step_clocks(lead)
        wait_until(
            lambda: all(abs(n["clock_error_seconds"]) < 1 for n in lab.json("status", expect=None)["nodes"]),
            "the step",
        )
        return time.time_ns()

    wait_until(lambda: lab.try_restore("g@-3s", lab.fresh_path("x")).returncode == 0, "some history")
    wrong = f"g@{format_time(step(-8))}"
    wait_until(lambda: is_refused(wrong), "the refusal")
    client.pwrite(b"during", 0)
    step(0)
    wait_until(lambda: not is_refused("g@-1s"), "the end of the stretch")
    lab.wait("g", "shipped")
    for from_store in (False, True):
        refusal = lab.try_restore(wrong, lab.fresh_path("x"), from_store, expect=5).stderr
        points = re.findall(r"\d{4}-\S+Z|position:\d+", refusal.partition("The nearest")[2])
        images = [(lab.restore(f"g@{point}", from_store) / "v.img").read_bytes()[:6] for point in points]
        assert images == [b"before", b"during"] * 2


def test_clocks_that_are_a_second_fast_between_two_restarts_give_no_wrong_time(lab):
    lab.create_group("g")
    client = lab.protect("g/v", size=MiB).client("g/v")
    lab.wait("g", "protected")
    client.pwrite(b"before", 0)
    right = f"g@{format_time(time.time_ns())}"
    # A later dispute takes in the term of a leader that has yet to note the host's clock. That needs frames
    # that are a second apart, and then a round of readings.
    for _ in range(10):
        client.pwrite(b"later", 4096)
        time.sleep(0.5)
    lab.restart_nodes_with_one_clock(lead=1)
    client.pwrite(b"during", 0)
    wrong = f"g@{format_time(time.time_ns())}"
    wait_until(lambda: "dispute" in lab.try_restore(wrong, lab.fresh_path("x")).stderr, "the refusal")
    lab.restart_nodes_with_one_clock()
    client.pwrite(b"after", 0)
    lab.wait("g", "shipped")
    for from_store in (False, True):
        lab.try_restore(wrong, lab.fresh_path("x"), from_store, expect=5)
        assert (lab.restore(right, from_store) / "v.img").read_bytes()[:6] == b"before"


def test_a_node_that_restarts_with_a_fast_clock_deletes_no_token(lab):
    token = lab.varve("token", "--valid", "1h").stdout.strip()
    lab.kill("node1", "node2")
    step_clock = start_with_own_clock(lab, "node1", 7200)
    lab.varve("token", "--set", f"cluster.nodes=127.0.0.1:{lab.process('node1')['ports'][0]}")
    step_clock(0)
    lab.start("node2")
    lab.kill("node3")
    lab.start("node3")  # So it has read the tokens anew.
    assert web.get(lab, "/api/v1/session", token)[0] == 200


def test_a_drill_is_dated_by_the_clusters_time(lab):
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    lab.wait("g", "shipped")
    lab.kill(*(nodes := lab.names("node")))
    with ThreadPoolExecutor(len(nodes)) as pool:
        clocks = list(pool.map(lambda node: start_with_own_clock(lab, node), nodes))
    lab.wait("g", "protected")
    for step_clock in clocks:  # Any node may be the one that records it.
        step_clock(7200)
        before = format_time(time.time_ns() - 10**9)
        lab.varve("drill", "g", "--", "true")
        dated = lab.json("status", expect=None)["drills"]["g"]["time"]
        assert before < dated < format_time(time.time_ns() + 10**9)
        step_clock(0)


def test_one_clock_past_the_certificates_ends_fails_nothing(lab):
    fast, other, _ = lab.names("node")
    lab.kill(fast)
    step_clock = start_with_own_clock(lab, fast)
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    wait_until(lambda: lab.varve("group", "move", "g", fast, other, expect=None).returncode == 0, "the move")
    lab.wait("g", "protected")
    step_clock(3 * 365 * 86400)
    wait_until(lambda: f"clock of {fast} is wrong" in lab.varve("status", expect=None).stdout, "the alert")
    lab.restore("g@latest")


def test_nodes_meet_again_once_their_clocks_are_corrected(lab):
    first, *others = nodes = lab.names("node")
    lab.kill(*nodes)
    with ThreadPoolExecutor(len(nodes)) as pool:
        clocks = list(pool.map(lambda node: start_with_own_clock(lab, node), nodes))
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    lab.wait("g", "protected")
    for step_clock in clocks:
        step_clock(-30 * 86400)  # Before their certificates began.
    wait_until(lambda: "clocks have stepped" in (lab.root / f"logs/{first}.log").read_text(), "the step")
    lab.kill(*others)
    clocks[0](0)
    lab.start(others[0])
    lab.wait("g", "protected", timeout=60)


def test_a_wrong_clock_dates_no_report_and_no_audit_entry(lab):
    node, other, _ = lab.names("node")
    lab.kill(node)
    step_clock = start_with_own_clock(lab, node)
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    wait_until(lambda: lab.varve("group", "move", "g", node, other, expect=None).returncode == 0, "the move")
    lab.wait("g", "protected")
    lab.wait("g", "shipped")
    before = format_time(time.time_ns() - 10**9)
    step_clock(-7200)
    lab.varve("bookmark", "create", "g", "b")
    lab.varve("bookmark", "delete", "g", "b")
    assert [entry["time"] > before for entry in lab.json("audit") if "bookmark" in entry["action"]] == [True]

    lab.kill(node)
    (setting := lab.fresh_path("step")).write_bytes(struct.pack("q", 7200))
    fast = {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(setting)}
    report = run(VARVE, "status", "--json", expect=None, env=lab.env_with(lab.admin_config) | fast)
    since = [concern["since"] for concern in json.loads(report.stdout)["attention"]]
    assert since and max(since) < format_time(time.time_ns() + 10**9)


def test_a_restore_of_many_groups_does_not_count_back_across_a_step(lab, folder):
    step_clocks = lab.restart_nodes_with_one_clock()
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    before = time.time()
    time.sleep(2)
    step_clocks(600)
    wait_until(
        lambda: "stepped" in lab.try_restore("g@-1m", lab.fresh_path("x")).stderr, "the step", 120, 0.5
    )
    lab.wait("g", "shipped")
    ago = f"--at=-{int((time.time() - before) * 1000)}ms"
    refusal = lab.varve("restore", "--all", ago, "--to", folder / "out", "--from-store", lab.kit, expect=5)
    assert "stepped" in refusal.stdout + refusal.stderr
