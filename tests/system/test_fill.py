"""A fill can always be finished, and only onto the target that it began with."""

import os
import shutil
import struct
import time
from contextlib import ExitStack

import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import BIN, MiB, run, wait_until

SIZE = 24 * MiB


class Fill:
    """Of the volume g/v, whose store is slow until `finish`."""

    def __init__(self, lab, folder, **policy):
        self.lab, self.folder, self.target = lab, folder, folder / "v.img"
        self.options = ("--fill", f"v={self.target}", "--state", folder / "state")
        lab.create_group("g", **policy)
        self.content = os.urandom(SIZE)
        lab.primary("g/v").write_bytes(self.content)
        self.host = lab.protect("g/v")

    def begin(self, *source):
        self.time = self.lab.json("bookmark", "create", "g", "b")["time"]
        self.lab.wait("g", "shipped")
        self.lab.set_store(bandwidth="200KB/s")
        self.options += source
        self.server = self.lab.serve(f"g@{self.time}", *self.options)
        client = self.server.client("g/v")
        client.pwrite(self.content[:4096], 0)  # It changes nothing, so the volume's old disk has it too.
        time.sleep(1.1)  # A write is sampled each second.
        for content in (b"over", b"and ", b"over", b"mine"):
            client.pwrite(content, 5000)
        self.content = self.content[:5000] + b"mine" + self.content[5004:]

    def finish(self):
        self.lab.set_store(bandwidth="400MB/s")
        self.server = self.lab.serve(f"g@{self.time}", *self.options)
        wait_until(lambda: "filled:" in self.server.log.read_text(), "the fill", 180)
        code = self.server.stop()
        assert self.target.read_bytes() == self.content
        return code

    def refusal(self):
        before = self.target.read_bytes()
        listen = ("--listen", f"unix:{self.folder}/s")
        said = self.lab.varve(
            "serve", f"g@{self.time}", *listen, *self.options, "--yes", expect=1, timeout=120
        ).stderr
        assert self.target.read_bytes() == before
        return said


@pytest.fixture
def uncached_lab(make_lab):
    return make_lab(set="node.upload_cache=0")


def test_it_is_finished_through_a_gap_and_says_so(uncached_lab, folder):
    lab, fill = uncached_lab, Fill(uncached_lab, folder)
    fill.host.stop()
    with lab.primary("g/v").open("r+b") as primary:
        primary.write(b"fsck")
    fill.begin()
    fill.host.start()
    wait_until(lambda: lab.group("g")["gaps"], "the gap")
    lab.set_store(bandwidth="8MB/s")
    assert fill.server.client("g/v").pread(4096, SIZE - MiB) == fill.content[-MiB:][:4096]
    fill.server.kill()
    assert fill.finish() == 4
    assert "a gap has been found" in fill.server.log.read_text()


def test_its_moment_stays_pinned_until_it_ends(uncached_lab, folder):
    lab, fill = uncached_lab, Fill(uncached_lab, folder)
    lab.lab("credentials", "olga", "--role", "operator")
    fill.begin()

    def pinned():
        return [each["time"] for each in lab.json("bookmark", "list", "g") if each["pinned"]]

    assert wait_until(pinned, "the pin") == [fill.time]
    assert fill.server.stop() == 1 and pinned() == [fill.time]
    fill.options += ("--config", lab.root / "olga.toml")
    assert fill.finish() == 0 and pinned() == []


def test_it_goes_on_only_with_its_own_target(lab, folder):
    fill = Fill(lab, folder)
    fill.begin("--from-store", lab.kit)
    fill.server.kill()
    lab.set_store(bandwidth="400MB/s")
    fill.target.rename(folder / "moved")
    shutil.copy(lab.primary("g/v"), fill.target)  # It has all of the moment, but not the client's write.
    assert "does not look like the target" in fill.refusal()

    fill.target.unlink()
    shutil.copy(folder / "moved", fill.target)
    assert fill.finish() == 0

    os.truncate(fill.target, 2 * SIZE)
    assert "has been resized" in fill.refusal()
    for size in (0, SIZE):
        os.truncate(fill.target, size)
    assert "does not look like the target" in fill.refusal()


def test_an_unfinished_fill_needs_every_sampled_write(lab, folder):
    fill = Fill(lab, folder)
    fill.begin("--from-store", lab.kit)
    client = fill.server.client("g/v")
    for offset in (MiB, 2 * MiB):
        time.sleep(1.1)
        client.pwrite(b"later", offset)
    client.zero(4096, MiB)
    fill.server.kill()
    lab.set_store(bandwidth="400MB/s")
    written = fill.target.read_bytes()

    fill.target.write_bytes(bytes(SIZE))  # Wiped in place.
    assert "does not look like the target" in fill.refusal()
    fill.target.unlink()
    fill.target.write_bytes(fill.content)  # The old disk, which had got the first writes too.
    assert "does not look like the target" in fill.refusal()

    fill.target.write_bytes(written)
    content = bytearray(fill.content)
    content[MiB : MiB + 4096], content[2 * MiB : 2 * MiB + 5] = bytes(4096), b"later"
    fill.content = content
    assert fill.finish() == 0


def test_a_disk_that_lacks_one_write_amid_a_log_replay_is_refused(lab, folder):
    fill = Fill(lab, folder)
    fill.time = lab.json("bookmark", "create", "g", "b")["time"]
    server = lab.serve(f"g@{fill.time}", *fill.options)
    wait_until(lambda: "filled:" in server.log.read_text(), "the fill", 180)
    client = server.client("g/v")
    for page in range(40):
        client.pwrite(os.urandom(4096), page * 4096)
    server.kill()
    fill.content = fill.target.read_bytes()

    fill.target.rename(folder / "moved")
    for page in (1, 20, 39):  # The old disk got all the others too.
        fill.target.write_bytes(
            fill.content[: page * 4096] + b"old!" * 1024 + fill.content[(page + 1) * 4096 :]
        )
        assert "does not look like the target" in fill.refusal()
    for harm in (bytes(4), b"BAD!"):  # It got all of them, and was then damaged.
        fill.target.write_bytes(fill.content[:-4] + harm)
        assert "does not look like the target" in fill.refusal()
    fill.target.write_bytes(fill.content)
    assert fill.finish() == 0


def test_an_unfinished_fill_tells_a_copy_from_an_old_disk_that_has_all_of_a_replay(lab, folder):
    fill = Fill(lab, folder)
    fill.begin("--from-store", lab.kit)
    fill.server.kill()
    lab.set_store(bandwidth="400MB/s")
    fill.target.rename(folder / "moved")
    fill.target.write_bytes(fill.content[:-4] + b"last")
    assert "does not look like the target" in fill.refusal()
    shutil.copy(folder / "moved", fill.target)
    assert fill.finish() == 0


def test_a_copy_passes_though_its_sampled_writes_were_trimmed(uncached_lab, folder):
    fill = Fill(uncached_lab, folder)
    fill.begin("--from-store", uncached_lab.kit)
    earlier = fill.target.read_bytes()
    client = fill.server.client("g/v")
    client.trim(8192, 0)
    fill.content = bytes(8192) + fill.content[8192:]
    fill.server.kill()
    assert "filled:" not in fill.server.log.read_text()
    first = fill.target.rename(folder / "first")
    for other in (earlier, bytes(SIZE), bytes(8192) + os.urandom(SIZE - 8192)):
        uncached_lab.set_store(bandwidth="400MB/s")
        fill.target.write_bytes(other)
        assert "does not look like the target" in fill.refusal()
    shutil.copyfile(first, fill.target)
    assert fill.finish() == 0


@pytest.mark.skipif(not CAN_MOUNT, reason="mounting needs root")
def test_sums_that_found_no_room_count_again_once_there_is_some(lab, folder):
    fill = Fill(lab, folder)
    fill.time = lab.json("bookmark", "create", "g", "b")["time"]
    (state := folder / "state").mkdir()
    with ExitStack() as stack:
        run("mount", "-t", "tmpfs", "-o", "size=4m", "state", state)
        stack.callback(run, "umount", "--lazy", state)
        server = lab.serve(f"g@{fill.time}", *fill.options)
        stack.callback(server.kill)
        wait_until(lambda: "filled:" in server.log.read_text(), "the fill", 180)
        client = server.client("g/v")
        client.pwrite(os.urandom(8192), 0)
        (state / "other").write_bytes(bytes(shutil.disk_usage(state).free - 32768))
        client.pwrite(os.urandom(12 * MiB), 4 * MiB)
        client.pwrite(b"again", 4096)
        assert "only later writes" in server.log.read_text()
        (state / "other").unlink()
        client.pwrite(b"last", 20 * MiB)
        server.kill()
        fill.content = fill.target.read_bytes()

        fill.target.rename(folder / "moved")
        for at in (0, 4096, 15 * MiB):
            fill.target.write_bytes(fill.content[:at] + b"old!" + fill.content[at + 4 :])
            assert "does not look like the target" in fill.refusal()
        fill.target.write_bytes(fill.content)
        assert fill.finish() == 0


def test_its_own_target_must_have_the_last_of_many_writes(uncached_lab, folder):
    fill = Fill(uncached_lab, folder)
    fill.begin()
    client = fill.server.client("g/v")
    client.pwrite(os.urandom(20 * MiB), 0)
    snapshot = fill.target.read_bytes()
    client.pwrite(b"last", 22 * MiB)
    fill.server.kill()
    uncached_lab.set_store(bandwidth="400MB/s")
    fill.target.write_bytes(snapshot)
    assert "does not look like the target" in fill.refusal()


def test_a_copy_of_a_finished_target_passes_after_a_long_zeroing(lab, folder):
    lab.create_group("g")
    lab.primary("g/v").write_bytes(os.urandom(MiB) * 40)
    lab.protect("g/v")
    target = folder / "v.img"
    fill = (lab.bookmark("g", "b"), "--fill", f"v={target}", "--state", folder / "state")
    server = lab.serve(*fill)
    wait_until(lambda: "filled:" in server.log.read_text(), "the fill", 180)
    server.client("g/v").zero(36 * MiB, 1000)
    server.client("g/v").pwrite(b"mine", 39 * MiB)
    server.kill()
    shutil.copy(target.rename(folder / "moved"), target)
    assert lab.serve(*fill).client("g/v").pread(4, 39 * MiB) == b"mine"


def test_a_fill_that_no_client_has_written_takes_no_other_disk(uncached_lab, folder):
    lab, fill = uncached_lab, Fill(uncached_lab, folder)
    fill.time = lab.json("bookmark", "create", "g", "b")["time"]
    lab.wait("g", "shipped")
    lab.set_store(bandwidth="200KB/s")
    lab.serve(f"g@{fill.time}", *fill.options).kill()
    lab.set_store(bandwidth="400MB/s")
    own = fill.target.rename(folder / "own")
    for size in (SIZE, 2 * SIZE):
        fill.target.write_bytes(os.urandom(size))
        assert "does not look like the target" in fill.refusal()
    own.replace(fill.target)
    assert fill.finish() == 0

    fill.target.rename(own)
    fill.target.write_bytes(fill.content[:-4] + b"BAD!")  # The volume's old disk.
    assert "does not look like the target" in fill.refusal()


@pytest.mark.skipif(not CAN_MOUNT, reason="loop devices need root")
def test_a_device_that_is_attached_anew_is_known_by_its_name(lab, folder):
    fill = Fill(lab, folder)
    point = lab.bookmark("g", "b")
    run("truncate", "--size", SIZE, folder / "disk")
    for _ in range(2):
        with ExitStack() as stack:
            device = run("losetup", "--find", "--show", folder / "disk").stdout.strip()
            stack.callback(run, "losetup", "--detach", device)
            fill.target.symlink_to(device)
            stack.callback(fill.target.unlink)
            server = lab.serve(point, *fill.options, "--yes")
            stack.callback(server.kill)
            wait_until(lambda: "filled:" in server.log.read_text(), "the fill", 180)
            assert server.client("g/v").pread(SIZE, 0) == fill.content


def test_it_goes_on_after_the_clocks_have_stepped_back_over_its_moment(uncached_lab, folder):
    lab, step = uncached_lab, folder / "step"
    step.write_bytes(struct.pack("q", 600))
    nodes = lab.names("node")
    lab.kill(*nodes)
    # The host is as fast as the nodes. Against both it and the store, their times would be refused at once.
    right = lab.env
    lab.env = right | {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)}
    for node in nodes:
        lab.start(node)
    fill = Fill(lab, folder)
    lab.env = right
    fill.begin()
    fill.server.kill()
    with step.open("r+b") as file:
        file.write(struct.pack("q", 0))

    def is_refused_by_its_time():
        lab.group("g")
        return (
            "stepped"
            in lab.varve(
                "restore", f"g@{fill.time}", "--volume=none", "--to", folder / "x", expect=None
            ).stderr
        )

    wait_until(is_refused_by_its_time, "the step", 120, 0.5)
    assert fill.finish() == 0


@pytest.mark.skipif(not CAN_MOUNT, reason="mounting needs root")
def test_a_target_that_drops_the_copy_is_never_read(lab, folder):
    fill = Fill(lab, folder)
    (pool := folder / "pool").mkdir()
    with ExitStack() as stack:
        run("mount", "-t", "tmpfs", "-o", f"size={SIZE // 2}", "pool", pool)
        stack.callback(run, "umount", "--lazy", pool)
        run("truncate", "--size", SIZE, pool / "thin")
        device = run("losetup", "--find", "--show", pool / "thin").stdout.strip()
        stack.callback(run, "losetup", "--detach", device)
        server = lab.serve("g@latest", "--fill", f"v={device}", "--state", folder / "state", "--yes")
        stack.callback(server.kill)
        wait_until(lambda: "the fill has failed" in server.log.read_text(), "the pool to run out", 180)
        with open(device, "rb") as cached:
            os.posix_fadvise(cached.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert server.client("g/v").pread(SIZE, 0) == fill.content
