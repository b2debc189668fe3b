"""Hosts that stop, crash and lose touch, and the life of their volumes."""

import filecmp
import ctypes
import mmap
import os
import random
import re
import shutil
import signal
import tempfile
import time
from contextlib import ExitStack

import nbd
import pytest

from lab.harness.load import AWKWARD
from lab.harness.points import Point
from lab.harness.programs import VARVE, Background, MiB, run, wait_until

TiB = 1 << 40


def connect(host, volume):
    client = nbd.NBD()
    client.connect_uri(host.uri(volume))
    return client


def write(host, volume, data, offset=0):
    client = connect(host, volume)
    client.pwrite(data, offset)
    client.shutdown()


def protect(lab, group, **options):
    lab.create_group(group)
    return lab.protect(f"{group}/v", **options)


def assert_mirrored(lab, group):
    lab.wait(group, "protected")
    assert filecmp.cmp(lab.restore(f"{group}@latest") / "v.img", lab.primary(f"{group}/v"), shallow=False)


def overwrite_unnoticed(path, data, offset=0):
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_kills_and_stops_under_load_lose_nothing_and_open_no_gap(shared_lab):
    lab, host = shared_lab, protect(shared_lab, "kills")
    load = lab.load(host, rate="5MB/s", **AWKWARD)
    points = []
    for index in range(6):
        time.sleep(0.3)
        points.append(lab.bookmark("kills", f"b{index}"))
        if index % 3 == 2:
            assert host.stop() == 0
            assert not host.address.exists()
        else:
            host.kill()
        host.start()
    load.finish()
    for point in points:
        lab.assert_exact(point)
    assert_mirrored(lab, "kills")
    assert lab.group("kills")["gaps"] == []


def test_a_primary_that_lied_about_a_sync_is_kept_and_the_way_back_is_named(shared_lab):
    lab, host = shared_lab, protect(shared_lab, "power")
    state = host.log.with_suffix("")
    write(host, "power/v", b"older", 5 * MiB)
    host.stop()
    host.start()
    host.pause()
    noted = (state / "power@v.note").read_bytes()
    host.resume()
    data = random.randbytes(3 * MiB)
    write(host, "power/v", data, 777)
    host.kill()
    (state / "power@v.note").write_bytes(noted)
    overwrite_unnoticed(lab.primary("power/v"), bytes(4 * MiB))
    host.start()
    assert_mirrored(lab, "power")
    assert lab.primary("power/v").read_bytes().strip(b"\0") == b"older"
    assert len(lab.group("power")["gaps"]) == 1
    lab.varve(*re.search(r"`varve (rollback \S+)`", host.log.read_text())[1].split())
    assert connect(host, "power/v").pread(len(data), 777) == data


@pytest.mark.parametrize("how", ["written", "replaced"])
def test_a_primary_that_changed_behind_our_back_is_kept_and_copied(shared_lab, how):
    lab, host = shared_lab, protect(shared_lab, how)
    write(host, f"{how}/v", b"old" * MiB)
    before = lab.bookmark(how, "before")
    primary, data = lab.primary(f"{how}/v"), random.randbytes(MiB)
    if how == "written":
        host.stop()
    else:
        host.kill()
        primary.unlink()
    primary.write_bytes(data)
    if how == "replaced":  # Another disk needs consent.
        refusal = run(*host.command, expect=2, **host.options).stderr
        host.command += re.search(r"`(--supersede \S+)`", refusal)[1].split()
    host.start()
    assert_mirrored(lab, how)
    assert primary.read_bytes() == data
    assert (lab.restore(before) / "v.img").read_bytes()[: 3 * MiB] == b"old" * MiB


def test_a_second_splitter_is_refused_unless_the_first_is_silent(shared_lab, folder):
    lab, first = shared_lab, protect(shared_lab, "twice")
    other = shutil.copy(lab.primary("twice/v"), folder / "other.img")
    for state, primary, why in [
        (folder / "state", lab.primary("twice/v"), "in use"),
        (first.log.with_suffix(""), other, "in use"),
        (folder / "state", other, "another splitter is serving"),
    ]:
        command = ("protect", "--state", state, "--listen", f"unix:{folder}/s", f"twice/v={primary}")
        assert why in lab.varve(*command, config=lab.host_config, expect=1).stderr
    assert run("qemu-io", "-f", "raw", "-c", "write 0 1", lab.primary("twice/v"), expect=1)
    os.replace(other, lab.primary("twice/v"))
    first.pause()
    second = lab.protect("twice/v")
    first.resume()
    assert first.process.wait(30) == 1
    assert "another splitter" in first.log.read_text()
    write(second, "twice/v", b"second")
    assert_mirrored(lab, "twice")


def test_a_host_logs_why_its_writes_wait(lab):
    lab.create_group("g")
    host = lab.protect("g/v")
    lab.pause(*lab.names("node"))
    load = lab.load(host, bytes="64KiB")
    wait_until(lambda: "g/v: a write has waited" in host.log.read_text(), "the warning")
    lab.resume(*lab.names("node"))
    load.wait()


def test_a_gap_outlasts_a_crash_and_closes_by_itself(lab):
    lab.create_group("g", on_overload="gap", max_stall="1s")
    host = lab.protect("g/v")
    write(host, "g/v", b"before")
    before = lab.bookmark("g", "before")
    lab.restore(before)
    lab.pause(*lab.names("node"))
    write(host, "g/v", b"inside", MiB)
    host.kill()
    host.start()
    write(host, "g/v", b"inside too", 2 * MiB)
    inside = Point.at("g", time.time_ns())
    lab.resume(*lab.names("node"))
    wait_until(lambda: any(gap["to"] for gap in lab.group("g")["gaps"]), "the gap to close")
    assert_mirrored(lab, "g")
    lab.wait("g", "shipped")
    for from_store in (False, True):
        lab.try_restore(inside, lab.fresh_path("inside"), from_store, expect=4)
        assert (lab.restore(before, from_store) / "v.img").read_bytes().rstrip(b"\0") == b"before"


@pytest.fixture
def file_in_memory():
    with tempfile.NamedTemporaryFile(prefix="varve-test-", dir="/dev/shm", delete=False) as file:
        file.truncate(16 * MiB)
    yield file.name
    os.unlink(file.name)


@pytest.fixture
def overwrite_without_a_trace():
    """On tmpfs, a write to a mapped page that has been read changes no time, and is reported to nobody.
    Nor is the file's close, for as long as the mapping lasts."""
    libc, mappings, size = ctypes.CDLL(None), [], ctypes.c_size_t(16 * MiB)
    libc.mmap.restype = ctypes.c_void_p

    def overwrite(path, data, offset):
        with path.open("r+b") as file:
            access = mmap.PROT_READ | mmap.PROT_WRITE
            mappings.append(libc.mmap(None, size, access, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)))
        assert ctypes.string_at(mappings[-1] + offset, len(data)) != data
        ctypes.memmove(mappings[-1] + offset, data, len(data))

    yield overwrite
    for mapping in mappings:
        libc.munmap(ctypes.c_void_p(mapping), size)


@pytest.mark.parametrize(
    "closes", [True, pytest.param(False, marks=pytest.mark.skipif(os.geteuid() != 0, reason="needs root"))]
)
def test_a_program_whose_writes_are_not_reported_starts_a_comparison(shared_lab, file_in_memory, closes):
    lab, group = shared_lab, f"unreported-{int(closes)}"
    lab.primary(f"{group}/v").symlink_to(file_in_memory)
    protect(lab, group)
    with ExitStack() as stack:
        file = stack.enter_context(open(file_in_memory, "r+b"))
        content = stack.enter_context(mmap.mmap(file.fileno(), 0))
        assert content[3 * MiB] == 0
        content[3 * MiB] = 1
        if closes:
            stack.close()
        wait_until(lambda: lab.group(group)["gaps"], "the repair")
        assert lab.group(group)["suspect"]
    assert_mirrored(lab, group)


def test_verify_finds_and_repairs(shared_lab, file_in_memory, overwrite_without_a_trace):
    shared_lab.primary("verify/v").symlink_to(file_in_memory)
    lab, host = shared_lab, protect(shared_lab, "verify")
    load = lab.load(host, rate="5MB/s", **AWKWARD)
    time.sleep(0.5)
    lab.varve("verify", "verify")
    load.finish()
    overwrite_without_a_trace(lab.primary("verify/v"), random.randbytes(8192), 3 * MiB)
    found = lab.json("verify", "verify/v", config=lab.host_config, expect=6)["volumes"][0]
    assert found["first_ranges"] == [{"offset": 3 * MiB, "length": 8192}]
    assert lab.group("verify")["state"] == "verify-failed"
    lab.varve("verify", "verify", "--repair")
    assert lab.group("verify")["state"] == "protected" and lab.group("verify")["suspect"]
    lab.varve("verify", "verify")
    assert_mirrored(lab, "verify")


def test_verify_finds_a_pack_that_only_a_node_still_has(lab, bucket_of):
    lab.create_group("g")
    host = lab.protect("g/v", size=MiB)
    write(host, "g/v", random.randbytes(MiB))
    lab.wait("g", "shipped")
    lab.varve("verify", "g")
    lab.set_store(errors=0, list_delay="0s")
    max(bucket_of(lab).objects.all(), key=lambda found: found.size).delete()
    assert lab.json("verify", "g", expect=6)["volumes"][0]["differing_bytes"] == MiB


def test_resizing_adding_moving_and_retiring_keep_history(shared_lab):
    lab, host = shared_lab, protect(shared_lab, "life", size=2 * MiB)
    shapes = []

    def note(**sizes):
        shapes.append((lab.bookmark("life", f"b{len(shapes)}"), sizes))

    write(host, "life/v", b"x" * 2 * MiB)
    note(v=2 * MiB)
    lab.varve("volume", "resize", "life/v", "1MiB", expect=2)
    lab.varve("volume", "resize", "life/v", "1MiB", "--yes")
    note(v=MiB)
    lab.varve("volume", "resize", "life/v", "3MiB")
    assert connect(host, "life/v").pread(3 * MiB, 0) == b"x" * MiB + bytes(2 * MiB)
    lab.protect("life/w", size=MiB)
    note(v=3 * MiB, w=MiB)
    lab.varve("volume", "retire", "life/w", expect=2)
    lab.varve("volume", "retire", "life/w", "--yes")
    host.stop()
    lab.lab("credentials", "second", "--role", "host")
    lab.varve("volume", "move", "life/v", "second")
    lab.protect("life/v", config=lab.root / "second.toml")
    note(v=3 * MiB)
    [listed] = lab.json("volume", "list", "life")
    assert (listed["host"], listed["state"], listed["splitter"]) == ("second", "protected", "running")
    for point, sizes in shapes:
        images = lab.restore(point)
        assert {image.stem: image.stat().st_size for image in images.glob("*.img")} == sizes
        assert (images / "v.img").read_bytes()[:MiB] == b"x" * MiB


def test_a_huge_volume_and_huge_trims(shared_lab):
    """ext4 allows no larger file; the simulator's test has 64 TiB."""
    lab, host = shared_lab, protect(shared_lab, "huge", size=MiB)
    lab.varve("volume", "resize", "huge/v", "15TiB")
    client = connect(host, "huge/v")
    client.pwrite(b"gone|kept", 14 * TiB - 5)
    for gibibytes in range(0, 14 * 1024, 2):
        client.aio_trim(2 << 30, gibibytes << 30)
    while client.aio_in_flight():
        client.poll(-1)
    lab.varve("verify", "huge")
    with (lab.restore("huge@latest") / "v.img").open("rb") as image:
        image.seek(14 * TiB - 5)
        assert image.read(9) == bytes(5) + b"kept"


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs loop devices")
def test_a_block_device(shared_lab, folder):
    lab, backing = shared_lab, folder / "backing"
    backing.write_bytes(random.randbytes(4 * MiB))
    device = run("losetup", "--find", "--show", backing).stdout.strip()
    try:
        lab.primary("device/v").symlink_to(device)
        host = protect(lab, "device")
        client = connect(host, "device/v")
        client.pwrite(b"odd", 511)
        client.trim(MiB, 1001)
        client.zero(77, 2 * MiB + 5, nbd.CMD_FLAG_NO_HOLE)
        assert client.pread(MiB, 1001) == bytes(MiB)
        client.shutdown()
        with backing.open("ab") as file:
            file.write(b"leftover" * (MiB // 8))
        lab.varve("volume", "resize", "device/v", "5MiB", expect=2)
        run("losetup", "--set-capacity", device)
        lab.varve("volume", "resize", "device/v", "5MiB")
        lab.wait("device", "protected")
        gaps = lab.group("device")["gaps"]
        host.stop()
        host.start()
        assert lab.group("device")["gaps"] == gaps and len(gaps) == 1
        assert connect(host, "device/v").pread(8, 4 * MiB) == b"leftover"
        host.stop()
        run("mkfs.ext4", "-qF", device)
        host.start()
        lab.wait("device", "protected")
        host.stop()
        assert (lab.restore("device@latest") / "v.img").read_bytes() == lab.primary("device/v").read_bytes()
    finally:
        run("losetup", "--detach", device)


def test_every_host_is_frozen_around_a_bookmark_and_always_thawed(shared_lab, folder):
    lab, trace = shared_lab, folder / "trace"
    lab.create_group("app")
    lab.protect("app/plain")
    lab.varve("bookmark", "create", "app", "none", "--freeze", expect=1)
    for name in ("a", "b"):
        config = lab.root / f"hooks-{name}.toml"
        config.write_text(
            f"{lab.host_config.read_text()}\n[hooks.app]\n"
            f'freeze = "echo freeze >> {trace}; while test -e {folder}/hold; do sleep 0.1; done; '
            f'test ! -e {folder}/fail-{name}"\n'
            f'thaw = "echo thaw >> {trace}"\n'
        )
        lab.protect(f"app/{name}1", f"app/{name}2", config=config)
    lab.bookmark("app", "good", "--freeze")
    assert trace.read_text().split() == ["freeze", "freeze", "thaw", "thaw"]
    (folder / "fail-b").touch()
    assert "exited with 1" in lab.varve("bookmark", "create", "app", "bad", "--freeze", expect=1).stderr
    assert sorted(trace.read_text().split()) == 4 * ["freeze"] + 4 * ["thaw"]
    assert [bookmark["name"] for bookmark in lab.json("bookmark", "list", "app")] == ["good"]
    (folder / "fail-b").unlink()
    (folder / "hold").touch()
    interrupted = lab.start_varve("bookmark", "create", "app", "interrupted", "--freeze").process
    wait_until(lambda: trace.read_text().count("freeze") == 6, "both hosts to be freezing")
    interrupted.terminate()
    (folder / "hold").unlink()
    assert interrupted.wait(60) == 0 and trace.read_text().count("thaw") == 6
    lab.varve("group", "set", "app", "--bookmark-every", "1h", "--bookmark-freeze")
    wait_until(lambda: trace.read_text().count("thaw") >= 8, "a scheduled bookmark")
    # It is listed only once the hosts have reported their thaw.
    wait_until(lambda: any(each["scheduled"] for each in lab.json("bookmark", "list", "app")), "its listing")
    lab.varve("group", "set", "app", "--bookmark-every", "0")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_a_full_primary_fails_the_write_and_history_follows_it(shared_lab):
    lab, disk = shared_lab, shared_lab.primary("full/v").parent
    run("mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", disk)
    try:
        host = protect(lab, "full")
        client = connect(host, "full/v")
        with pytest.raises(nbd.Error) as error:
            client.pwrite(random.randbytes(2 * MiB), 0)
        assert error.value.errno == "ENOSPC"
        client.trim(MiB // 2, 0)
        client.pwrite(b"room again", 8 * MiB)
        assert_mirrored(lab, "full")
        assert len(lab.group("full")["gaps"]) == 1
    finally:
        run("umount", "--lazy", disk)


def test_a_killed_splitter_notices_nodes_that_came_back_on_old_disks(lab):
    host, nodes = protect(lab, "g"), lab.names("node")
    write(host, "g/v", b"old")
    lab.wait("g", "shipped")
    lab.set_store(errors=1)
    lab.pause(*nodes)
    for node in nodes:
        run("cp", "-a", "--sparse=always", lab.data_dir(node), lab.dir / node)
    lab.resume(*nodes)
    write(host, "g/v", b"new")
    lost = Point.at("g", time.time_ns())
    host.kill()
    lab.kill(*nodes)
    for node in nodes:
        shutil.rmtree(lab.data_dir(node))
        shutil.move(lab.dir / node, lab.data_dir(node))
    lab.set_store(errors=0)
    for node in nodes:
        lab.start(node)
    host.start()
    assert connect(host, "g/v").pread(3, 0) == b"new"
    assert_mirrored(lab, "g")
    lab.try_restore(lost, lab.fresh_path("lost"), expect=4)


def test_a_write_that_only_the_primary_remembers_is_found_and_is_a_gap(lab):
    host, nodes, etcd = protect(lab, "g"), lab.names("node"), lab.names("etcd")
    write(host, "g/v", b"kept")
    lab.bookmark("g", "before")
    folders = [*map(lab.data_dir, nodes), host.log.with_suffix("")]
    lab.kill(*etcd)
    lab.pause(*nodes)
    for folder in folders:
        run("cp", "-a", "--sparse=always", folder, folder.with_suffix(".old"))
    lab.resume(*nodes)
    before = lab.primary("g/v").stat()
    write(host, "g/v", b"forgotten", 3 * MiB)
    lost = Point.at("g", time.time_ns())
    host.kill()
    # As on a block device, no time gives the write away.
    os.utime(lab.primary("g/v"), ns=(before.st_atime_ns, before.st_mtime_ns))
    lab.kill(*nodes)
    for folder in folders:
        shutil.rmtree(folder)
        folder.with_suffix(".old").rename(folder)
    lab.lab("up")
    host.start()
    wait_until(lambda: "has been compared" in host.log.read_text(), "the comparison to end", 60)
    assert connect(host, "g/v").pread(9, 3 * MiB) == b"forgotten"
    assert_mirrored(lab, "g")
    lab.try_restore(lost, lab.fresh_path("lost"), expect=4)
    assert (lab.restore("g@before") / "v.img").read_bytes()[:4] == b"kept"


def test_a_volume_is_not_shrunk_while_no_point_has_its_end(shared_lab, folder):
    lab, primary = shared_lab, folder / "v"
    lab.create_group("uncopied")
    primary.write_bytes(random.randbytes(16 * MiB))
    options = ("--state", folder / "state", "--listen", f"unix:{folder}/s", "--copy-rate", "1kB/s")
    with Background(
        VARVE,
        "protect",
        *options,
        f"uncopied/v={primary}",
        log=folder / "log",
        env=lab.env_with(lab.host_config),
    ):
        wait_until(lambda: lab.group("uncopied")["volumes"], "the volume")
        said = lab.varve("volume", "resize", "uncopied/v", "1MiB", "--yes", expect=1).stderr
    assert "not fully protected" in said and primary.stat().st_size == 16 * MiB


def test_a_volume_whose_addition_was_never_shipped_outlasts_the_loss_of_etcd(lab):
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    lab.wait("g", "shipped")
    lab.set_store(errors=1)
    hosts = [lab.protect(f"g/added{number}", size=MiB) for number in range(2)]
    os.kill(hosts[0].pid, signal.SIGSTOP)
    machines = lab.names("node") + lab.names("etcd")
    lab.kill(*machines)
    for process in lab.processes():
        if process["name"] in machines:
            shutil.rmtree(process["data_dir"])
            os.mkdir(process["data_dir"])
    lab.set_store(errors=0)
    for name in lab.names("etcd") + lab.names("node"):
        lab.start(name)
    lab.varve("adopt", "--yes")
    wait_until(lambda: len(lab.group("g")["volumes"]) == 2, "the later one to take the other's number")
    os.kill(hosts[0].pid, signal.SIGCONT)
    write(hosts[0], "g/added0", b"still served")
    lab.wait("g", "protected")
    assert len(lab.group("g")["volumes"]) == 3
