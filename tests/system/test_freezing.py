"""Hooks that wait inside the kernel. It needs root."""

import subprocess
from contextlib import ExitStack

import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import run, wait_until

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="freezing a file system needs root")


def test_thaw_follows_a_freeze_that_outlives_its_timeout(shared_lab, folder):
    """The inner file system lies on the outer one, so its freeze waits while that is frozen."""
    lab, outer, inner, trace = shared_lab, folder / "outer", folder / "inner", folder / "trace"
    config = lab.root / "hooks-late.toml"
    config.write_text(
        f"{lab.host_config.read_text()}\n[hooks.late]\n"
        f'freeze = "fsfreeze --freeze {inner}; true"\n'
        f'thaw = "fsfreeze --unfreeze {inner}; echo $? >> {trace}"\ntimeout = "3s"\n'
    )
    lab.create_group("late")
    with ExitStack() as stack:
        for place, image, size in ((outer, folder / "outer.img", "64M"), (inner, outer / "inner.img", "16M")):
            run("mkfs.ext4", "-q", image, size)
            place.mkdir()
            run("mount", "-o", "loop", image, place)
            stack.callback(run, "umount", "--lazy", place)
        stack.enter_context(lab.protect("late/v", config=config))
        for place in (inner, outer):
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", place], capture_output=True)
        (inner / "unsynced").write_text("data")
        run("fsfreeze", "--freeze", outer)
        assert "timed out" in lab.varve("bookmark", "create", "late", "b", "--freeze", expect=1).stderr
        assert not trace.exists()
        run("fsfreeze", "--unfreeze", outer)
        wait_until(lambda: trace.exists() and trace.read_text(), "the thaw")
        assert trace.read_text() == "0\n"
