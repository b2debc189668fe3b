"""An application keeps its disk when other volumes cannot start, and when protection ends."""

import os
from pathlib import Path

import nbd
import pytest

from lab.harness.programs import wait_until


def assert_works(client, data):
    client.pwrite(data, 0)
    client.flush()
    assert client.pread(len(data), 0) == data


def test_a_missing_primary_and_a_deleted_group_stop_no_other_volume(shared_lab):
    lab = shared_lab
    for group in ("deleted", "kept"):
        lab.create_group(group)
    host = lab.protect("deleted/v", "kept/missing", "kept/v")
    client = host.client("deleted/v")
    assert "go on serving" in lab.varve("group", "delete", "deleted", expect=2).stderr
    lab.varve("group", "delete", "deleted", "--yes")
    wait_until(lambda: "deleted/v IS NOT PROTECTED" in host.log.read_text(), "the splitter to say so")
    assert_works(client, b"after the deletion")
    host.kill()
    lab.primary("kept/missing").unlink()
    host.start()
    assert host.client("deleted/v").pread(5, 0) == b"after"
    for volume in ("deleted/v", "kept/v"):
        assert_works(host.client(volume), b"after the restart")
    assert "cannot protect kept/missing" in host.log.read_text()


def test_whatever_is_wrong_with_other_volumes_one_starts_and_is_replaced(shared_lab):
    lab = shared_lab
    lab.create_group("odd")
    spoil = {
        "folder": Path.mkdir,
        "pipe": os.mkfifo,
        "dangling": lambda path: path.symlink_to("nowhere"),
        "character": lambda path: path.symlink_to("/dev/null"),
        "twice": lambda path: path.symlink_to(lab.primary("odd/good")),
    }
    host = lab.protect(*(f"odd/{name}" for name in (*spoil, "busy", "note", "good")))
    host.stop()
    for name, put in spoil.items():
        lab.primary(f"odd/{name}").unlink()
        put(lab.primary(f"odd/{name}"))
    note = host.log.with_suffix("") / "odd@note.note"
    note.unlink()
    note.mkdir()
    with lab.primary("odd/busy").open("r+b"):
        host.start()
        client = host.client("odd/good")
        host.replace()
        refusals = [f"cannot protect odd/{name}" for name in (*spoil, "busy", "note")]
        wait_until(lambda: all(each in host.log.read_text() for each in refusals), "each to be refused")
    assert_works(client, b"served")
    host.replace()
    assert_works(host.client("odd/busy"), b"taken up at the next reload")


def test_a_retired_volume_keeps_its_disk_unless_its_splitter_was_silent(shared_lab):
    lab = shared_lab
    lab.create_group("retired")
    host = lab.protect("retired/live", "retired/silent")
    live, silent = map(host.client, host.volumes)
    assert "go on serving" in lab.varve("volume", "retire", "retired/live", expect=2).stderr
    lab.varve("volume", "retire", "retired/live", "--yes")
    assert_works(live, b"unprotected")
    host.pause()
    assert "I/O errors" in lab.varve("volume", "retire", "retired/silent", expect=2).stderr
    lab.varve("volume", "retire", "retired/silent", "--yes")
    host.resume()
    with pytest.raises(nbd.Error):
        silent.pwrite(b"refused", 0)
    assert_works(live, b"still there")


def test_a_revoked_host_waits_or_goes_alone_until_it_has_new_credentials(shared_lab):
    lab, config = shared_lab, shared_lab.root / "revoked.toml"
    lab.create_group("waits")
    lab.create_group("lapses", on_overload="gap", max_stall="1s")
    lab.lab("credentials", "revoked", "--role", "host")
    host = lab.protect("waits/v", "lapses/v", config=config)
    waits, lapses = map(host.client, host.volumes)
    lab.varve("credentials", "revoke", "revoked", "--yes")

    def has_gone_alone():
        assert_works(lapses, b"alone")
        return "going on alone" in host.log.read_text()

    wait_until(has_gone_alone, "the revocation to reach the host")
    waiting = waits.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"waited")), 0)
    config.unlink()
    lab.lab("credentials", "revoked", "--role", "host")
    while not waits.aio_command_completed(waiting):
        assert waits.poll(60_000)
    for group, data in (("waits", b"waited"), ("lapses", b"alone")):
        lab.wait(group, "protected")
        assert (lab.restore(f"{group}@latest") / "v.img").read_bytes().rstrip(b"\0") == data
    assert lab.group("waits")["gaps"] == []
