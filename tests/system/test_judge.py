"""The judge earns trust: it passes right images, and catches each kind of wrong one.

No part of Varve runs here. Loads write to plain files behind nbdkit, and each test forges its images.
"""

import os
import shutil
import time

import nbd
import numpy as np
import pytest

from lab.harness.exports import NbdServer
from lab.harness.load import ACKNOWLEDGED, AWKWARD, UNANSWERED, WRITE, Load
from lab.harness.points import Point, format_time, violations
from lab.harness.programs import VARVE_LAB, MiB, run

SIZE = 4 * MiB


class Plain:
    """The group g, with volumes a and b, and no protection."""

    def __init__(self, folder):
        self.folder = folder
        self.live = folder / "live"
        self.live.mkdir()
        self.records = []
        self.servers = {name: self._serve(name) for name in "ab"}

    def _serve(self, name):
        image, socket = self.live / f"{name}.img", self.folder / f"{name}.sock"
        image.write_bytes(bytes(SIZE))
        command = ("nbdkit", "--foreground", "--unix", socket, "file", image)
        return NbdServer(*command, address=socket, volumes=[f"g/{name}"], log=self.folder / f"{name}.log")

    def load(self, volumes="ab", **options):
        self.records.append(self.folder / f"{len(self.records)}.record")
        uris = [self.servers[name].uris()[0] for name in volumes]
        return Load(self.records[-1], uris, **({"seed": len(self.records)} | options))

    def write_once(self, volume, size="8KiB", **options):
        load = self.load(volume, **({"sizes": size, "bytes": 1} | options))
        load.wait()
        (write,) = load.writes()
        return load, slice(int(write["offset"]), int(write["offset"]) + int(write["length"]))

    def snapshot(self, name):
        return shutil.copytree(self.live, self.folder / name)

    def kinds(self, images, earliest, latest=None, **options):
        point = Point("g", "p", earliest, latest or earliest)
        return {found["kind"] for found in violations(point, images, self.records, **options)}


@pytest.fixture
def plain(folder):
    plain = Plain(folder)
    with plain.servers["a"], plain.servers["b"]:
        yield plain


def patch(image, where, source):
    data = bytearray(image.read_bytes())
    data[where] = source.read_bytes()[where]
    image.write_bytes(data)


def rewrite_record(load, **fields):
    header, body = load.record.read_bytes().split(b"\n", 1)
    writes = np.frombuffer(body, WRITE).copy()
    for field, value in fields.items():
        writes[field][:-1] = value
    load.record.write_bytes(header + b"\n" + writes.tobytes())


@pytest.mark.parametrize("data", ["rows", "random", "duplicates"])
def test_passes_what_really_happened(plain, data):
    # nbdkit applies overlapping writes in no single order, so these go one at a time on each volume.
    for _ in range(3):
        assert plain.load(bytes="40MB", data=data, depth=1, **AWKWARD).wait()["writes"] > 1000
        assert plain.kinds(plain.live, time.time_ns()) == set()


def test_passes_any_prefix_of_the_writes_in_flight(plain):
    plain.load(bytes="10MB").wait()
    start = time.time_ns()
    images = [plain.snapshot("0")]
    for index, volume in enumerate("abab"):
        plain.write_once(volume)
        images.append(plain.snapshot(f"{index + 1}"))
    assert [plain.kinds(folder, start, time.time_ns()) for folder in images] == [set()] * 5


def test_catches_a_lost_write(plain):
    plain.load(bytes="10MB").wait()
    old = plain.snapshot("old")
    _, where = plain.write_once("a")
    plain.write_once("b")
    patch(plain.live / "a.img", where, old / "a.img")
    assert plain.kinds(plain.live, time.time_ns()) == {"lost write"}


def test_catches_a_lost_zeroing(plain):
    plain.load(bytes="50MB").wait()
    old = plain.snapshot("old")
    load, _ = plain.write_once("a")
    rewrite_record(load, payload=3)
    assert plain.kinds(old, time.time_ns()) == {"lost write"}


def test_catches_a_late_write(plain):
    plain.load(bytes="10MB").wait()
    point = time.time_ns()
    plain.write_once("b")
    assert plain.kinds(plain.live, point) == {"late write"}


def test_draws_the_line_to_the_nanosecond(plain):
    old = plain.snapshot("old")
    (write,) = plain.write_once("a")[0].writes()
    sent, ended = int(write["sent"]), int(write["ended"])
    assert [plain.kinds(plain.live, at) for at in (sent - 1, sent)] == [{"late write"}, set()]
    assert [plain.kinds(old, at) for at in (ended, ended + 1)] == [set(), {"lost write"}]


def test_catches_a_torn_group(plain):
    """Each volume alone is right for some moment of the interval, but no moment is right for both."""
    plain.load(bytes="10MB").wait()
    old = plain.snapshot("old")
    start = time.time_ns()
    plain.write_once("a")
    plain.write_once("b")
    shutil.copy(old / "a.img", plain.live)
    assert plain.kinds(plain.live, start, time.time_ns()) == {"torn group"}


def test_catches_half_a_write_in_flight(plain):
    old = plain.snapshot("old")
    start = time.time_ns()
    _, where = plain.write_once("a")
    patch(plain.live / "a.img", slice(where.start + 4096, where.stop), old / "a.img")
    assert plain.kinds(plain.live, start, time.time_ns()) == {"torn write"}


def test_catches_overlapping_writes_in_two_orders(plain):
    """Two writes of the whole volume are in flight together, and a third divides them."""
    first, _ = plain.write_once("a", size=SIZE)
    old = plain.snapshot("old")
    second, _ = plain.write_once("a", size=SIZE)
    rewrite_record(second, sent=first.writes()[0]["sent"])
    _, divider = plain.write_once("a")
    assert 0 < divider.start and divider.stop < SIZE
    patch(plain.live / "a.img", slice(0, divider.start), old / "a.img")
    assert plain.kinds(plain.live, time.time_ns()) == {"wrong order"}


def test_catches_one_flipped_bit_and_a_short_image(plain):
    plain.load(bytes="50MB").wait()
    flipped = plain.snapshot("flipped")
    data = bytearray((flipped / "a.img").read_bytes())
    data[1_000_000] ^= 1
    (flipped / "a.img").write_bytes(data)
    assert plain.kinds(flipped, time.time_ns()) == {"wrong bytes"}
    os.truncate(plain.live / "b.img", SIZE // 2)
    assert plain.kinds(plain.live, time.time_ns()) == {"wrong size"}


def test_knows_what_the_volume_held_before(plain):
    client = nbd.NBD()
    client.connect_uri(plain.servers["a"].uri("g/a"))
    client.pwrite(os.urandom(SIZE), 0)
    before = plain.snapshot("before")
    plain.load(bytes="100KB").wait()
    assert plain.kinds(plain.live, time.time_ns(), before=before) == set()
    assert plain.kinds(plain.live, time.time_ns()) == {"wrong bytes"}


def test_a_load_outlives_its_server(plain):
    load = plain.load(depth=1, sizes="4KiB")
    server = plain.servers["a"]
    for _ in range(3):
        size = load.record.stat().st_size
        server.pause()
        while load.record.stat().st_size < size + 100_000:  # so the load has run on, and waits for `a`
            time.sleep(0.01)
        server.kill()
        server.address.unlink()
        server.start()
        changed = (plain.live / "a.img").stat().st_mtime_ns
        while (plain.live / "a.img").stat().st_mtime_ns == changed:
            time.sleep(0.01)
    summary = load.finish()
    assert (summary["reconnections"], summary["unanswered"], summary["errors"]) == (3, 3, 0)
    assert set(load.writes("g/a")["outcome"]) == {ACKNOWLEDGED, UNANSWERED}
    assert plain.kinds(plain.live, time.time_ns()) == set()


def test_an_unfinished_record_is_refused(plain):
    with plain.load(rate="1MB/s") as load:
        now = format_time(time.time_ns())
        result = run(VARVE_LAB, "check", "g", plain.live, "--record", load.record, "--at", now, expect=1)
    assert "unfinished" in result.stderr


def test_a_stall_counts_against_every_write_that_fell_due_in_it(plain):
    with plain.load("a", rate="4MB/s", sizes="4KiB", depth=1) as load:
        plain.servers["a"].pause()
        time.sleep(1)
        plain.servers["a"].resume()
        while load.record.stat().st_size < 2000 * WRITE.itemsize:
            time.sleep(0.05)
        load.finish()
    writes = load.writes()
    assert np.count_nonzero(writes["ended"] - writes["due"] > 500e6) > 300


def test_the_same_seed_gives_the_same_writes(plain):
    loads = [plain.load("a", seed=7, bytes="1MB", depth=1, align=1) for _ in range(2)]
    for load in loads:
        load.wait()
    first, second = (load.writes()[["offset", "length", "key"]].tolist() for load in loads)
    assert first == second and any(offset % 512 for offset, _, _ in first)
