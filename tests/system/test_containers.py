"""The programs in a container: as its first process, with little memory, and few folders to write."""

import os
import random
import signal

import psutil
import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import VARVE, Background, MiB, run, wait_until

pytestmark = pytest.mark.skipif(not CAN_MOUNT, reason="namespaces need root")


def with_mounts(script, *command):
    return ("unshare", "--mount", "sh", "-ec", f'{script}; exec env -u TMPDIR "$@"', "sh", *command)


@pytest.mark.parametrize("how, code", [(signal.SIGTERM, 0), (signal.SIGKILL, 128 + signal.SIGKILL)])
def test_a_first_process_reaps_orphans_and_ends_as_the_splitter_does(shared_lab, folder, how, code):
    lab, group = shared_lab, f"first{code}"
    hooks = f'freeze = "sleep 600 & echo $! > {folder}/lock"\nthaw = "kill $(cat {folder}/lock)"\n'
    config = lab.root / f"{group}.toml"
    config.write_text(f"{lab.host_config.read_text()}\n[hooks.{group}]\n{hooks}")
    lab.create_group(group)
    lab.primary(f"{group}/v").write_bytes(bytes(MiB))
    command = (
        "unshare",
        "--pid",
        "--mount-proc",
        "--kill-child",
        VARVE,
        "protect",
        "--state",
        folder / "state",
    )
    command += ("--listen", f"unix:{folder}/nbd", f"{group}/v={lab.primary(f'{group}/v')}")
    with Background(*command, log=folder / "host.log", env=lab.env_with(config)) as container:
        lab.wait(group, "protected")
        lab.varve("bookmark", "create", group, "b", "--freeze")
        (first,) = psutil.Process(container.pid).children()

        def sleepers():
            return [each for each in first.children() if each.as_dict(["name"])["name"] == "sleep"]

        wait_until(lambda: not sleepers(), "the orphan to be reaped")
        (splitter,) = [each for each in first.children() if each.name() == "varve"]
        (first if how == signal.SIGTERM else splitter).send_signal(how)
        assert container.process.wait(90) == code


def test_restore_onto_needs_no_var_tmp(shared_lab, folder):
    lab, data, target = shared_lab, random.randbytes(MiB), folder / "target"
    lab.create_group("onto")
    lab.primary("onto/v").write_bytes(data)
    lab.protect("onto/v")
    target.write_bytes(bytes(MiB))
    command = (VARVE, "restore", "onto@latest", "--onto", f"v={target}", "--yes")
    read_only = "mount --bind /var/tmp /var/tmp; mount -o remount,bind,ro /var/tmp"
    if folder.is_relative_to("/var/tmp"):
        pytest.skip("the test's own files are there")
    run(*with_mounts(read_only, *command), env=lab.env_with(lab.admin_config))
    assert target.read_bytes() == data


@pytest.mark.parametrize("command", ["restore", "serve", "standby", "recover"])
def test_the_default_cache_fits_a_limit_on_memory(command):
    """The limit is only shown to it, at the root of each hierarchy."""
    limit = "mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir memory"
    limit += f"; echo {512 * MiB} | tee memory.max > memory/memory.limit_in_bytes"
    if not os.path.isdir("/sys/fs/cgroup") or not open("/proc/self/cgroup").read():
        pytest.skip("this kernel has no control groups")
    lines = run(*with_mounts(limit, VARVE.resolve(), command, "--help")).stdout.splitlines()
    assert any("--cache" in line and "[134 MB]" in line for line in lines), lines
