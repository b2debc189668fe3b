"""A drill or a search succeeds only on evidence, and says what is known against its moments."""

import os
import resource
import sys
import time

import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import VARVE, Background, MiB, run, wait_until

# Its arguments are its exit codes after no write, after one, and so on.
JUDGE = """import nbd, os, sys
client = nbd.NBD()
client.connect_uri("nbd+unix:///{VARVE_GROUP}/v?socket={VARVE_SOCKET}".format(**os.environ))
sys.exit(int(sys.argv[1 + client.pread(1, 0)[0]]))"""


def count_to_three(lab, group):
    lab.create_group(group)
    client = lab.protect(f"{group}/v", size=MiB).client(f"{group}/v")
    lab.bookmark(group, "start")
    for count in (1, 2, 3):
        client.pwrite(bytes([count]), 0)
    return ("bisect", group, "--good", "start", "--bad", "latest", "--", sys.executable, "-c")


def test_bisect_names_only_moments_that_were_judged(shared_lab):
    lab, search = shared_lab, count_to_three(shared_lab, "judged")
    assert "cannot tell at --good" in lab.varve(*search, JUDGE, 125, 1, 1, 1, expect=1).stderr
    assert "cannot tell at --bad" in lab.varve(*search, JUDGE, 0, 0, 0, 125, expect=1).stderr
    found = lab.json(*search, JUDGE, 125, 0, 1, 125)
    assert (lab.restore(f"judged@{found['last_good']}") / "v.img").read_bytes()[0] == 1


def test_bisect_takes_no_failed_write_of_its_own_for_a_bad_moment(shared_lab):
    lab, search = shared_lab, count_to_three(shared_lab, "full")
    limit = f"resource.prlimit(os.getppid(), {resource.RLIMIT_FSIZE}, (4096, {resource.RLIM_INFINITY}))"
    writer = JUDGE.replace("sys.exit", f"import resource; {limit}; client.pwrite(b'x', 8192); sys.exit")
    result = run(
        "env",
        "--ignore-signal=XFSZ",
        VARVE,
        *search,
        writer,
        0,
        0,
        1,
        1,
        env=lab.env_with(lab.admin_config),
        expect=1,
    )
    assert "fails at --good" not in result.stderr and "File too large" in result.stderr.splitlines()[-1]


def test_bisect_and_drill_give_the_warnings_of_their_moments(lab):
    lab.create_group("g", on_overload="gap")
    client, other = lab.protect("g/v", size=MiB).client("g/v"), lab.protect("g/other", size=MiB)
    lab.bookmark("g", "start")
    other.kill()
    for count in (1, 2, 3):
        client.pwrite(bytes([count]), 0)
    wait_until(lambda: lab.group("g")["gaps"], "the silence to show")
    wait_until(
        lambda: "last proven" in lab.varve("drill", "g", "--", "true", expect=None).stderr, "shipping", 180, 1
    )
    assert "last proven" in lab.json("drill", "g", "--", "true")["warnings"][0]
    (group,) = lab.json("give-up", lab.json("volume", "list", "g")[0]["host"], "--yes")["groups"]
    search = ("bisect", "g", "--good", "start", "--bad", group["newest_point"])
    judge = ("--", sys.executable, "-c", JUDGE, 0, 0, 1, 1)
    lab.varve(*search, *judge, expect=4)
    found = lab.json(*search, "--unproven", *judge)
    assert found["unproven"] and "is unproven" in found["warnings"][0]


def test_a_drill_with_a_kit_proves_that_kit_and_needs_no_cluster(make_lab):
    earlier, lab = (make_lab(nodes=2, store_list_delay="0s") for _ in range(2))
    for each in (earlier, lab):
        each.create_group("g")
        host = each.protect("g/v", size=MiB)
        each.wait("g", "shipped")
    assert (
        "another group" in lab.varve("drill", "g", "--from-store", earlier.kit, "--", "true", expect=1).stderr
    )
    assert not lab.json("status", expect=None)["drills"]["g"]["passed"]
    lab.varve("drill", "g", "--from-store", lab.kit, "--", "true")
    assert lab.json("status")["drills"]["g"]["passed"]

    def catalogues():
        found = lab.root.glob("data/store/objects/varve/catalog*/*/*")
        return {path for path in found if path.parent.name != "roster"}

    alone = (VARVE, "drill", "g", "--from-store", lab.kit, "--", "true")
    run(*alone, env=lab.env)
    before = catalogues()
    host.client("g/v").pwrite(b"newer", 0)
    lab.wait("g", "shipped")
    lab.kill(*lab.names("node"))
    for path in catalogues() - before:
        with path.open("r+b") as catalogue:
            catalogue.seek(-64, os.SEEK_END)
            catalogue.write(bytes(64))
    run(*alone, env=lab.env, expect=6)


def test_a_drill_by_hand_keeps_the_schedule_unless_it_is_told_to_end_it(lab):
    def drill():
        return lab.json("status", expect=None)["drills"].get("g")

    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    lab.wait("g", "shipped")
    command = (VARVE, "drill", "g", "--every", "1s", "--", "true")
    with Background(*command, log=lab.fresh_path("drill.log"), env=lab.env_with(lab.admin_config)):
        wait_until(drill, "a drill")
    wait_until(lambda: drill()["overdue"], "the next to be overdue", 180)
    lab.varve("drill", "g", "--", "true")
    wait_until(lambda: drill()["overdue"], "the next to be overdue again", 180)
    began = time.monotonic()
    lab.varve("drill", "g", "--every", "0s", "--", "true")
    time.sleep(2 + time.monotonic() - began)  # Two periods, and what a drill takes.
    assert not drill()["overdue"]


def test_diff_fails_if_its_list_cannot_be_written(shared_lab):
    lab = shared_lab
    count_to_three(lab, "unwritten")
    command = ("sh", "-c", '"$@" > /dev/full', "sh", VARVE, "diff", "unwritten@start", "unwritten@latest")
    assert "cannot write" in run(*command, env=lab.env_with(lab.admin_config), expect=1).stderr


@pytest.mark.skipif(not CAN_MOUNT, reason="mounting needs root")
def test_a_drill_shows_more_than_128_volumes_as_files(shared_lab):
    lab = shared_lab
    lab.create_group("many")
    lab.protect(*(f"many/v{number}" for number in range(129)), size=4096)
    wait_until(lambda: len(lab.json("volume", "list", "many")) == 129, "every volume")
    for state in ("protected", "shipped"):
        lab.wait("many", state)
    lab.varve(
        "drill", "many", "--files", "--", "sh", "-c", 'test $(cat "$VARVE_IMAGES"/*.img | wc -c) = 528384'
    )
