"""With --or-earlier, a refused point gives way to the last exact one before it."""

import json
import os
import time

import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.points import Point, parse_time
from lab.harness.programs import MiB, run, wait_until
from lab.harness.web import Console, get, open_browser


def lapse(lab, group):
    """Returns the bytes before a gap, the gap, and a time inside it. The gap reverses the bytes."""
    volume, state = f"{group}/v", lab.fresh_path("host")
    lab.create_group(group)
    lab.primary(volume).write_bytes(before := os.urandom(MiB))
    lab.protect(volume, state=state).stop()
    lab.primary(volume).write_bytes(before[::-1])
    lab.protect(volume, state=state)
    lab.wait(group, "shipped")
    (gap,) = lab.group(group)["gaps"]
    return before, gap, Point.at(group, (parse_time(gap["from"]) + parse_time(gap["to"])) // 2)


def restore(lab, point, *options):
    to = lab.fresh_path("earlier")
    result = lab.json("restore", point, "--to", to, "--or-earlier", *options)
    assert not result["unproven"]
    assert not result["earlier"] or result["time"] in result["warnings"][0]
    return result, (to / "v.img").read_bytes()


@pytest.fixture(scope="module")
def lapsed(shared_lab):
    return shared_lab, *lapse(shared_lab, "g")


def test_a_time_in_a_gap_gives_the_moment_before_it(lapsed):
    lab, before, gap, inside = lapsed
    assert "add `--or-earlier`" in lab.try_restore(inside, lab.fresh_path("x"), expect=4).stderr
    for options in ((), ("--volume", "v"), ("--from-store", lab.kit)):
        result, image = restore(lab, inside, *options)
        assert (result["earlier"], result["time"], image) == (True, gap["from"], before)
    with lab.serve(inside, "--or-earlier") as server:
        assert server.client("g/v").pread(MiB, 0) == before


def test_an_exact_point_stays_and_nothing_later_or_unproven_is_given(lapsed):
    lab, before, gap, inside = lapsed
    result, image = restore(lab, f"g@{gap['to']}")
    assert (result["earlier"], result["time"], image) == (False, gap["to"], before[::-1])
    for first in ("g@2001-01-01T00:00:00Z", "g@position:0", "g@-300d"):
        for options in ((), ("--or-earlier",)):
            refusal = lab.varve("restore", first, "--to", lab.fresh_path("x"), *options, expect=5)
            assert "--or-earlier" not in refusal.stderr
    lab.varve("restore", inside, "--to", lab.fresh_path("x"), "--or-earlier", "--unproven", expect=2)


def test_positions_and_what_the_log_has_not_reached(lapsed):
    lab, before, gap, _ = lapsed
    after = restore(lab, f"g@{gap['to']}")[0]["position"]
    result, image = restore(lab, f"g@position:{after - 1}")
    assert (result["earlier"], image) == (True, before)
    for point in (f"g@position:{2**60}", "g@2200-01-01T00:00:00Z"):
        for options in ((), ("--from-store", lab.kit)):
            result, image = restore(lab, point, *options)
            assert (result["earlier"], image) == (True, before[::-1])


def test_a_silent_hosts_group_and_each_of_many_groups(lab):
    lab.create_group("lost", on_overload="gap")
    lab.create_group("sound")
    lab.protect("sound/v", size=MiB)
    host = lab.protect("lost/v", size=MiB)
    host.client("lost/v").pwrite(saved := os.urandom(MiB), 0)
    lab.restore(lab.bookmark("lost", "saved"))
    host.kill()
    killed = time.time_ns()
    lab.varve("give-up", lab.json("volume", "list", "lost")[0]["host"], "--yes")
    lab.protect("sound/w", size=MiB)
    moment = Point.at("lost", time.time_ns())
    for point in (moment, "lost@-1ms"):
        result, image = restore(lab, point)
        assert result["earlier"] and parse_time(result["time"]) <= killed and image == saved

    many = ("restore", "lost", "sound", "--at", str(moment).split("@")[1], "--or-earlier")
    to = lab.fresh_path("many")
    # The failure of a third group keeps the notes, so the second run goes on from them.
    for is_again in (False, True):
        failed = lab.varve("--json", *many, "nothing@latest", "--to", to, expect=None)
        lost, sound, _ = json.JSONDecoder().raw_decode(failed.stdout)[0]["groups"]
        assert (lost["earlier"], sound["earlier"], lost["by_earlier_run"]) == (True, False, is_again)
        assert lost["time"] in lost["warnings"][0] and parse_time(lost["time"]) < parse_time(sound["time"])
        assert (to / "lost/v.img").read_bytes() == saved


def test_a_rollback_names_the_earlier_point_and_asks(shared_lab):
    lab = shared_lab
    before, gap, inside = lapse(lab, "back")
    lab.varve("rollback", inside, "--yes", expect=4)
    assert gap["from"] in lab.varve("rollback", inside, "--or-earlier", expect=2).stderr
    assert lab.primary("back/v").read_bytes() == before[::-1]
    result = lab.json("rollback", inside, "--or-earlier", "--yes")
    assert (result["earlier"], result["time"]) == (True, gap["from"])
    assert lab.primary("back/v").read_bytes() == before


def test_the_api_and_the_console_offer_it(lapsed, folder):
    lab, before, gap, inside = lapsed
    token, at = lab.json("token")["token"], str(inside).split("@")[1]
    point, image = (f"/api/v1/groups/g/{path}?at={at}" for path in ("point", "images/v"))
    assert get(lab, point, token)[0] == 409
    found = json.loads(get(lab, f"{point}&or_earlier=true", token)[1])
    assert (found["earlier"], found["time"]) == (True, gap["from"])
    assert get(lab, f"{image}&or_earlier=true", token) == (200, before)
    assert get(lab, f"{image}&or_earlier=true", token, Range="bytes=0-9")[0] == 400
    assert get(lab, f"{point}&or_earlier=true&unproven=true", token)[0] == 400

    with open_browser(folder / "browser") as browser:
        console = Console(lab, browser)
        console.enter("token", token)
        console.see("Updated", "#age")
        console.open("#/group/g")
        console.enter("point", at)
        console.click("//button[@id='earlier']")
        console.see(f"{gap['from']} can be restored", "#answer")


def test_a_thinned_moment_gives_the_kept_one_before_it_by_any_name(lab):
    lab.create_group("g", keep="none")
    client = lab.protect("g/v", size=MiB).client("g/v")
    client.pwrite(kept := os.urandom(MiB), 0)
    lab.bookmark("g", "pinned", "--pin")
    client.pwrite(os.urandom(MiB), 0)
    loose = lab.bookmark("g", "loose")
    thinned = restore(lab, loose)[0]
    lab.varve("group", "set", "g", "--keep-all", "2s", "--yes")
    client.pwrite(os.urandom(MiB), 0)
    lab.wait("g", "shipped")

    def is_thinned():
        lab.varve("gc")
        return lab.try_restore(f"g@position:{thinned['position']}", lab.fresh_path("x")).returncode == 5

    wait_until(is_thinned, "thinning", 180, 1)
    for point in (loose, f"g@{thinned['time']}", f"g@position:{thinned['position']}"):
        for options in ((), ("--from-store", lab.kit)):
            result, image = restore(lab, point, *options)
            assert result["earlier"] and image == kept


def test_counting_back_across_a_step_never_goes_forward(lab):
    step_clocks = lab.restart_nodes_with_one_clock()
    lab.create_group("g")
    client = lab.protect("g/v", size=MiB).client("g/v")
    client.pwrite(b"before", 0)
    wait_until(lambda: lab.try_restore("g@-3s", lab.fresh_path("x")).returncode == 0, "some history")
    step_clocks(3600)
    wrong = Point.at("g", time.time_ns() + 1800 * 10**9)
    wait_until(lambda: "stepped" in lab.try_restore(wrong, lab.fresh_path("x")).stderr, "the refusal")
    client.pwrite(b"during", 0)
    for point in (wrong, "g@-1s"):
        result, image = restore(lab, point)
        assert result["earlier"] and image.startswith(b"before")
    # That label lies inside the step, but half an hour ago there was no group.
    lab.varve("restore", "g@-30m", "--to", lab.fresh_path("x"), "--or-earlier", expect=5)


@pytest.mark.skipif(not CAN_MOUNT, reason="mounting needs root")
def test_mount_takes_it_too(shared_lab, folder):
    lab = shared_lab
    (folder / "files").mkdir()
    (folder / "files/kept").touch()
    run("mkfs.ext4", "-qF", "-d", folder / "files", lab.primary("fs/v"), "16M")
    lab.create_group("fs")
    lab.protect("fs/v")
    with lab.start_varve("mount", "fs@2200-01-01T00:00:00Z", folder / "past", "--or-earlier") as mount:
        wait_until(lambda: "stop this command" in mount.log.read_text() or not mount.running(), "the mount")
        try:
            assert (folder / "past/v/kept").exists() and "the last exact one" in mount.log.read_text()
        finally:
            assert mount.stop() == 0, mount.log.read_text()
