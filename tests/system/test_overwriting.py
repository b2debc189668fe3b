"""A command that overwrites says with what, and what is wrong with it, before it asks."""

import os
import pty
import re
import signal
import subprocess
from pathlib import Path

from lab.harness.programs import VARVE, MiB, wait_until


def test_the_question_names_the_moment_and_its_warnings(lab, folder):
    lab.create_group("g", on_overload="gap")
    host = lab.protect("g/v", size=MiB)
    host.client("g/v").pwrite(b"saved", 0)
    host.kill()
    held_back = lab.json("restore", "g@latest", "--to", folder / "out")
    (target := folder / "target").write_bytes(newer := os.urandom(MiB))
    refusal = lab.varve("restore", "g@latest", "--onto", f"v={target}", expect=2).stderr
    question = refusal[refusal.index("This overwrites") :]
    warning = re.sub(r"(?<=`--unproven` gives is )\S+$", "", held_back["warnings"][0])  # That time moves on.
    assert f"{target} with g@{held_back['time']}" in question and warning in question
    assert target.read_bytes() == newer
    assert f"varve rollback g@{held_back['time']}" in lab.varve("rollback", "g@latest", expect=4).stderr


def test_a_command_goes_on_running_while_it_asks(lab):
    """It must, to renew its pin. That its thread goes on waking shows it without a wait of minutes."""
    lab.create_group("g")
    lab.protect("g/v", "g/old", size=MiB)
    point = lab.bookmark("g", "good")
    lab.varve("volume", "retire", "g/old", "--yes")
    keyboard, terminal = pty.openpty()
    command = (VARVE, "--config", lab.admin_config, "rollback", str(point))

    def sleeps(process):
        status = Path(f"/proc/{process.pid}/status").read_text()
        return int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.M)[1])

    for is_answered in (False, True):
        with subprocess.Popen(command, stdin=terminal, stderr=subprocess.PIPE) as rollback:
            try:
                assert any(b"Only part of that point" in line for line in rollback.stderr)
                asked = sleeps(rollback)
                wait_until(lambda: sleeps(rollback) > asked + 10, "the command to run")
                if is_answered:
                    os.write(keyboard, b"y\n")
                else:
                    rollback.send_signal(signal.SIGTERM)
                assert rollback.wait(60) == (0 if is_answered else 1)
                assert b"nothing was changed" not in rollback.stderr.read()
            finally:
                rollback.kill()
    os.close(keyboard)
    os.close(terminal)


def test_a_rollback_does_not_overwrite_what_the_store_has_lost(make_lab):
    lab = make_lab(store_latency="2ms-10ms", store_errors=0)
    lab.create_group("g")
    host = lab.protect("g/v", size=MiB)
    point, good = lab.bookmark("g", "good"), lab.primary("g/v").read_bytes()
    packs = lab.data_dir(lab.names("store")[0]) / "objects/varve/packs"

    def write_and_lose():
        lab.wait("g", "shipped")
        earlier = set(packs.glob("*"))
        client = host.client("g/v")
        client.pwrite(content := os.urandom(MiB), 0)
        client.shutdown()
        lab.wait("g", "shipped")
        for pack in set(packs.glob("*")) - earlier:
            pack.unlink()
        return content

    present = write_and_lose()
    wait_until(lambda: lab.varve("rollback", point, expect=None).returncode != 1, "the client to be gone")
    assert "varve verify g --repair" in lab.varve("rollback", point, expect=6).stderr
    assert lab.primary("g/v").read_bytes() == present
    lab.varve("verify", "g", "--repair")
    undo = lab.json("rollback", point)["undo"]
    assert lab.primary("g/v").read_bytes() == good
    lab.varve("rollback", f"g@{undo}")
    assert lab.primary("g/v").read_bytes() == present

    write_and_lose()
    wait_until(
        lambda: lab.varve("rollback", point, "--no-undo-check", expect=None).returncode == 0, "a rollback"
    )
    assert lab.primary("g/v").read_bytes() == good


def test_two_names_of_one_file_are_refused_before_it_is_changed(lab, folder):
    lab.create_group("g")
    lab.protect("g/a", "g/b", size=MiB)
    (folder / "one").write_bytes(content := os.urandom(2 * MiB))
    os.link(folder / "one", folder / "other")
    onto = ("--onto", f"a={folder}/one", "--onto", f"b={folder}/other", "--yes")
    refusal = lab.varve("restore", "g@latest", *onto, expect=None)
    assert (folder / "one").read_bytes() == content
    assert refusal.returncode == 2 and "repeats a volume or a path" in refusal.stderr
