"""A restore that takes long, or goes on from an earlier one, proves what it gives."""

import json
import os
import shutil
from contextlib import suppress
from pathlib import Path

from lab.harness.programs import MiB, wait_until


def protect_random(lab, group, size):
    lab.create_group(group)
    lab.primary(f"{group}/v").write_bytes(content := os.urandom(size))
    host = lab.protect(f"{group}/v", size=size)
    lab.wait(group, "shipped")
    return host, content


def restore_but_for_one(lab, group, point, to, expect):
    """Gives the entry of `group`. Another group is refused, so the notes stay."""
    result = lab.varve("--json", "restore", group, "absent", "--at", point, "--to", to, expect=1)
    entry = json.loads(result.stdout)["groups"][0]
    assert entry["restored"] == expect, entry
    return entry


def test_latest_is_an_earlier_runs_only_while_its_images_are_there(shared_lab, folder):
    lab, image = shared_lab, folder / "emptied/v.img"
    host, old = protect_random(lab, "emptied", MiB)
    restore_but_for_one(lab, "emptied", "latest", folder, True)
    host.client("emptied/v").pwrite(new := os.urandom(MiB), 0)
    kept = restore_but_for_one(lab, "emptied", "latest", folder, True)
    assert kept["by_earlier_run"] and "an earlier restore" in kept["warnings"][0]
    assert image.read_bytes() == old

    shutil.rmtree(image.parent)
    assert restore_but_for_one(lab, "emptied", "latest", folder, True)["warnings"] == []
    assert image.read_bytes() == new


def test_whole_images_pass_only_for_the_moment_that_they_are_of(shared_lab, folder):
    lab = shared_lab
    host, _ = protect_random(lab, "noted", MiB)
    lab.bookmark("noted", "nightly")
    for name in ("remade", "replaced"):
        restore_but_for_one(lab, "noted", "nightly", folder / name, True)
    host.client("noted/v").pwrite(b"newer", 0)

    (lab.restore("noted@latest") / "v.img").replace(folder / "replaced/noted/v.img")
    assert "move it away" in restore_but_for_one(lab, "noted", "nightly", folder / "replaced", False)["error"]
    lab.varve("bookmark", "delete", "noted", "nightly")
    lab.bookmark("noted", "nightly")
    assert "move it away" in restore_but_for_one(lab, "noted", "nightly", folder / "remade", False)["error"]


def test_a_partial_image_is_checked_before_it_is_trusted(lab, folder):
    host, content = protect_random(lab, "g", 64 * MiB)
    host.client("g/v").zero(MiB, 63 * MiB)
    lab.bookmark("g", "b")
    lab.wait("g", "shipped")
    lab.set_store(bandwidth="3MB/s")
    command = ("restore", "g@b", "--to", folder / "out", "--cache=64MiB", "--from-store", lab.kit)
    with lab.start_varve(*command):
        wait_until((folder / "out/.varve-restore/progress").exists, "some progress")
    (folder / "out/.varve-restore/v.partial").write_bytes(b"\xff" * len(content))
    lab.set_store(bandwidth="400MB/s")
    lab.varve(*command)
    assert (folder / "out/v.img").read_bytes() == content[: 63 * MiB] + bytes(MiB)


def test_a_restore_from_the_store_fails_on_a_gap_that_arrives_meanwhile(lab, folder):
    host, _ = protect_random(lab, "g", 32 * MiB)
    host.stop()
    with lab.primary("g/v").open("r+b") as primary:
        primary.write(b"fsck")
    lab.bookmark("g", "b")
    lab.wait("g", "shipped")
    lab.set_store(bandwidth="4MB/s")
    restore = lab.start_varve(
        "restore", "g@b", "--to", folder / "out", "--cache=64MiB", "--from-store", lab.kit
    )
    wait_until((folder / "out/.varve-restore").exists, "the restore to begin")
    restore.pause()
    lab.set_store(bandwidth="400MB/s")
    host.start()
    lab.wait("g", "protected")
    lab.wait("g", "shipped")
    restore.resume()
    assert restore.process.wait(120) == 4 and not (folder / "out").exists()


def test_unshipped_writes_are_spilled_beside_the_images(lab, folder):
    host, _ = protect_random(lab, "g", 16 * MiB)
    lab.set_store(bandwidth="200KB/s")
    host.client("g/v").pwrite(os.urandom(8 * MiB), 0)
    (folder / "images").mkdir()
    restore = lab.start_varve("restore", "g@latest", "--to", folder / "images/new/folder")

    def scratch_files():
        with suppress(OSError):
            paths = map(os.readlink, Path(f"/proc/{restore.pid}/fd").iterdir())
            return [path for path in paths if ".varve-scratch" in path]

    assert all(path.startswith(f"{folder}/images/") for path in wait_until(scratch_files, "a scratch file"))
