"""`varve bypass`, with the cluster down and with it alive but cut off."""

import json
import os
import shutil
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from lab.harness.estate import Lab
from lab.harness.programs import VARVE, MiB, run, wait_until

HOSTS_GID = 4242


def bypass(lab, host, *arguments, **options):
    """With no config."""
    return run(VARVE, "bypass", "--state", host.log.with_suffix(""), *arguments, env=lab.env, **options)


def outcomes(lab, host, **options):
    groups = json.loads(bypass(lab, host, "--yes", "--json", **options).stdout)["groups"]
    return {each["group"]: each["outcome"] for each in groups}


def begin_write(client):
    """Returns a function that says whether it has ended."""
    cookie = client.aio_pwrite(os.urandom(4096), 4096)

    def has_ended():
        client.poll(200)
        return client.aio_command_completed(cookie)

    return has_ended


def assert_mirrored(lab, group, *volumes):
    images = lab.restore(f"{group}@latest")
    for volume in volumes:
        assert (images / f"{volume}.img").read_bytes() == lab.primary(f"{group}/{volume}").read_bytes()


def test_with_the_cluster_down_it_frees_each_group_that_cannot_tear(lab):
    lab.create_group("own")
    lab.create_group("shared")
    lab.create_group("agreed", on_overload="gap", max_stall="24h")
    host = lab.protect("own/a", "own/b", "shared/a", "agreed/a")
    lab.protect("shared/b", "agreed/b")
    assert set(outcomes(lab, host).values()) == {"not-needed"}
    assert "no splitter runs" in lab.varve("bypass", "--state", lab.dir / "none", "--yes", expect=1).stderr
    host.client("own/a").pwrite(b"saved", 0)
    before = lab.primary("own/a").read_bytes()
    lab.bookmark("own", "before")

    cluster = lab.names("node") + lab.names("etcd")
    lab.kill(*cluster)
    own, shared, agreed = (begin_write(host.client(f"{group}/a")) for group in ("own", "shared", "agreed"))
    assert "--yes" in bypass(lab, host, expect=2).stderr
    assert not own() and not agreed()
    assert outcomes(lab, host, expect=1) == {"own": "bypassed", "shared": "refused", "agreed": "bypassed"}
    wait_until(own, "the write of the group on one host")
    wait_until(agreed, "the write of the group that has consented")
    host.client("own/b").pwrite(b"alone", 0)
    assert not shared()

    lab.start_together(*cluster)
    wait_until(shared, "the write that was not freed")
    for group in "own", "shared", "agreed":
        lab.wait(group, "protected")
        assert_mirrored(lab, group, "a", "b")
        assert bool(lab.group(group)["gaps"]) == (group != "shared")
    assert (lab.restore("own@before") / "a.img").read_bytes() == before
    wait_until(lambda: "agreed, own" in lab.varve("audit").stdout, "the entry in the audit log")


def test_a_splitter_that_restarts_in_a_bypass_waits_for_the_cluster_and_reports_it(lab):
    lab.create_group("g")
    host = lab.protect("g/a", "g/b")
    nodes = lab.names("node")
    lab.kill(*nodes)
    assert outcomes(lab, host) == {"g": "bypassed"}
    for volume in host.volumes:
        host.client(volume).pwrite(b"alone", 0)
    host.kill()
    host.start(wait=False)
    wait_until(lambda: bypass(lab, host, "--yes", expect=None).stdout, "an answer")
    assert outcomes(lab, host, expect=1) == {"g": "refused"}
    lab.start_together(*nodes)
    wait_until(lambda: any(gap["to"] for gap in lab.group("g")["gaps"]), "the gap to close")
    lab.wait("g", "protected")
    assert_mirrored(lab, "g", "a", "b")


def test_it_is_refused_once_a_state_directory_is_back_before_a_newcomer(lab):
    lab.create_group("g")
    host = lab.protect("g/a")
    state = host.log.with_suffix("")
    host.kill()
    run("cp", "-a", state, lab.dir / "snapshot")
    host.start()
    lab.protect("g/b")
    lab.kill(*lab.names("node"))
    host.kill()
    shutil.rmtree(state)
    (lab.dir / "snapshot").rename(state)
    host.start(wait=False)
    wait_until(lambda: bypass(lab, host, "--yes", expect=None).stdout, "an answer")
    assert outcomes(lab, host, expect=1) == {"g": "refused"}


def cut_off(folder):
    """In a network namespace of its own."""
    run("ip", "link", "set", "lo", "up")
    with Lab(folder, journal_size="256MiB") as lab:
        lab.create_group("g")
        host = lab.protect("g/a", "g/b")
        host.stop()
        host.options["group"] = HOSTS_GID
        host.start()
        host.client("g/a").pwrite(b"saved", 0)
        before = [lab.primary(volume).read_bytes() for volume in host.volumes]
        lab.bookmark("g", "before")
        chain = f"type filter hook output priority 0; meta skgid {HOSTS_GID} drop;"
        run("nft", f"table ip t {{ chain c {{ {chain} }}; }}")
        write = begin_write(host.client("g/a"))
        assert not write()
        assert outcomes(lab, host) == {"g": "bypassed"}
        wait_until(write, "the write")
        host.client("g/b").pwrite(b"alone", 0)
        inside = f"g@{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
        assert "is silent" in lab.varve("bookmark", "create", "g", "inside", expect=4).stderr
        assert "--unproven" in lab.try_restore(inside, lab.fresh_path("refused"), expect=4).stderr
        assert [image.read_bytes() for image in sorted(lab.restore("g@latest").glob("*.img"))] == before
        shipped = json.loads(lab.varve("wait", "g", "--shipped", "--json").stdout)["time"]
        assert (lab.restore(f"g@{shipped}", True) / "a.img").read_bytes() == before[0]

        run("nft", "delete table ip t")
        wait_until(lambda: lab.group("g")["gaps"], "the gap")
        lab.wait("g", "protected")
        lab.wait("g", "shipped")
        assert_mirrored(lab, "g", "a", "b")
        for from_store in False, True:
            lab.try_restore(inside, lab.fresh_path("refused"), from_store, unproven=True, expect=4)
            assert (lab.restore("g@before", from_store) / "a.img").read_bytes() == before[0]


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
def test_a_cluster_that_is_cut_off_serves_a_whole_group_and_then_records_the_gap(folder):
    script = f"from tests.system.test_bypass import *; cut_off(Path({str(folder)!r}))"
    run("unshare", "--net", sys.executable, "-c", script, cwd=Path(__file__).parents[2], timeout=500)


def test_latest_steps_back_over_a_newcomer_beside_a_crashed_splitter(lab):
    lab.create_group("g")
    host = lab.protect("g/a")
    host.client("g/a").pwrite(b"saved", 0)
    host.kill()
    lab.protect("g/b", wait=False)
    wait_until(lambda: lab.group("g")["gaps"], "the newcomer's first copy to end")
    assert_mirrored(lab, "g", "a")


def test_a_bypass_of_full_journals_ends_with_its_splitter_and_can_be_ordered_again(make_lab):
    lab = make_lab(journal_size="64MiB")
    lab.create_group("g", copies=3)
    host = lab.protect("g/a")
    lab.wait("g", "shipped")
    lab.set_store(errors=1)

    def takes_more_than_a_journal(is_held=lambda: True):
        client = host.client("g/a")
        for _ in range(80):
            cookie, deadline = client.aio_pwrite(os.urandom(MiB), 0), time.monotonic() + 8
            while not client.aio_command_completed(cookie):
                if time.monotonic() > deadline and is_held():
                    return False
                client.poll(200)
        return True

    assert not takes_more_than_a_journal(lambda: lab.group("g")["write_limit"] is not None)
    assert outcomes(lab, host) == {"g": "bypassed"}
    assert takes_more_than_a_journal()
    assert "in a bypass" in run(*host.command, "--replace", expect=1, **host.options).stderr
    host.kill()
    host.start()
    assert not takes_more_than_a_journal(lambda: lab.group("g")["write_limit"] is not None)
    assert outcomes(lab, host) == {"g": "bypassed"}
    assert takes_more_than_a_journal()
    lab.set_store(errors=0)
    lab.wait("g", "protected")
    assert_mirrored(lab, "g", "a")
