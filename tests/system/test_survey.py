"""With more groups than nodes, `status` asks each node once for all its groups."""

from concurrent.futures import ThreadPoolExecutor

from lab.harness.programs import KiB, wait_until


def test_groups_that_are_stuck_hide_no_other_of_their_node(make_lab):
    lab = make_lab()
    groups = [f"g{number}" for number in range(12)]
    for group in groups:
        lab.create_group(group, copies=3 if group in groups[:3] else 2)
    lab.protect(*(f"{group}/v" for group in groups), size=64 * KiB)

    def status():
        return {group["name"]: group for group in lab.json("status")["groups"]}

    wait_until(lambda: all(group["state"] == "protected" for group in status().values()), "protection")
    # Without etcd no log can move, so those that have a copy on the paused node commit nothing.
    lab.kill(*lab.names("etcd"))
    before = status()
    stuck_on = {node: {g for g in groups if node in before[g]["journal_nodes"]} for node in lab.names("node")}

    def leaders(names):
        return {before[name]["leader"] for name in names}

    paused = next(node for node, its in stuck_on.items() if leaders(its) & leaders(set(groups) - its))
    stuck = stuck_on[paused]
    lab.pause(paused)
    after = status()
    lab.resume(paused)
    assert {name for name, group in after.items() if group["state"] == "unavailable"} == stuck
    for name in before.keys() - stuck:
        assert after[name]["leader"] == before[name]["leader"]
        assert after[name]["lag_seconds"] is not None


def test_status_calls_no_group_leaderless_while_it_is_deleted(lab):
    def leaderless():
        return [group["name"] for group in lab.json("status")["groups"] if not group["leader"]]

    with ThreadPoolExecutor() as pool:
        for name in (f"g{number}" for number in range(10)):
            lab.create_group(name)
            wait_until(lambda: not leaderless(), "a leader")
            deletion = pool.submit(lab.varve, "group", "delete", name, "--yes")
            while not deletion.done():
                assert not leaderless()
            deletion.result()
