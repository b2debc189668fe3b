"""Freeze commands that outlive their time, or their splitter."""

import subprocess
from contextlib import ExitStack, suppress

import psutil
import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import run, wait_until


@pytest.mark.skipif(not CAN_MOUNT, reason="freezing a file system needs root")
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


@pytest.mark.parametrize("has_ended", [False, True])
def test_thaw_follows_the_freeze_of_a_splitter_that_was_killed(shared_lab, folder, has_ended):
    """A freeze command that still runs is ended first. What one that has ended left running is thaw's job."""
    lab, group, pid, trace = shared_lab, f"orphan{has_ended:d}", folder / "pid", folder / "trace"
    freeze = f"sleep 600 & echo $! > {pid}" + ("" if has_ended else "; wait")
    thaw = (
        f"grep -c '^State:.[RSD]' /proc/$(cat {pid})/status >> {trace}; kill $(cat {pid}); echo . >> {trace}"
    )
    config, other = lab.root / f"hooks-{group}.toml", lab.root / f"hooks-{group}-other.toml"
    for path, hooks in (
        (config, (freeze, thaw)),
        (other, (f"until [ -s {trace} ] || [ ! -d {folder} ]; do sleep 0.1; done", "true")),
    ):
        text = 'freeze = "{}"\nthaw = "{}"\ntimeout = "2m"\n'.format(*hooks)
        path.write_text(f"{lab.host_config.read_text()}\n[hooks.{group}]\n{text}")
    lab.create_group(group)
    with lab.protect(f"{group}/v", config=config) as host, lab.protect(f"{group}/slow", config=other):
        with lab.start_varve("bookmark", "create", group, "b", "--freeze") as command:
            wait_until(lambda: pid.exists() and pid.read_text(), "the freeze")
            if has_ended:
                helper = psutil.Process(int(pid.read_text()))
                wait_until(lambda: psutil.Process(host.pid) not in helper.parents(), "the freeze to end")
            host.kill()
            command.kill()
        host.start()
        wait_until(lambda: trace.exists() and "." in trace.read_text(), "the thaw")
        assert ("1" in trace.read_text()) == has_ended


def config_with_hooks(lab, group, freeze, thaw, timeout="5m"):
    config = lab.root / f"hooks-{group}.toml"
    hooks = f'[hooks.{group}]\nfreeze = "{freeze}"\nthaw = "{thaw}"\ntimeout = "{timeout}"\n'
    config.write_text(f"{lab.host_config.read_text()}\n{hooks}")
    return config


def count_living(pids, trace):
    """A command that appends how many of the processes in a file still run."""
    return f"for p in $(cat {pids}); do cat /proc/$p/status; done | grep -c '^State:.[RSDT]' >> {trace}; true"


@pytest.mark.parametrize("crashes", [False, True])
def test_steps_of_a_freeze_that_leave_its_session_end_before_the_thaw(shared_lab, folder, crashes):
    lab, group, pids, trace = shared_lab, f"strays{crashes:d}", folder / "pids", folder / "trace"
    step = f"sh -c 'echo $$ >> {pids}; exec sleep 600'"
    freeze = f"timeout 600 {step} & (timeout 600 {step} &); setsid {step} & "
    freeze += f"env -i setsid --fork {step}; wait"
    lab.create_group(group)
    config = config_with_hooks(lab, group, freeze, count_living(pids, trace))
    with lab.protect(f"{group}/v", config=config) as host:
        with lab.start_varve("bookmark", "create", group, "b", "--freeze") as command:
            wait_until(lambda: pids.exists() and len(pids.read_text().split()) == 4, "the steps")
            host.kill() if crashes else host.stop()
            command.kill()
        if crashes:
            host.start()
        wait_until(lambda: trace.exists() and trace.read_text(), "the thaw")
        assert trace.read_text().split() == ["0"]


def test_a_freeze_that_fails_leaves_no_daemon_to_freeze_later(shared_lab, folder):
    lab, pids, trace = shared_lab, folder / "pids", folder / "trace"
    daemon = f"setsid --fork sh -c 'echo $$ > {pids}; exec sleep 600'"
    freeze = f"{daemon}; until [ -s {pids} ]; do sleep 0.1; done; exit 7"
    lab.create_group("fails")
    with lab.protect("fails/v", config=config_with_hooks(lab, "fails", freeze, count_living(pids, trace))):
        assert "exited with 7" in lab.varve("bookmark", "create", "fails", "b", "--freeze", expect=1).stderr
        wait_until(lambda: trace.exists() and trace.read_text(), "the thaw")
        assert trace.read_text().split() == ["0"]


def test_a_thaw_that_outlives_its_splitter_cannot_end_the_next_freeze(shared_lab, folder):
    """The marker is put back as it was before the thaw, as a splitter that dies at once leaves it."""
    lab, pid, trace, state = shared_lab, folder / "pid", folder / "trace", folder / "state"
    thaw = f"if [ -s {pid} ]; then {count_living(pid, trace)}; else echo $$ > {pid}; exec sleep 600; fi"
    lab.create_group("lingers")
    config = config_with_hooks(lab, "lingers", f"cp {state}/lingers.frozen {folder}/marker", thaw)
    with lab.protect("lingers/v", config=config, state=state) as host:
        with lab.start_varve("bookmark", "create", "lingers", "b", "--freeze") as command:
            wait_until(lambda: pid.exists() and pid.read_text().strip(), "the thaw")
            host.kill()
            command.kill()
        (state / "lingers.frozen").write_bytes((folder / "marker").read_bytes())
        host.start()
        wait_until(lambda: trace.exists() and trace.read_text(), "the second thaw")
        assert trace.read_text().split() == ["0"]


@pytest.mark.parametrize("crashes", [False, True])
def test_a_thaw_that_is_killed_leaves_the_server_that_it_waits_for(shared_lab, folder, crashes):
    lab, group, pid, trace = shared_lab, f"server{crashes:d}", folder / "pid", folder / "trace"
    server = f"setsid sh -c 'echo $$ > {pid}; exec sleep 600' & wait"
    thaw = f"if [ -s {pid} ]; then {count_living(pid, trace)}; else {server}; fi"
    lab.create_group(group)
    config = config_with_hooks(lab, group, "true", thaw, "2m" if crashes else "10s")
    with lab.protect(f"{group}/v", config=config, state=folder / "state") as host:
        with lab.start_varve("bookmark", "create", group, "b", "--freeze"):
            number = int(wait_until(lambda: pid.exists() and pid.read_text().strip(), "the server"))
            try:
                if crashes:
                    host.kill()
                    host.start()
                wait_until(lambda: trace.exists() and trace.read_text(), "the second thaw")
                assert trace.read_text().split()[0] == "1"
            finally:
                with suppress(psutil.NoSuchProcess):
                    psutil.Process(number).kill()


def test_no_freeze_runs_until_a_late_thaws_step_has_ended(shared_lab, folder):
    """It outlasts its splitter too. Its daemon, which stays, is in nobody's way."""
    lab, state, go, trace = shared_lab, folder / "state", folder / "go", folder / "trace"
    daemon = f"setsid --fork sh -c 'while [ -d {folder} -a ! -e {folder}/end ]; do sleep 0.1; done'"
    step = f"setsid -w sh -c 'until [ -e {go} -o ! -d {folder} ]; do sleep 0.1; done'"
    thaw = f"if mkdir {folder}/once; then {daemon}; {step}; fi"
    lab.create_group("slow")
    config = config_with_hooks(lab, "slow", f"echo frozen >> {trace}", thaw, "8s")
    freeze = ("bookmark", "create", "slow", "b", "--freeze")
    with lab.protect("slow/v", config=config, state=state) as host, ExitStack() as stack:
        for signal in (go, folder / "end"):
            stack.callback(signal.touch)
        lab.varve(*freeze, expect=1)
        wait_until(lambda: not (state / "slow.frozen").exists(), "the second thaw")
        host.stop()
        host.start()
        assert "an earlier thaw" in lab.varve(*freeze, expect=1).stderr
        assert trace.read_text() == "frozen\n"
        go.touch()
        wait_until(lambda: lab.varve(*freeze, expect=None).returncode == 0, "a frozen bookmark")


def test_hooks_count_as_the_config_has_them_at_the_freeze(shared_lab, folder):
    lab, trace = shared_lab, folder / "trace"
    lab.create_group("edited")
    with lab.protect("edited/v", config=config_with_hooks(lab, "other", "true", "true")):
        (config := lab.root / "hooks-other.toml").write_text(
            config_with_hooks(lab, "edited", f"echo freeze >> {trace}", f"echo thaw >> {trace}").read_text()
        )
        lab.varve("bookmark", "create", "edited", "a", "--freeze")
        assert trace.read_text().split() == ["freeze", "thaw"]
        config.write_text(config.read_text().replace("thaw =", "thwa ="))
        assert "thwa" in lab.varve("bookmark", "create", "edited", "b", "--freeze", expect=1).stderr


def test_a_hook_gets_neither_the_service_managers_socket_nor_the_stores_keys(shared_lab, folder, monkeypatch):
    lab, config, seen = shared_lab, shared_lab.root / "hooks-told.toml", folder / "seen"
    config.write_text(
        f'{lab.host_config.read_text()}\n[hooks.told]\nfreeze = "env > {seen}"\nthaw = "true"\n'
    )
    given = {"NOTIFY_SOCKET": f"{folder}/notify", "VARVE_STORE_SECRET_KEY": "secret", "PGPORT": "5433"}
    lab.create_group("told")
    for name, value in given.items():
        monkeypatch.setitem(lab.env, name, value)
    with lab.protect("told/v", config=config):
        lab.varve("bookmark", "create", "told", "b", "--freeze")
    assert given.keys() & {line.partition("=")[0] for line in seen.read_text().splitlines()} == {"PGPORT"}


def test_a_thaw_starts_even_if_its_time_is_up_before(shared_lab, folder):
    """The search for earlier commands outlasts this timeout, as it does any on an overloaded host."""
    lab, trace = shared_lab, folder / "trace"
    config = lab.root / "hooks-hurried.toml"
    hooks = f'freeze = "sleep 600"\nthaw = "sleep 0.1; touch {trace}"\ntimeout = "1ms"\n'
    config.write_text(f"{lab.host_config.read_text()}\n[hooks.hurried]\n{hooks}")
    lab.create_group("hurried")
    with lab.protect("hurried/v", config=config):
        lab.varve("bookmark", "create", "hurried", "b", "--freeze", expect=1)
        wait_until(trace.exists, "the thaw")
