"""What scripts rely on: JSON on standard output, exit codes, and how points and settings are read."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

from lab.harness.points import SECOND, Point, parse_time, violations
from lab.harness.programs import VARVE, run, wait_until
from lab.promises.disks import wipe


def test_every_command_prints_only_json_when_asked(shared_lab, folder):
    lab = shared_lab
    assert lab.json("group", "create", "j", "--keep-all", "72h", "--keep", "1h:30d", "--keep", "1d:365d")
    lab.load(lab.protect("j/v"), bytes="1MB").wait()
    for command in (
        *(("group", "list"), ("group", "set", "j", "--max-stall", "4s"), ("group", "show", "j")),
        *(("bookmark", verb, "j", "b") for verb in ("create", "pin", "unpin")),
        *(("bookmark", "list", "j"), ("wait", "j", "--protected"), ("wait", "j", "--shipped")),
        ("restore", "j@b", "--to", folder / "a"),
        ("restore", "j@b", "--to", folder / "b", "--from-store", lab.kit),
        *(("diff", "j@b", "j@latest"), ("rollback", "j@b"), ("bookmark", "delete", "j", "b")),
        *(("gc",), ("check",), ("check", "j", "--read-data"), ("status",)),
    ):
        assert isinstance(lab.json(*command), (dict, list)), command


def test_one_moment_has_many_spellings_and_an_ambiguous_one_is_refused(shared_lab, folder):
    lab = shared_lab
    lab.create_group("t")
    load = lab.load(lab.protect("t/v"), rate="2MB/s")
    second = time.time_ns() // SECOND + 1
    time.sleep(2)
    load.finish()
    local = datetime.fromtimestamp(second, timezone(timedelta(hours=5, minutes=30)))
    for index, spelling in enumerate((local.isoformat(), local.strftime("%Y-%m-%d %H:%M:%S"))):
        env = lab.env_with(lab.admin_config) | {"TZ": "Asia/Kolkata"}
        run(VARVE, "restore", f"t@{spelling}", "--to", folder / str(index), env=env)
        assert violations(Point.at("t", second * SECOND), folder / str(index), lab.records) == []
    env["TZ"] = "Europe/London"
    run(VARVE, "restore", "t@2024-10-27 01:30:00", "--to", folder / "twice", env=env, expect=2)


def test_a_flag_beats_the_environment(shared_lab):
    shared_lab.varve("--config", shared_lab.admin_config, "group", "list", config=shared_lab.dir / "absent")
    shared_lab.varve("group", "list", "--config", shared_lab.admin_config, config=shared_lab.dir / "absent")


def test_what_cannot_be_reached_exits_with_3(lab, folder):
    lab.create_group("g")
    lab.load(lab.protect("g/v"), bytes="1MB").wait()
    lab.wait("g", "shipped")
    lab.kill(*lab.names("node"), *lab.names("store"))
    commands = [("status",), ("bookmark", "create", "g", "b"), ("wait", "g", "--shipped", "--timeout=1s")]
    commands.append(("restore", "g@latest", "--to", folder / "out", "--from-store", lab.kit))
    with ThreadPoolExecutor(len(commands)) as pool:  # each retries for some seconds
        list(pool.map(lambda command: lab.varve(*command, expect=3), commands))
    assert list(folder.glob("out/*")) == []


def test_losing_every_copy_of_unshipped_writes_is_a_gap_that_the_store_knows_too(lab, folder):
    lab.create_group("g")
    host = lab.protect("g/a", "g/b")
    lab.load(host, bytes="4MB").wait()
    before = lab.bookmark("g", "before")
    lab.wait("g", "shipped")
    lab.set_store(errors=1)
    lab.load(host, bytes="4MB").wait()
    lost = Point.at("g", time.time_ns())
    lab.load(host, bytes="1MB").wait()
    holders = lab.group("g")["journal_nodes"]
    lab.kill(*holders)
    lab.set_store(errors=0.01)
    for node in holders:
        wipe(lab.data_dir(node))
        lab.start(node)
    lab.load(host, bytes="1MB").wait()
    lab.wait("g", "protected")
    after = lab.bookmark("g", "after")
    lab.wait("g", "shipped")

    (gap,) = wait_until(lambda: lab.group("g")["gaps"], "the gap")
    assert before.earliest <= parse_time(gap["from"]) < lost.earliest < parse_time(gap["to"]) <= after.latest
    for from_store in (False, True):
        refusal = lab.try_restore(lost, folder / "lost", from_store, expect=4).stderr
        assert gap["from"] in refusal and gap["to"] in refusal
        for point in (before, after, *(Point.at("g", parse_time(edge)) for edge in gap.values())):
            lab.assert_exact(point, from_store)
