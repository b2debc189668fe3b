"""A paused node does not carry out the request of a command that has ended."""

import os
import pty
import subprocess
import time

from lab.harness.programs import VARVE, wait_until


def test_an_unpin_that_was_taken_back_is_not_repeated(lab):
    lab.create_group("g", keep_all="1s", keep="none")
    lab.protect("g/v")
    lab.bookmark("g", "b", "--pin")
    time.sleep(2)
    leader = lab.group("g")["leader"]
    keyboard, terminal = pty.openpty()
    command = [VARVE, "bookmark", "unpin", "g", "b"]
    with subprocess.Popen(
        command, stdin=terminal, stderr=terminal, env=lab.env_with(lab.admin_config)
    ) as unpin:
        assert b"pin" in os.read(keyboard, 4096)
        lab.bookmark("g", "keeper", "--at", "b", "--pin")  # Or the point may expire before the second pin.
        lab.pause(leader)
        os.write(keyboard, b"yes\n")
    assert unpin.returncode == 0
    lab.varve("bookmark", "pin", "g", "b")
    lab.resume(leader)
    wait_until(lambda: lab.json("status")["attention"] == [], "the node to catch up")
    assert {each["name"] for each in lab.json("bookmark", "list", "g") if each["pinned"]} == {"b", "keeper"}
