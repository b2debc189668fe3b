"""Primaries that others write, revert or replace, and hosts that only restart."""

import mmap
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.restarts import run_hosts
from lab.harness.points import Point
from lab.harness.programs import MiB, run, wait_until

needs_root = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs loop devices"
)

UNSAMPLED = 9 * MiB


@pytest.fixture(params=["file", pytest.param("device", marks=needs_root)])
def protected(request, shared_lab, folder):
    """A group of its own with one volume, and the volume's splitter and primary."""
    lab, group = shared_lab, shared_lab.fresh_path("g").name
    primary, device = lab.primary(f"{group}/v"), None
    if request.param == "device":
        (folder / "backing").write_bytes(bytes(16 * MiB))
        device = run("losetup", "--find", "--show", folder / "backing").stdout.strip()
        primary.symlink_to(device)
    lab.create_group(group)
    host = lab.protect(f"{group}/v")
    yield group, host, primary
    host.kill()
    if device:
        run("losetup", "--detach", device)


def save(host, data, offset):
    client = host.client(host.volumes[0])
    client.pwrite(data, offset)
    client.flush()
    client.shutdown()


def write_directly(primary, data, offset):
    with primary.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def assert_gap_at(lab, point, primary):
    lab.wait(point.group, "protected")
    lab.try_restore(point, lab.fresh_path("refused"), expect=4)
    assert (lab.restore(f"{point.group}@latest") / "v.img").read_bytes() == primary.read_bytes()


def test_a_write_beside_a_busy_splitter_opens_a_gap(shared_lab, protected):
    group, host, primary = protected
    done = threading.Event()

    def keep_writing():
        client = host.client(f"{group}/v")
        while not done.is_set():
            client.pwrite(random.randbytes(4096), 5 * MiB)

    writer = threading.Thread(target=keep_writing)
    writer.start()
    try:
        write_directly(primary, b"foreign", UNSAMPLED)
        after = Point.at(group, time.time_ns() + 50_000_000)
        wait_until(lambda: "another program has written" in host.log.read_text(), "the alarm")
    finally:
        done.set()
        writer.join()
    assert_gap_at(shared_lab, after, primary)


def test_a_write_while_the_splitter_is_stopped_is_a_gap_from_that_write(shared_lab, protected):
    group, host, primary = protected
    save(host, b"saved", 0)
    before = shared_lab.bookmark(group, "before")
    host.stop()
    write_directly(primary, b"foreign", UNSAMPLED)
    meanwhile = shared_lab.bookmark(group, "meanwhile")
    host.start()
    assert_gap_at(shared_lab, meanwhile, primary)
    assert (shared_lab.restore(before) / "v.img").read_bytes().rstrip(b"\0") == b"saved"


def test_a_primary_that_was_wiped_is_served_and_can_be_rolled_back(shared_lab, protected):
    group, host, primary = protected
    save(host, b"saved", 0)
    before = shared_lab.bookmark(group, "before")
    host.stop()
    write_directly(primary, bytes(16 * MiB), 0)
    meanwhile = shared_lab.bookmark(group, "meanwhile")
    host.start()
    assert_gap_at(shared_lab, meanwhile, primary)
    shared_lab.varve("rollback", before, "--yes")
    assert host.client(f"{group}/v").pread(5, 0) == b"saved"


def test_a_restore_onto_the_primary_after_a_crash_stands(shared_lab, protected):
    group, host, primary = protected
    save(host, b"good", UNSAMPLED)
    good = shared_lab.bookmark(group, "good")
    save(host, b"evil", UNSAMPLED)
    host.kill()
    down = shared_lab.bookmark(group, "down", "--pin")
    time.sleep(4)  # Until then, the file's time could be the splitter's own work.
    shared_lab.varve("restore", good, "--onto", f"v={primary}", "--yes")
    meanwhile = Point.at(group, time.time_ns())
    host.start()
    assert host.client(f"{group}/v").pread(4, UNSAMPLED) == b"good"
    assert_gap_at(shared_lab, meanwhile, primary)
    assert (shared_lab.restore(down) / "v.img").read_bytes().strip(b"\0") == b"evil"


def test_a_write_through_a_mapping_leaves_a_warning_though_it_is_overwritten(shared_lab, protected):
    group, host, primary = protected
    before = shared_lab.bookmark(group, "before")
    host.stop()  # So that the splitter has looked at the primary since.
    host.start()
    shared_lab.wait(group, "protected")
    with open(primary, "r+b") as file, mmap.mmap(file.fileno(), UNSAMPLED + 8) as mapping:
        shared_lab.varve("verify", group)
        save(host, b"before", 0)
        mapping[UNSAMPLED : UNSAMPLED + 8] = b"outsider"
        save(host, b"beside", 0)
        lacking = shared_lab.bookmark(group, "lacking")
        save(host, b"the application's", UNSAMPLED)

    def is_marked(point):
        result = shared_lab.try_restore(point, shared_lab.fresh_path("restored"))
        return result.returncode == 4 or " is suspect: " in result.stderr

    wait_until(lambda: is_marked(lacking), "the moment that lacks the write to be marked")
    assert not is_marked(before)


def test_a_restore_onto_the_primary_just_after_a_crash_stands(shared_lab, protected):
    """The file's time may then be the splitter's own work, so the gap may begin only at the start."""
    group, host, primary = protected
    save(host, b"good", UNSAMPLED)
    good = shared_lab.bookmark(group, "good")
    save(host, b"evil", UNSAMPLED)
    host.kill()
    shared_lab.varve("restore", good, "--onto", f"v={primary}", "--yes")
    meanwhile = Point.at(group, time.time_ns())
    host.start()
    assert host.client(f"{group}/v").pread(4, UNSAMPLED) == b"good"
    shared_lab.wait(group, "protected")
    result = shared_lab.try_restore(meanwhile, shared_lab.fresh_path("meanwhile"))
    assert result.returncode == 4 or " is suspect: " in result.stderr
    assert (shared_lab.restore(f"{group}@latest") / "v.img").read_bytes() == primary.read_bytes()


@needs_root
def test_a_shrink_and_a_rollback_wait_for_another_program_to_go(shared_lab):
    lab, group = shared_lab, shared_lab.fresh_path("g").name
    lab.create_group(group)
    host = lab.protect(f"{group}/v")
    point = lab.bookmark(group, "good")
    shrink = ("volume", "resize", f"{group}/v", 8 * MiB, "--yes")
    with lab.primary(f"{group}/v").open("r+b"):
        wait_until(lambda: "open for writing" in host.log.read_text(), "the other program to be seen")
        wait_until(lambda: "has been compared" in host.log.read_text(), "the comparison")
        for command in (shrink, ("rollback", point, "--yes")):
            assert "open for writing" in lab.varve(*command, expect=1).stderr
    lab.varve(*shrink)
    assert host.log.read_text().count("has been compared") >= 2
    host.stop()


MAP_AND_WRITE = """
import mmap, os, sys
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
os.closerange(3, 100)
print(flush=True)
sys.stdin.readline()
mapped[5 << 20 : (5 << 20) + 4096] = b"BAD!" * 1024
mapped.flush()
print(flush=True)
sys.stdin.readline()
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes a right away from root")
@pytest.mark.parametrize("sees_mappings", [True, False])
def test_a_rollback_keeps_nothing_that_was_written_through_a_mapping(shared_lab, sees_mappings):
    lab, group = shared_lab, shared_lab.fresh_path("g").name
    lab.create_group(group)
    primary = lab.primary(f"{group}/v")
    primary.write_bytes(good := random.randbytes(16 * MiB))
    blinkers = () if sees_mappings else ("setpriv", "--bounding-set=-sys_admin,-checkpoint_restore")
    host = lab.protect(f"{group}/v")
    rollback = ("rollback", lab.bookmark(group, "good"), "--yes")
    command = [sys.executable, "-c", MAP_AND_WRITE, primary]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as other:
        other.stdout.readline()
        host.replace(*blinkers, *host.command)
        lab.varve("verify", group)  # So that no comparison is due when it writes.
        other.stdin.write(b"\n")
        other.stdout.readline()
        # The write moves the file's time, and a rollback is refused while the splitter copies it again.
        lab.wait(group, "protected")
        if sees_mappings:
            assert f"process {other.pid} " in lab.varve(*rollback, expect=1).stderr
        else:
            lab.varve(*rollback)
            assert primary.read_bytes() == good
    lab.varve(*rollback)
    assert primary.read_bytes() == good
    host.stop()


def test_a_writer_is_known_at_once_and_after_a_replacement(shared_lab):
    lab, group = shared_lab, shared_lab.fresh_path("g").name
    lab.create_group(group)
    host = lab.protect(f"{group}/v")
    rollback = ("rollback", lab.bookmark(group, "good"), "--yes")
    with lab.primary(f"{group}/v").open("r+b"):
        assert "open for writing" in lab.varve(*rollback, expect=1).stderr
        host.replace()
        wait_until(lambda: "open for writing" in str(lab.group(group)["attention"]), "the status to tell")
        assert "open for writing" in lab.varve(*rollback, expect=1).stderr
    lab.varve(*rollback)
    host.stop()


def test_a_file_that_is_replaced_while_it_is_served_needs_attention_and_is_refused(shared_lab, folder):
    lab = shared_lab
    lab.create_group("swap")
    host, primary = lab.protect("swap/v"), lab.primary("swap/v")
    (folder / "new").write_bytes(random.randbytes(16 * MiB))
    os.replace(folder / "new", primary)

    def causes():
        return [entry["cause"] for entry in lab.group("swap")["attention"]]

    wait_until(lambda: "host-trouble" in causes(), "the status to tell")
    time.sleep(3)
    save(host, b"still mine", 0)
    host.stop()
    meanwhile = lab.bookmark("swap", "meanwhile")
    assert "looks stale" in run(*host.command, expect=2, **host.options).stderr
    lab.varve("restore", "swap@latest", "--onto", f"v={primary}", "--yes")
    host.start()
    lab.wait("swap", "protected")
    assert "host-trouble" not in causes()
    for point in (meanwhile, "swap@latest"):
        assert (lab.restore(point) / "v.img").read_bytes().rstrip(b"\0") == b"still mine"


@needs_root
def test_kills_reboots_and_power_cuts_cost_no_gap_and_no_copy(lab):
    assert not run_hosts(lab, hosts=4, faults=12, seed=1).missed


@needs_root
def test_a_gap_needs_no_room_on_the_state_directorys_disk(lab, folder):
    lab.varve("group", "create", "g", "--on-overload", "gap", "--max-stall", "1s")
    state = folder / "state"
    state.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=1m", "none", state)
    try:
        host = lab.protect("g/v", size=16 * 1024 * MiB, state=state)
        run("dd", "if=/dev/zero", f"of={state}/others", expect=1)
        lab.kill(*lab.names("node"))
        save(host, b"alone", UNSAMPLED)
        for name in lab.names("node"):
            lab.start(name)
        wait_until(lambda: lab.group("g")["gaps"], "the gap")
        lab.wait("g", "protected")
    finally:
        run("umount", "--lazy", state)


def assert_waits_for_an_exact_time(lab):
    time_given = lab.json("wait", "g", "--protected", "--timeout=180s", timeout=240)["time"]
    assert (lab.restore(f"g@{time_given}") / "v.img").read_bytes() == lab.primary("g/v").read_bytes()


def test_a_comparison_after_a_crash_shows_and_is_waited_for(make_lab):
    lab = make_lab(store_latency="1ms-5ms", store_errors=0)
    lab.create_group("g")
    lab.primary("g/v").write_bytes(os.urandom(MiB))
    host = lab.protect("g/v")
    lab.wait("g", "shipped")
    host.kill()
    lab.kill(*(nodes := lab.names("node")))
    lab.start_together(*nodes)
    lab.pause("store")
    host.start()
    wait_until(lambda: "being compared" in lab.varve("status", expect=None).stdout, "the comparison to show")
    assert "Comparing" in lab.varve("group", "show", "g").stdout
    assert "still comparing" in lab.varve("wait", "g", "--protected", "--timeout=10s", expect=3).stderr
    lab.resume("store")
    assert_waits_for_an_exact_time(lab)


def test_a_wait_beside_a_dead_splitter_of_a_gap_group_gives_a_time_that_restores(make_lab):
    lab = make_lab(store_latency="1ms-5ms", store_errors=0)
    lab.create_group("g", on_overload="gap")
    host = lab.protect("g/v", size=MiB)
    host.kill()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(assert_waits_for_an_exact_time, lab)
        lab.varve("wait", "g", "--protected", "--timeout=1s", expect=3)
        host.start()
        waiting.result()
