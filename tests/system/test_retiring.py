"""Retiring or moving a healthy splitter's volume loses no moment, and a retirement takes no disk."""

import os
import pty
import subprocess
import time

import pytest

from lab.harness.points import Point
from lab.harness.programs import VARVE, MiB, wait_until


def assert_keeps_its_disk(host, client, volume):
    def has_heard():
        client.pwrite(b"served", 0)
        return f"{volume} IS NOT PROTECTED" in host.log.read_text()

    wait_until(has_heard, "the splitter to hear of it")
    assert client.pread(6, 0) == b"served"


@pytest.mark.parametrize("verb", ["retire", "move"])
def test_a_running_splitter_vouches_before_its_volume_leaves(shared_lab, verb):
    lab, volume = shared_lab, f"{verb}/old"
    lab.create_group(verb, on_overload="gap")
    host = lab.protect(volume, f"{verb}/other", size=MiB)
    host.client(volume).pwrite(b"last", 0)
    if verb == "move":
        lab.lab("credentials", "elsewhere")
    done = lab.varve("volume", verb, volume, *["elsewhere"] * (verb == "move"), "--yes")
    assert "give-up" not in done.stderr
    host.client(f"{verb}/other").pwrite(b"later", 0)
    later = Point.at(verb, time.time_ns())
    assert lab.json("restore", later, "--to", lab.dir / verb)["warnings"] == []
    assert lab.group(verb)["gaps"] == lab.group(verb)["unproven"] == []
    assert verb == "retire" or (lab.dir / verb / "old.img").read_bytes().startswith(b"last")


def test_a_splitter_that_is_replaced_during_the_question_keeps_its_disk(shared_lab):
    lab = shared_lab
    lab.create_group("asked")
    host = lab.protect("asked/v", "asked/other", size=MiB)
    client = host.client("asked/v")
    keyboard, terminal = pty.openpty()
    command = (VARVE, "volume", "retire", "asked/v")
    with subprocess.Popen(
        command, stdin=terminal, stderr=subprocess.PIPE, env=lab.env_with(lab.admin_config)
    ) as retire:
        try:
            assert b"go on serving" in retire.stderr.readline()
            host.replace()
        finally:
            os.write(keyboard, b"y\n" * 5)
        assert retire.wait(120) == 0
    assert_keeps_its_disk(host, client, "asked/v")


def test_a_splitter_keeps_its_disk_through_a_retirement_in_a_failover(lab):
    lab.create_group("g")
    volumes = [f"g/v{number}" for number in range(4)]
    host = lab.protect(*volumes, "g/other", size=MiB)
    for volume in volumes:  # The command must ask while the splitter still waits for the old leader.
        client, leader = host.client(volume), lab.group("g")["leader"]
        lab.varve("volume", "list", "g")
        lab.pause(leader)
        client.pwrite(b"through the next leader", 0)
        assert "go on serving" in lab.varve("volume", "retire", volume, "--yes").stderr
        assert_keeps_its_disk(host, client, volume)
        lab.resume(leader)
        lab.wait("g", "protected")


def test_a_volume_that_a_successor_leaves_out_holds_nothing_back(shared_lab):
    lab = shared_lab
    lab.create_group("fewer", on_overload="gap")
    host = lab.protect("fewer/kept", "fewer/dropped", size=MiB)
    host.replace(*(word for word in host.command if not word.startswith("fewer/dropped=")))
    host.client("fewer/kept").pwrite(b"saved", 0)
    moment = Point.at("fewer", time.time_ns())
    assert "give-up" not in lab.varve("volume", "retire", "fewer/dropped", "--yes").stderr
    assert (lab.restore(moment) / "kept.img").read_bytes().startswith(b"saved")


def test_a_live_volume_moves_only_to_an_enrolled_host(lab):
    lab.create_group("g")
    client = lab.protect("g/v", size=MiB).client("g/v")
    host = lab.json("volume", "list", "g")[0]["host"]
    lab.lab("credentials", "person", "--role", "operator")
    for name in ("typo", "person"):
        assert "nothing was changed" in lab.varve("volume", "move", "g/v", name, "--yes", expect=1).stderr
    client.pwrite(b"still served", 0)
    assert lab.json("volume", "list", "g")[0]["host"] == host
    lab.lab("credentials", "heir", "--role", "host")
    lab.varve("volume", "move", "g/v", "heir", "--yes")
    assert lab.json("volume", "list", "g")[0]["host"] == "heir"
