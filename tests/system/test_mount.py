"""`varve mount` never lets the kernel join a copy with a live device."""

import json
import shutil
import struct
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab.harness.machine import KEEP_ONLY_OWN_MOUNTS
from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import MiB, run, wait_until

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="mounting needs root")


@pytest.fixture
def make_device(folder):
    devices = []

    def make(name, size):
        run("truncate", "--size", size, folder / name)
        devices.append(Path(run("losetup", "--find", "--show", folder / name).stdout.strip()))
        return devices[-1]

    yield make
    for device in devices:
        run("losetup", "--detach", device)


@contextmanager
def live_mount(device, folder, options="defaults"):
    (place := folder / "live").mkdir(exist_ok=True)
    run("mount", "-o", options, device, place)
    try:
        yield place
    finally:
        run("umount", place)


def keep_as_moment(lab, group, **devices):
    lab.create_group(group)
    for name, device in devices.items():
        shutil.copyfile(device, lab.primary(f"{group}/{name}"))
    lab.protect(*(f"{group}/{name}" for name in devices))


def test_ext4_gets_its_journal_from_the_same_moment(shared_lab, folder, make_device):
    lab, data, journal = shared_lab, make_device("data", 32 * MiB), make_device("journal", 8 * MiB)
    run("mkfs.ext4", "-q", "-b", "4096", "-O", "journal_dev", journal)
    run("mkfs.ext4", "-q", "-b", "4096", "-J", f"device={journal}", data)
    with live_mount(data, folder) as live:
        (live / "before").write_text("only the journal knows of this")
        run("sync", live / "before")
        keep_as_moment(lab, "split", data=data, journal=journal)
        (live / "before").rename(live / "after")
    untouched = journal.read_bytes()

    with lab.start_varve("mount", "split@latest", folder / "past") as mount:
        wait_until(lambda: "stop this command" in mount.log.read_text() or not mount.running(), "the mount")
        try:
            assert sorted(path.name for path in (folder / "past/data").iterdir()) == ["before", "lost+found"]
        finally:
            assert mount.stop() == 0, mount.log.read_text()
    assert journal.read_bytes() == untouched

    alone = lab.varve("mount", "split@latest", folder / "past", "--volume", "data", expect=1, timeout=120)
    assert "its journal" in alone.stderr and "--volume" in alone.stderr
    assert journal.read_bytes() == untouched


def test_partitions_come_before_a_file_system_that_once_filled_the_disk(shared_lab, folder):
    lab, disk = shared_lab, folder / "disk"
    for name, offset in ("dead", 0), ("live", MiB):
        (folder / name).mkdir()
        (folder / name / f"{name}.txt").touch()
        run("mkfs.ext4", "-qF", "-d", folder / name, "-E", f"offset={offset},nodiscard", disk, "30M")
    run("truncate", "--size", 32 * MiB, disk)
    write_partition_table(disk, (2048, 30 * 2048))
    keep_as_moment(lab, "parted", v=disk)
    with lab.start_varve("mount", "parted@latest", folder / "past") as mount:
        wait_until(lambda: "stop this command" in mount.log.read_text() or not mount.running(), "the mount")
        try:
            assert [path.relative_to(folder) for path in folder.glob("past/**/*.txt")] == [
                Path("past/v/1/live.txt")
            ]
        finally:
            assert mount.stop() == 0, mount.log.read_text()


def write_partition_table(disk, *partitions):
    """Each is its first sector and how many it has."""
    entries = b"".join(struct.pack("<4xB3xII", 0x83, *partition) for partition in partitions)
    with disk.open("r+b") as image:
        image.seek(446)
        image.write(entries.ljust(64, b"\0") + b"\x55\xaa")


@pytest.mark.parametrize("sector, formatted", [(4096, "12"), (4096, "1"), (512, "2")])
def test_each_partition_has_its_own_number_whatever_the_sectors_size(shared_lab, folder, sector, formatted):
    """One begins eight times as far in as the other, so the wrong size leads to a file system too."""
    lab, disk, group = shared_lab, folder / "disk", f"sectors{sector}-{formatted}"
    places = {"1": (MiB, 7 * MiB), "2": (8 * MiB, 64 * MiB)}
    run("truncate", "--size", 600 * MiB, disk)  # Either reading fits.
    for number in formatted:
        (files := folder / number).mkdir()
        (files / f"{number}.txt").touch()
        offset, length = places[number]
        run("mkfs.ext4", "-qF", "-d", files, "-E", f"offset={offset},nodiscard", disk, f"{length // MiB}M")
    write_partition_table(disk, *((offset // sector, length // sector) for offset, length in places.values()))
    lab.create_group(group)
    run("cp", "--sparse=always", disk, lab.primary(f"{group}/v"))
    lab.protect(f"{group}/v")
    with lab.start_varve("mount", f"{group}@latest", folder / "past") as mount:
        wait_until(lambda: "stop this command" in mount.log.read_text() or not mount.running(), "the mount")
        try:
            shown = sorted(str(path.relative_to(folder)) for path in folder.glob("past/**/*.txt"))
            assert shown == [f"past/v/{number}/{number}.txt" for number in formatted]
        finally:
            assert mount.stop() == 0, mount.log.read_text()


def test_a_file_system_from_before_the_partitions_never_counts(shared_lab, folder):
    lab, disk = shared_lab, folder / "disk"
    run("mkfs.ext4", "-qF", disk, "16M")
    write_partition_table(disk, (2048, 8 * 2048))
    keep_as_moment(lab, "swapped", v=disk)
    assert (
        "v has no file system"
        in lab.varve("mount", "swapped@latest", folder / "past", expect=1, timeout=120).stderr
    )


@pytest.mark.parametrize("first_sector", [64, 2048])
def test_an_iso_image_counts_if_a_partition_guards_it(shared_lab, folder, first_sector):
    """It has nothing but descriptors, so it is found, and then cannot be mounted."""
    lab, disk, group = shared_lab, folder / "disk", f"hybrid{first_sector}"
    descriptors = b"".join((bytes([kind]) + b"CD001\1").ljust(2048, b"\0") for kind in (1, 255))
    disk.write_bytes((bytes(32768) + descriptors).ljust(4 * MiB, b"\0"))
    write_partition_table(disk, (first_sector, 2048))
    keep_as_moment(lab, group, v=disk)
    said = lab.varve("mount", f"{group}@latest", folder / "past", expect=1, timeout=120).stderr
    assert ("v/1, whose iso9660" if first_sector == 64 else "v has no file system") in said


@pytest.mark.skipif("btrfs" not in Path("/proc/filesystems").read_text(), reason="the kernel has no btrfs")
def test_a_btrfs_on_two_devices_is_refused(shared_lab, folder, make_device):
    lab, left, right = shared_lab, make_device("left", 128 * MiB), make_device("right", 128 * MiB)
    # It examines every mount that it can see, and fails at one whose server another test has killed.
    mkfs = f"{KEEP_ONLY_OWN_MOUNTS} mkfs.btrfs -q -d raid1 -m raid1 {left} {right}"
    run("unshare", "--mount", "sh", "-c", mkfs, folder)
    keep_as_moment(lab, "mirror", left=left, right=right)
    with live_mount(left, folder, f"device={right}") as live:
        (live / "after").touch()
    refusal = lab.varve("mount", "mirror@latest", folder / "past", "--json", expect=1, timeout=120)
    assert "spans several devices" in refusal.stderr and "varve serve" in refusal.stderr
    assert "error" in json.loads(refusal.stdout) and not (folder / "past").exists()


def test_a_damaged_volume_is_not_taken_for_one_without_a_file_system(lab, folder):
    lab.create_group("g")
    for name in ("sound", "damaged"):
        before = set(lab.root.glob("data/store/objects/varve/packs/**/*+object"))
        run("mkfs.ext4", "-q", lab.primary(f"g/{name}"), "16M")
        lab.protect(f"g/{name}")
        lab.wait("g", "shipped")
    lab.kill(*lab.names("node"))
    for pack in set(lab.root.glob("data/store/objects/varve/packs/**/*+object")) - before:
        pack.unlink()
    lab.varve("mount", "g@latest", folder / "past", "--from-store", lab.kit, expect=6, timeout=120)
