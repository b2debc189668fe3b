"""A group with --copies 3 on three nodes. One node's disk hangs, and the node itself keeps running. The
group's writes wait for as long as the disk does, though two sound nodes are there: the log is never moved to
them, as it is at once if that node is killed.

Right: the write is saved within a few seconds ("A node is paused, cut off or very slow: its groups' writes
wait up to 2 s"). Needs root, for loop devices. CONTROL=1 kills the node instead of hanging its disk.
"""

import contextlib
import os
import pathlib
import subprocess
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


PATIENCE = 40


def mount_new(stack, image, size, where):
    sh("truncate", "-s", size, image)
    sh("mkfs.ext4", "-qF", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    where.mkdir(exist_ok=True)
    sh("mount", "-o", "loop", image, where)
    stack.callback(subprocess.run, ["umount", "-l", where])


def seconds_to_write(handle, limit):
    began, cookie = time.monotonic(), handle.aio_pwrite(
        nbd.Buffer.from_bytearray(bytearray(os.urandom(4096))), 0
    )
    while not handle.aio_command_completed(cookie):
        if time.monotonic() - began > limit:
            return None
        handle.poll(100)
    return time.monotonic() - began


@main
def scenario():
    with Lab() as lab, contextlib.ExitStack() as stack:
        # The node's disk is an image on another file system, so freezing that one hangs the disk's writes and
        # nothing else.
        sick, outer = lab.nodes[2], lab.dir / "outer"
        lab.kill(sick)
        mount_new(stack, lab.dir / "outer.img", "600M", outer)
        mount_new(stack, outer / "disk.img", "500M", pathlib.Path(lab.processes()[sick]["data_dir"]))
        lab.start(sick)
        for group, copies in (("two", [lab.nodes[0], sick]), ("three", lab.nodes)):
            lab.varve("group", "create", group, "--copies", len(copies))
            lab.varve("group", "move", group, *copies)
        lab.protect("h", *[f"{group}/v={lab.primary(group, bytes(4 * MiB))}" for group in ("two", "three")])
        for group in ("two", "three"):
            lab.varve("wait", group, "--protected")
        two, three = lab.connect("h", "two/v"), lab.connect("h", "three/v")
        assert seconds_to_write(two, 20) and seconds_to_write(three, 20)

        if os.environ.get("CONTROL"):
            lab.kill(sick)
        else:
            sh("fsfreeze", "-f", outer)
            stack.callback(subprocess.run, ["fsfreeze", "-u", outer])
            say(f"the disk of {sick} hangs")
        say("--copies 2: saved after", seconds_to_write(two, PATIENCE), "s")
        waited = seconds_to_write(three, PATIENCE)
        say("--copies 3: saved after", waited, "s")
        if waited is None:
            say(lab.varve("status", check=False).stdout)
            lab.kill(sick)
            say(f"once {sick} is killed: saved after", seconds_to_write(three, 20), "s")
        return (
            waited is None,
            (
                "with two sound nodes, a write"
                f" {f'was not saved in {PATIENCE} s' if waited is None else f'waited {waited:.1f} s'}"
            ),
        )
