"""`varve recover PLAN`, as a test beside production and for real."""

import json
import os
import re
import select
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from lab.harness.mounts import CAN_MOUNT, mounted
from lab.harness.points import Point
from lab.harness.postgres import PROGRAMS
from lab.harness.programs import VARVE, MiB, run, wait_until

IO = 'qemu-io -f raw "nbd+unix:///$VARVE_GROUP/v?socket=$VARVE_SOCKET"'


@pytest.fixture
def lab(make_lab, folder):
    lab = make_lab(store_latency="2ms-10ms", store_list_delay="0s")
    for group in ("db", "app"):
        lab.create_group(group)
        lab.primary(f"{group}/v").write_bytes(b"\1" * MiB)
    lab.host = lab.protect("db/v", "app/v")
    for group in ("db", "app"):
        lab.wait(group, "shipped")
    yield lab
    with suppress(FileNotFoundError, ProcessLookupError):
        os.kill(int((folder / "splitter.pid").read_text()), signal.SIGKILL)


def write_plan(lab, folder, fills=False):
    """Each application reads its volume and writes it. It is healthy unless the file `sick-GROUP` exists."""
    splitter = f'exec varve protect --state {folder}/state --listen "unix:$VARVE_SOCKET" "$@"'
    text = f"""
        kit = "{lab.kit}"
        socket = "{lab.sockets}/recovered"
        protect = 'echo $$ > {folder}/splitter.pid; {splitter}'
        {"" if fills else 'standby = "standby"'}
    """
    for group in ("db", "app"):
        text += f"""
            [[group]]
            name = "{group}"
            {f'disks = {{v = "{group}.img"}}' if fills else ""}
            timeout = "2m"
            start = '''
                echo "start $VARVE_GROUP" >> {folder}/order
                {IO} -c "read -P 1 4k 4k" -c "write -P 2 0 4k"
            '''
            health = 'test ! -e {folder}/sick-{group}; {IO} -c "read -P 2 0 4k"'
            stop = 'echo "stop $VARVE_GROUP" >> {folder}/order'
        """
    (folder / "plan.toml").write_text(text)
    return folder / "plan.toml"


def recover(lab, plan, *arguments, expect=0, timeout="2m"):
    """Only a run that has to wait for the plan's `timeout` to end gets a short one."""
    plan.write_text(re.sub(r'timeout = ".*"', f'timeout = "{timeout}"', plan.read_text()))
    report = ("--report", lab.fresh_path("report"))
    return lab.json("recover", plan, *report, *arguments, config=lab.host_config, expect=expect)


def results(report):
    return [group["result"] for group in report["groups"]]


def standby(lab, folder, *arguments):
    return ("standby", "--all", "--to", folder / "standby", "--from-store", lab.kit, *arguments)


def lose_the_site(lab, make_lab):
    lab.host.kill()
    lab.kill(*lab.names("node"), *lab.names("etcd"))
    return make_lab(kit=lab.kit)


def end_splitter(folder, how=signal.SIGTERM):
    with suppress(FileNotFoundError):
        splitter = os.pidfd_open(int((folder / "splitter.pid").read_text()))
        signal.pidfd_send_signal(splitter, how)
        select.select([splitter], [], [])
        os.close(splitter)
        (folder / "splitter.pid").unlink()


def assert_protected(lab):
    for group in ("db", "app"):
        lab.wait(group, "protected")
        assert (lab.restore(f"{group}@latest") / "v.img").read_bytes()[4095:4097] == b"\2\1"


def test_a_test_changes_neither_production_nor_the_standby(lab, folder):
    plan = write_plan(lab, folder)
    assert "holds no moment of" in recover(lab, plan, "--test", expect=1, timeout="5s")["error"]
    lab.varve(*standby(lab, folder, "--once"))
    lab.start_varve(*standby(lab, folder, "--every=200ms"))
    report = recover(lab, plan, "--test")
    with open(f"{report['report']}/report.json") as kept:
        assert json.load(kept) == report
    assert report["passed"] and report["groups"][0]["up_seconds"] <= report["groups"][1]["started_seconds"]
    assert (folder / "order").read_text() == "start db\nstart app\nstop app\nstop db\n"

    (folder / "sick-db").touch()
    (folder / "order").unlink()
    interrupted = lab.start_varve("recover", plan, "--test", "--report", folder / "cut")
    wait_until(lambda: (folder / "order").exists() and (folder / "order").read_text(), "its start")
    assert interrupted.stop() == 1
    assert results(json.loads((folder / "cut/report.json").read_text())) == ["failed", "not started"]
    assert (folder / "order").read_text() == "start db\nstop db\n"

    lab.host.client("db/v").pwrite(b"live", MiB - 4)
    lab.wait("db", "shipped")
    live = b"\1" * (MiB - 4) + b"live"
    wait_until(lambda: (folder / "standby/db/v.img").read_bytes() == live, "the standby")
    assert lab.primary("db/v").read_bytes() == live and lab.group("db")["gaps"] == []


def test_a_recovery_needs_an_adoption_and_a_current_standby_and_can_be_resumed(lab, make_lab, folder):
    plan = write_plan(lab, folder)
    lab.varve(*standby(lab, folder, "--once"))
    lab.host.client("app/v").pwrite(b"late", MiB - 4)
    lab.wait("app", "shipped")
    second = lose_the_site(lab, make_lab)
    assert "adopted the bucket" in recover(second, plan, expect=1)["error"]
    second.varve("adopt", "--yes", "--fence")
    assert "Let it catch up" in recover(second, plan, expect=1, timeout="5s")["error"]
    assert {each["state"] for each in lab.json(*standby(lab, folder, "--once"))["groups"]} == {"following"}

    (folder / "sick-app").touch()
    assert results(recover(second, plan, expect=1, timeout="20s")) == ["up", "failed"]
    (folder / "sick-app").unlink()
    assert "--resume" in recover(second, plan, expect=2)["error"]
    assert results(recover(second, plan, "--resume", "app")) == ["up", "up"]
    assert (folder / "order").read_text() == "start db\nstart app\n"
    assert_protected(second)


def test_a_resumption_starts_nothing_over_what_still_uses_its_volumes(lab, folder):
    plan = write_plan(lab, folder, fills=True)
    plan.write_text(plan.read_text().replace("stop = '", f"stop = 'test ! -e {folder}/busy; "))
    lab.host.stop()
    for name in ("sick-app", "busy"):
        (folder / name).touch()
    recover(lab, plan, expect=1, timeout="20s")
    client = nbd.NBD()
    client.connect_uri(f"nbd+unix:///app/v?socket={lab.sockets}/recovered")
    assert "still in use" in recover(lab, plan, "--resume", "app", expect=1)["error"]
    client.shutdown()
    plan.write_text(plan.read_text().replace(f"test ! -e {folder}/busy", f"rm {folder}/sick-app"))
    assert recover(lab, plan, "--resume", "app")["passed"]
    assert (folder / "order").read_text() == "start db\nstart app\nstop app\nstart app\n"


def test_a_test_fails_where_the_real_run_would_and_leaves_a_report(lab, folder):
    def complaint(text, **options):
        (plan := folder / "plan.toml").write_text(text)
        report = recover(lab, plan, "--test", expect=None, **options)
        assert json.loads(Path(report["report"], "report.json").read_text()) == report
        return report["error"]

    lab.varve(*standby(lab, folder, "--once"))
    lab.host.client("app/v").pwrite(b"late", MiB - 4)
    lab.wait("app", "shipped")
    assert "Let it catch up" in complaint(write_plan(lab, folder).read_text(), timeout="5s")
    fills = write_plan(lab, folder, fills=True).read_text().replace(IO, "true")
    assert "no-kit" in complaint(fills.replace(str(lab.kit), "no-kit"))
    assert "cannot create" in complaint(fills.replace("db.img", "none/db.img"))
    (folder / "used").write_bytes(b"data")
    assert "not empty" in complaint(fills.replace("db.img", "used"))
    lab.kill(*lab.names("node"))
    (lab.root / "data/store/objects/varve/packs").rename(folder / "packs")
    assert "pack" in complaint(fills)
    assert "pack" in lab.varve("doctor", "--kit", lab.kit, config=lab.kit, expect=1).stdout


def test_a_plan_without_a_standby_fills_its_disks(lab, make_lab, folder):
    plan = write_plan(lab, folder, fills=True)
    assert results(recover(lab, plan, "--test")) == ["up", "up"]
    assert not (folder / "db.img").exists()
    second = lose_the_site(lab, make_lab)
    second.varve("adopt", "--yes", "--fence")
    assert results(recover(second, plan)) == ["up", "up"]
    assert_protected(second)


def test_a_plan_fills_its_disks_after_a_loss_in_a_gap(lab, folder):
    lab.host.stop()
    lab.primary("db/v").write_bytes(os.urandom(16 * MiB))
    places = ("--config", lab.host_config, "--state", folder / "gap", "--listen", f"unix:{lab.sockets}/gap")
    slowly = ("--copy-rate=10KB/s", "--supersede=2200-01-01T00:00:00Z")
    with lab.start_varve("protect", *places, *slowly, f"db/v={lab.primary('db/v')}") as host:
        wait_until(lambda: "serving" in host.log.read_text(), "the splitter")
        run("qemu-io", "-f", "raw", f"nbd+unix:///db/v?socket={lab.sockets}/gap", "-c", "write 0 4k")
    assert recover(lab, write_plan(lab, folder, fills=True))["passed"]
    assert_protected(lab)


def test_a_plan_takes_a_surviving_disk_whose_data_follows_long_zeros(lab, folder):
    zeros = 257 * MiB
    lab.create_group("late")
    with (disk := lab.primary("late/v")).open("wb") as file:
        file.write(bytes(zeros))  # Written, as all of a device seems to be.
        file.write(b"data" * 1024)
    with lab.protect("late/v"):
        lab.wait("late", "shipped")
    plan = write_plan(lab, folder, fills=True)
    head = plan.read_text().partition("[[group]]")[0]
    plan.write_text(f'{head}[[group]]\nname = "late"\ndisks = {{v = "{disk}"}}\n')
    assert "is not empty" in recover(lab, plan, "--test", expect=1)["error"]
    assert recover(lab, plan)["passed"]


def states(lab, folder):
    return {each["state"] for each in lab.json(*standby(lab, folder, "--status"))["groups"]}


def test_a_recovery_has_the_writes_that_were_saved_and_not_shipped(lab, folder):
    plan = write_plan(lab, folder, fills=True)
    lab.host.client("db/v").pwrite(b"late", MiB - 4)
    lab.host.kill()
    assert recover(lab, plan)["passed"]
    assert (lab.restore("db@latest") / "v.img").read_bytes().endswith(b"late")


def test_a_live_splitter_and_a_stale_release_are_refused(lab, folder):
    plan = write_plan(lab, folder)
    lab.varve(*standby(lab, folder, "--once"))
    assert "a splitter is serving" in recover(lab, plan, expect=1)["error"]
    assert states(lab, folder) == {"following"}

    lab.varve(*standby(lab, folder, "--release"))
    lab.host.client("db/v").pwrite(b"late", MiB - 4)
    lab.host.stop()
    error = recover(lab, plan, expect=1, timeout="5s")["error"]
    assert "Let it catch up" in error and "db, app are released" in error
    assert (lab.restore("db@latest") / "v.img").read_bytes().endswith(b"late")


@pytest.mark.parametrize("fills", [False, True])
def test_a_plan_is_run_again_after_its_splitter_has_died(lab, folder, fills):
    plan = write_plan(lab, folder, fills)
    plan.write_text(plan.read_text().rpartition("start = ")[0])  # So only db is written.
    lab.host.stop()
    lab.varve(*standby(lab, folder, "--once"))
    recover(lab, plan)
    io = ("qemu-io", "-f", "raw", f"nbd+unix:///db/v?socket={lab.sockets}/recovered", "-c")
    run(*io, "write -P 3 8k 4k")
    lab.wait("db", "shipped")
    end_splitter(folder, signal.SIGKILL)
    report = recover(lab, plan)
    assert results(report) == ["up", "up"]
    run(*io, "read -P 3 8k 4k")
    assert (lab.restore(f"db@position:{report['groups'][0]['position']}") / "v.img").read_bytes()[8192] == 3


def set_in_db(plan, line):
    plan.write_text(plan.read_text().replace('name = "db"', f'name = "db"\n{line}'))


@pytest.mark.parametrize("fills", [False, True])
def test_a_named_point_is_served_or_the_run_fails(lab, folder, fills):
    lab.bookmark("db", "b")
    lab.host.stop()
    lab.wait("db", "shipped")
    lab.varve(*standby(lab, folder, "--once"))
    recover(lab, plan := write_plan(lab, folder, fills))
    end_splitter(folder)
    set_in_db(plan, 'point = "b"')
    for arguments in ((), ("--resume", "db")):
        error = recover(lab, plan, *arguments, expect=1)["error"]
    assert (folder / "order").read_text() == "start db\nstart app\n"
    lab.varve(*error.split("`")[1].split()[1:])
    served = recover(lab, plan, "--resume", "db")["groups"][0]["position"]
    assert (lab.restore(f"db@position:{served}") / "v.img").read_bytes() == b"\1" * MiB


@pytest.mark.parametrize("change", ["bypass", "shrink"])
def test_a_point_is_not_held_after_a_change_that_is_no_logged_write(lab, folder, change):
    lab.bookmark("db", "b")
    lab.host.stop()
    lab.wait("db", "shipped")
    set_in_db(plan := write_plan(lab, folder, fills=True), 'point = "b"')
    plan.write_text(plan.read_text().replace(IO, "true"))
    recover(lab, plan)
    lab.wait("db", "filled")
    if change == "shrink":
        for size in ("4KiB", "1MiB"):
            lab.varve("volume", "resize", "db/v", size, "--yes")
    else:
        client = nbd.NBD()
        client.connect_uri(f"nbd+unix:///db/v?socket={lab.sockets}/recovered")
        lab.kill(*lab.names("node"))
        lab.varve("bypass", "--state", folder / "state", "--yes")
        client.pwrite(b"alone", 0)
        lab.start_together(*lab.names("node"))
        lab.wait("db", "protected")
    end_splitter(folder)
    assert "varve rollback db@" in recover(lab, plan, expect=1)["error"]


def test_a_disk_that_has_changed_fails_until_it_is_accepted(lab, folder):
    lab.host.stop()
    lab.varve(*standby(lab, folder, "--once"))
    recover(lab, plan := write_plan(lab, folder))
    end_splitter(folder)
    (folder / "standby/db/v.img").write_bytes(bytes(MiB - 1) + b"x")
    for _ in range(2):
        end_splitter(folder)
        assert "varve rollback db@latest" in recover(lab, plan, expect=4)["error"]
        lab.wait("db", "protected")
    assert (folder / "order").read_text() == "start db\nstart app\n"

    gaps = len(lab.group("db")["gaps"])
    lab.pause(*lab.names("node"))
    lab.varve("bypass", "--state", folder / "state", "--yes")
    run("qemu-io", "-f", "raw", f"nbd+unix:///db/v?socket={lab.sockets}/recovered", "-c", "write -P 1 4k 4k")
    lab.resume(*lab.names("node"))
    wait_until(lambda: len(lab.group("db")["gaps"]) > gaps, "a later gap")
    lab.wait("db", "protected")
    lab.varve("wait", "db", "--checked", expect=4)
    lab.varve("rollback", "db@latest")
    lab.wait("db", "checked")
    assert recover(lab, plan, "--resume", "db")["passed"]


def test_a_recovery_fails_for_rot_that_is_found_behind_the_application(lab, folder):
    lab.varve("volume", "resize", "db/v", "96MiB")
    lab.host.stop()
    lab.wait("db", "shipped")
    lab.varve(*standby(lab, folder, "--once"))
    before = (disk := folder / "standby/db/v.img").stat()
    with open(disk, "r+b") as file:
        os.pwrite(file.fileno(), b"rot", 80 * MiB)
    os.utime(disk, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert results(recover(lab, write_plan(lab, folder), "--test", expect=4))[0] == "failed"
    for arguments in ((), ("--resume", "app")):
        report = recover(lab, write_plan(lab, folder), *arguments, expect=4)
        assert results(report)[0] == "failed" and "position" not in report["groups"][0]


def test_a_plan_must_have_a_volume_that_was_added_since(lab, folder):
    lab.host.stop()
    lab.varve(*standby(lab, folder, "--once"))
    recover(lab, plan := write_plan(lab, folder))
    lab.protect("db/w").stop()
    assert "lacks a disk" in recover(lab, plan, "--resume", "db", expect=2)["error"]
    end_splitter(folder)
    assert "lacks a disk" in recover(lab, plan, expect=2)["error"]
    set_in_db(plan, f'disks = {{w = "{lab.primary("db/w")}"}}')
    assert recover(lab, plan)["passed"]


def test_a_point_from_before_a_retirement_comes_up_whole(lab, folder):
    lab.primary("db/w").write_bytes(b"\7" * MiB)
    leaving = lab.protect("db/w")
    lab.bookmark("db", "b")
    for host in (leaving, lab.host):
        host.stop()
    lab.wait("db", "shipped")
    lab.varve(*standby(lab, folder, "--once"))
    lab.varve("volume", "retire", "db/w", "--yes")
    set_in_db(plan := write_plan(lab, folder), 'point = "b"')
    before = (disk := folder / "standby/db/w.img").stat()
    for byte, code in ((b"\6", 4), (b"\7", 0)):  # No splitter would find rot in this one.
        with open(disk, "r+b") as file:
            os.pwrite(file.fileno(), byte, MiB // 2)
        os.utime(disk, ns=(before.st_atime_ns, before.st_mtime_ns))
        assert recover(lab, plan, expect=code)["passed"] == (code == 0)
    assert (lab.restore("db@latest") / "w.img").read_bytes() == b"\7" * MiB


def test_a_recovery_reports_what_the_store_says_of_its_moment_now(lab, make_lab, folder):
    assert lab.json(*standby(lab, folder, "--once"))["groups"][1]["warnings"] == []
    second = lose_the_site(lab, make_lab)
    second.varve("adopt", "--yes", "--fence")
    restore = ("restore", "db@latest", "--from-store", lab.kit, "--to")
    wait_until(lambda: lab.json(*restore, lab.fresh_path("out"))["warnings"], "the adoption's gap", pause=1)
    assert recover(second, write_plan(lab, folder))["groups"][0]["warnings"]


def test_a_doubtful_moment_is_recovered_only_on_request(lab, make_lab, folder):
    lab.create_group("g", on_overload="gap")
    lost, healthy = (lab.protect(f"g/{name}", size=MiB) for name in "wv")
    lost.kill()
    healthy.client("g/v").pwrite(b"wanted", 0)
    moment = str(Point.at("g", time.time_ns())).partition("@")[2]
    once = ("standby", "g", "--once", "--to", folder / "standby", "--from-store", lab.kit)
    asked = (*once, f"--at={moment}", "--unproven")
    wait_until(lambda: not lab.varve(*asked, expect=None).returncode, "its shipping", 180, 1)
    lab.varve(*asked[:-1], expect=4)
    lab.varve(*once)
    assert (folder / "standby/g/v.img").read_bytes() == bytes(MiB)
    lab.varve(*asked)

    healthy.kill()
    (second := lose_the_site(lab, make_lab)).varve("adopt", "--yes", "--fence")
    plan = write_plan(lab, folder)
    plan.write_text(plan.read_text().split("[[group]]")[0] + f'[[group]]\nname = "g"\npoint = "{moment}"\n')
    assert "unproven = true" in recover(second, plan, expect=4)["error"]
    plan.write_text(plan.read_text() + "unproven = true")
    assert recover(second, plan)["groups"][0]["unproven"]
    assert "--unproven" in second.varve("audit").stdout
    assert (second.restore("g@latest") / "v.img").read_bytes().startswith(b"wanted")


def test_the_runbook_fails_over_and_back(lab, make_lab, folder):
    plan = write_plan(lab, folder)
    lab.varve(*standby(lab, folder, "--once"))
    second = lose_the_site(lab, make_lab)
    second.varve("adopt", "--yes")
    recover(second, plan)

    (home := folder / "home").mkdir()
    old_disks = [f"--onto={volume}={lab.primary(volume)}" for volume in ("db/v", "app/v")]
    lab.varve(*standby(lab, home, "--once", *old_disks))
    end_splitter(folder)
    for group in ("db", "app"):
        second.wait(group, "shipped")
    second.kill(*second.names("node"), *second.names("etcd"))
    lab.varve(*standby(lab, home, "--once"))
    assert lab.primary("db/v").read_bytes()[4095:4097] == b"\2\1"
    third = make_lab(kit=lab.kit)
    third.varve("adopt", "--yes", "--fence")
    (home / "plan.toml").write_text(plan.read_text().replace(f"{folder}/state", f"{home}/state"))
    recover(third, home / "plan.toml")
    assert_protected(third)
    lab.varve(*standby(lab, folder, "--take-back", "--once"))
    assert states(lab, folder) == {"following"}


def test_no_application_starts_without_all_of_its_volumes(lab, folder):
    plan = write_plan(lab, folder, fills=True)
    lab.host.stop()
    (folder / "app.img").write_bytes(b"not empty" * 512)
    report = recover(lab, plan, expect=1, timeout="20s")
    assert results(report) == ["up", "failed"] and "does not serve app/v" in report["error"]
    assert (folder / "order").read_text() == "start db\n"


def test_nothing_vouches_for_a_changed_disk(lab, folder):
    plan = write_plan(lab, folder)
    lab.host.stop()
    lab.varve(*standby(lab, folder, "--once"))
    os.utime(folder / "standby/db/v.img")
    lab.varve(*standby(lab, folder, "--status"), expect=1)
    lab.varve(*standby(lab, folder, "--once"))
    assert states(lab, folder) == {"following"}

    os.truncate(folder / "standby/db/v.img", 0)
    complaint = "db/v.img is not as the standby left it"
    for arguments in ((), ("--test",)):
        error = recover(lab, plan, *arguments, expect=1)["error"]
        assert complaint in error and "are released" not in error
    for option in ("--status", "--release"):
        db = lab.json(*standby(lab, folder, option), expect=1)["groups"][1]
        assert complaint in db["error"] and db["position"] is None


@pytest.mark.parametrize("runs", [False, True])
def test_a_disk_that_was_only_touched_is_compared(lab, folder, runs):
    lab.host.stop()
    for group in ("db", "app"):
        lab.wait(group, "shipped")
    service = lab.start_varve(*standby(lab, folder, "--every=200ms"))
    wait_until(lambda: service.log.read_text().count("following") == 2, "the standby")
    if not runs:
        service.stop()
    plan = write_plan(lab, folder)
    for arguments in (("--test",), ()):
        os.utime(folder / "standby/db/v.img")
        assert recover(lab, plan, *arguments)["passed"]


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs loop devices")
@pytest.mark.parametrize("fills", [False, True])
def test_a_failover_to_a_larger_device_keeps_the_volumes_size(lab, folder, request, fills):
    (folder / "backing").write_bytes(bytes(3 * MiB))
    device = run("losetup", "-f", "--show", folder / "backing").stdout.strip()
    request.addfinalizer(lambda: run("losetup", "--detach", device))
    lab.host.stop()
    if not fills:
        lab.varve(*standby(lab, folder, "--once", f"--onto=db/v={device}"))
    (plan := write_plan(lab, folder, fills)).write_text(plan.read_text().replace("db.img", device))
    for size in (MiB, 2 * MiB):
        end_splitter(folder, signal.SIGKILL if fills else signal.SIGTERM)
        recover(lab, plan)
        lab.wait("db", "filled")
        assert (lab.restore("db@latest") / "v.img").stat().st_size == size
        lab.varve("volume", "resize", "db/v", size + MiB)


def test_two_groups_do_not_follow_onto_one_disk(lab, folder):
    (disk := folder / "disk").touch()
    alone = ("standby", "--once", "--to", folder / "standby", "--from-store", lab.kit)
    lab.varve(*alone, "db", f"--onto=db/v={disk}")
    assert "is the disk of" in lab.varve(*alone, "app", f"--onto=app/v={disk}", expect=2).stderr


@pytest.mark.skipif(not (CAN_MOUNT and PROGRAMS), reason="needs root, FUSE and PostgreSQL")
def test_the_manuals_plan_brings_postgresql_up(lab, folder):
    lab.create_group("shop")
    lab.sockets.chmod(0o755)
    with mounted(lab.protect("shop/data", size=128 * MiB).uris()[0], lab.sockets / "first", "ext4") as root:
        shutil.chown(root, "postgres")
        create = f"echo 'create table orders (n int)' | {PROGRAMS}/postgres --single -D db"
        run("sh", "-c", f"{PROGRAMS}/initdb -N db && {create}", user="postgres", cwd=root)
    lab.wait("shop", "shipped")
    lab.varve(*standby(lab, folder, "--once"))
    text = (Path(__file__).parents[2] / "docs/plans.md").read_text().split("```")[1].removeprefix("toml")
    text = text.replace("/etc/varve/recovery-kit.toml", str(lab.kit)).replace("/srv", str(folder))
    text = text.replace("/mnt", str(lab.sockets)).replace("/usr/lib/postgresql/15/bin", str(PROGRAMS))
    (folder / "plan.toml").write_text(text)
    assert results(recover(lab, folder / "plan.toml", "--test")) == ["up"]


@pytest.mark.parametrize(
    "text, complaint",
    [
        ("kit = ", ":1: this is not valid TOML"),
        ('standby = "s"', "name the recovery kit"),
        ('kit = "k"\n[group]\nname = "g"', "[[group]]"),
        ('kit = "k"\n[[group]]\nname = "g"', ":2: either the plan has standby"),
        (
            'kit = "k"\n[[group]]\nname = "g"\nhelth = "x"',
            ':4: "helth" does not belong here; did you mean health',
        ),
        ('kit = "k"\n[[group]]\nname = "g"\nunproven = true', ':4: "unproven" needs a point'),
        ('kit = "k"\n[[group]]\nname = "g"\ntimeout = 5', ':4: "timeout" needs some text'),
        ('kit = "k"\nstandby = "s"\n[[group]]\nname = "g"\n[[group]]\nname = "g"', ":6: g is listed twice"),
    ],
)
def test_a_wrong_plan_is_refused(folder, text, complaint):
    (folder / "plan").write_text(text)
    assert complaint in run(VARVE, "recover", "plan", "--test", cwd=folder, expect=2).stderr
    assert os.listdir(folder) == ["plan"]


def test_a_recovery_fails_on_a_disk_that_was_filled_from_a_gap(lab, folder):
    lab.create_group("copy")
    lab.host.stop()
    with lab.primary("db/v").open("r+b") as disk:
        disk.write(b"fsck")
    lab.bookmark("db", "b")
    clone = lab.protect("copy/v", holds="db@b", fill=True, state=folder / "state")
    lab.wait("copy", "filled")
    lab.host.start()
    lab.wait("db", "protected")
    clone.stop()
    plan = write_plan(lab, folder, fills=True)
    group = f'[[group]]\nname = "copy"\ndisks = {{v = "{lab.primary("copy/v")}"}}'
    plan.write_text(plan.read_text().split("[[group]]")[0] + group)
    assert "gap" in recover(lab, plan, expect=4)["error"]
