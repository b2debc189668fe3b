"""No disk becomes `latest` on a guess, and every restore says how to protect its result."""

import filecmp
import os
import re
import shlex
import shutil
import subprocess
import time
from contextlib import ExitStack

import pytest

from lab.harness.programs import MiB, run, wait_until

CONSENT = re.compile(r"--supersede ([^`]+)`")


@pytest.fixture
def lab(make_lab):
    return make_lab(store_latency="2ms-10ms", store_list_delay="0s")


def assert_latest_is(lab, image):
    assert filecmp.cmp(lab.restore("g@latest") / "v.img", image, shallow=False)


def work_and_stop(lab, host):
    lab.load(host, bytes="1MiB").wait()
    host.stop()
    lab.wait("g", "shipped")


def protect_words(lab, state=None):
    state = state or lab.fresh_path("host")
    socket = lab.sockets / lab.fresh_path("socket").name
    return ("protect", "--config", lab.host_config, "--state", state, "--listen", f"unix:{socket}")


def refusal_of(lab, *arguments, state=None):
    return lab.varve(*protect_words(lab, state), *arguments, expect=2, timeout=120).stderr


def start(lab, *arguments, state=None):
    host = lab.start_varve(*protect_words(lab, state), *arguments)
    wait_until(lambda: "serving" in host.log.read_text(), "the splitter", 120)
    return host


def arguments_in(text):
    """As a shell reads the printed command, without its config, state directory and address."""
    line = re.search(r"varve protect --config \S+ --state \S+ --listen \S+ (.*)", text)[1]
    words = subprocess.check_output(f"printf '%s\\0' {line}", shell=True, text=True)
    return words.split("\0")[:-1]


def test_failing_back_with_the_old_disk_still_there(lab, make_lab):
    first = lab
    first.create_group("g")
    old_disk, old_state = first.primary("g/v"), first.fresh_path("host")
    work_and_stop(first, first.protect("g/v", size=4 * MiB, state=old_state))
    first.kill(*first.names("node"), *first.names("etcd"))

    second = make_lab(kit=first.kit)
    second.varve("adopt", "--yes")
    (second.restore("g@latest") / "v.img").rename(second.primary("g/v"))
    newest = second.primary("g/v")
    work_and_stop(second, second.protect("g/v"))
    second.kill(*second.names("node"), *second.names("etcd"))

    back = make_lab(kit=first.kit)
    back.varve("adopt", "--yes")
    refusal = refusal_of(back, f"g/v={old_disk}", state=old_state)
    assert "looks stale" in refusal
    assert_latest_is(back, newest)

    back.varve("restore", "g@latest", "--to", back.primary("g/v").parent)
    work_and_stop(back, back.protect("g/v"))
    before = back.bookmark("g", "before")
    assert_latest_is(back, back.primary("g/v"))

    # An answer counts only for what it was asked about.
    refusal = refusal_of(back, f"g/v={old_disk}", "--supersede", CONSENT.search(refusal)[1], state=old_state)
    start(back, f"g/v={old_disk}", "--supersede", CONSENT.search(refusal)[1], state=old_state)
    back.wait("g", "protected")
    assert_latest_is(back, old_disk)
    assert filecmp.cmp(back.restore(before) / "v.img", back.primary("g/v"), shallow=False)


def test_a_stale_disk_and_its_copy_need_a_true_claim(lab):
    lab.create_group("g")
    disk = lab.primary("g/v")
    host = lab.protect("g/v", size=4 * MiB)
    first = lab.bookmark("g", "first")
    lab.load(host, bytes="1MiB").wait()
    parting = lab.bookmark("g", "parting")
    host.kill()
    old = disk.rename(disk.with_name("old"))
    (lab.restore(parting) / "v.img").rename(disk)
    work_and_stop(lab, lab.protect("g/v"))

    copy = shutil.copyfile(old, disk.with_name("copy"))
    os.utime(old, (time.time() + 10,) * 2)
    for stale in (copy, old):
        assert "looks stale" in refusal_of(lab, f"g/v={stale}")
    assert "it differs at offset" in refusal_of(lab, "--from", first, f"g/v={copy}")
    assert "has no bookmark" in refusal_of(lab, "--from", "g@none", f"g/v={copy}")
    for bad in ("g", "other@latest", "g/w@latest", "g@", "g@position:x"):
        refusal_of(lab, "--from", bad, f"g/v={copy}")
    assert "twice" in refusal_of(lab, "--from", first, "--from", parting, f"g/v={copy}")
    assert_latest_is(lab, disk)
    assert len(lab.json("group", "show", "g")["gaps"]) == 1

    start(lab, "--from", parting, f"g/v={copy}")
    lab.wait("g", "protected")
    assert_latest_is(lab, old)


def test_a_restore_from_the_store_prints_a_command_that_works_after_an_adoption(lab, make_lab, folder):
    for group in "gh":
        lab.create_group(group)
    host = lab.protect("g/v", "g/w", "h/v", size=4 * MiB)
    lab.load(host, bytes="1MiB").wait()
    for group in "gh":
        lab.bookmark(group, "b")
    work_and_stop(lab, host)
    lab.wait("h", "shipped")
    lab.kill(*lab.names("node"), *lab.names("etcd"))
    to = folder / 'it\'s $HOME; `a` "b" *'
    result = lab.json("restore", "--all", "--at", "b", "--to", to, "--from-store", lab.kit)
    arguments = arguments_in(result["protect"]["command"])
    assert arguments == result["protect"]["arguments"]
    assert sorted(arguments) == sorted(sum((each["protect"]["arguments"] for each in result["groups"]), []))
    text = lab.varve("restore", "--all", "--at", "b", "--to", folder / "t", "--from-store", lab.kit).stdout
    assert arguments_in(text) == [word.replace(str(to), str(folder / "t")) for word in arguments]

    second = make_lab(kit=lab.kit)
    second.varve("adopt", "--yes")
    start(second, *arguments)
    for group in "gh":
        second.wait(group, "protected")
        assert filecmp.cmp(second.restore(f"{group}@latest") / "v.img", to / group / "v.img", shallow=False)


def test_a_claim_is_checked_after_all_around_its_point_has_been_thinned(lab):
    lab.create_group("g", keep_all="1s", keep="none")
    lab.primary("g/v").write_bytes(os.urandom(4 * MiB))
    host = lab.protect("g/v")
    pinned = []
    for name in ("copied", "written"):
        lab.varve("bookmark", "create", "g", name, "--pin")
        pinned.append(f"g@{name}")
        lab.load(host, bytes="1MiB").wait()
    expired = "g@position:{}".format(lab.json("restore", "g@latest", "--to", lab.dir / "gone")["position"])
    work_and_stop(lab, host)

    def is_thinned():
        lab.varve("gc")
        return lab.varve("restore", expired, "--to", lab.fresh_path("try"), expect=None).returncode == 5

    wait_until(is_thinned, "thinning", 180, pause=1)
    for point in pinned:
        result = lab.json("restore", point, "--to", lab.fresh_path("restored"))
        host = start(lab, *result["protect"]["arguments"])
        lab.wait("g", "protected")
        assert_latest_is(lab, result["volumes"][0]["path"])
        assert host.stop() == 0


def test_one_volume_is_restored_in_place_beside_one_that_stays(lab):
    lab.create_group("g")
    state = lab.fresh_path("host")
    host = lab.protect("g/v", "g/w", size=4 * MiB, state=state)
    lab.load(host, bytes="1MiB").wait()
    point = lab.bookmark("g", "b")
    work_and_stop(lab, host)
    said = lab.varve("restore", point, "--onto", f"v={lab.primary('g/v')}", "--yes").stdout
    arguments = [*arguments_in(said), f"g/w={lab.primary('g/w')}"]
    assert re.fullmatch(r"--from g/v@position:\d+ g/v=\S+ g/w=\S+", shlex.join(arguments))
    for _ in range(2):
        host = start(lab, *arguments, state=state)
        lab.wait("g", "protected")
        latest = lab.restore("g@latest")
        assert all(filecmp.cmp(latest / f"{v}.img", lab.primary(f"g/{v}"), shallow=False) for v in "vw")
        assert host.stop() == 0
    assert host.log.read_text().count("before it is served") == 0
    assert len(lab.json("group", "show", "g")["gaps"]) == 1


def test_a_fill_protects_its_writes_and_its_options_admit_no_later_stale_disk(lab):
    lab.create_group("g")
    work_and_stop(lab, lab.protect("g/v", size=4 * MiB))
    target, state = lab.primary("g/v").with_name("new disk"), lab.fresh_path("host")
    options = ("--from", "g@latest", "--fill")
    host = start(lab, *options, f"g/v={target}", state=state)
    lab.wait("g", "filled")
    assert host.stop() == 0
    old = lab.primary("g/v").rename(target.with_name("old disk"))
    target.rename(lab.primary("g/v"))
    host = lab.protect("g/v", state=state, holds="g@latest", fill=True)
    host.client("g/v").pwrite(b"mine", 5000)
    assert_latest_is(lab, lab.primary("g/v"))
    assert host.stop() == 0
    assert "only an empty disk" in refusal_of(lab, *options, f"g/v={old}")
    assert "looks stale" in refusal_of(lab, *options, f"g/v={old}", state=state)
    assert "looks empty" in refusal_of(lab, *options, f"g/v={target}", state=state)


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs loop devices")
@pytest.mark.parametrize("offset", [0, 4 * MiB], ids=["stale-file", "other-offset"])
def test_another_disk_under_a_loop_device_is_refused(lab, folder, offset):
    lab.create_group("g")
    image, link = folder / "disk.img", lab.primary("g/v")
    image.write_bytes(os.urandom(8 * MiB))
    stale = shutil.copyfile(image, folder / "last-week.img")

    def attach(stack, at):
        device = run("losetup", "-f", "--show", "-o", at, "--sizelimit", 4 * MiB, image).stdout.strip()
        stack.callback(run, "losetup", "--detach", device)
        link.unlink(missing_ok=True)
        link.symlink_to(device)

    with ExitStack() as stack:
        attach(stack, 0)
        host = stack.enter_context(lab.protect("g/v"))
        host.client("g/v").pwrite(b"this week's work", 0)
        assert host.stop() == 0
    if offset == 0:
        stale.rename(image)
    with ExitStack() as stack:
        attach(stack, offset)
        assert "looks stale" in run(*host.command, expect=2, timeout=60, **host.options).stderr


def restart_with_consent(lab, host):
    refusal = run(*host.command, expect=2, **host.options).stderr
    host.command += ["--supersede", CONSENT.search(refusal)[1]]
    host.start()
    lab.wait("g", "protected")


@pytest.mark.parametrize("was_running", [False, True])
def test_a_host_that_went_back_to_a_snapshot_needs_consent_and_then_stays_back(lab, was_running):
    lab.create_group("g")
    disk = lab.primary("g/v")
    disk.write_bytes(content := os.urandom(4 * MiB))
    host = lab.protect("g/v")
    lab.wait("g", "protected")
    state = host.log.with_suffix("")
    host.pause() if was_running else host.stop()
    snapshot = shutil.copytree(state, lab.fresh_path("snapshot"), ignore=shutil.ignore_patterns("*.sock"))
    host.resume() if was_running else host.start()
    work_and_stop(lab, host)
    shutil.copytree(snapshot, state, dirs_exist_ok=True)
    disk.write_bytes(content)

    restart_with_consent(lab, host)
    assert disk.read_bytes() == content
    assert_latest_is(lab, disk)


def test_superseding_after_a_lost_state_directory_leaves_a_warning_on_what_lacks_an_outside_write(lab):
    lab.create_group("g")
    disk = lab.primary("g/v")
    disk.write_bytes(os.urandom(8 * MiB))
    host = lab.protect("g/v")
    lab.wait("g", "protected")
    host.stop()
    with disk.open("r+b") as file:
        file.write(b"outsider")
    lacking = lab.bookmark("g", "lacking")
    shutil.rmtree(host.log.with_suffix(""))

    restart_with_consent(lab, host)
    assert " is suspect: " in lab.varve("restore", lacking, "--to", lab.fresh_path("restored")).stderr


def test_a_gap_host_does_not_start_alone_on_a_disk_that_it_knows_to_be_superseded(lab):
    lab.create_group("g", on_overload="gap", max_stall="1s")
    disk = lab.primary("g/v")
    disk.write_bytes(os.urandom(4 * MiB))
    old = lab.protect("g/v")
    lab.wait("g", "shipped")
    old.stop()
    stale = disk.rename(disk.with_name("stale"))
    old.command[old.command.index(f"g/v={disk}")] = f"g/v={stale}"
    (lab.restore("g@latest") / "v.img").rename(disk)
    work_and_stop(lab, lab.protect("g/v"))
    lab.set_store(errors=1)
    lab.kill(*(nodes := lab.names("node")))  # To empty their caches.
    lab.start_together(*nodes)
    wait_until(lambda: lab.group("g")["leader"], "a leader")

    seen = len(old.log.read_text())
    old.start(wait=False)
    wait_until(lambda: "trying again" in old.log.read_text()[seen:], "its comparison to time out", 300)
    lab.set_store(errors=0)
    assert old.process.wait(120) == 2
    assert "starting alone" not in old.log.read_text()


def test_a_claim_that_cannot_be_checked_is_refused(lab):
    lab.create_group("g")
    work_and_stop(lab, lab.protect("g/v"))
    *claim, volume = lab.json("restore", "g@latest", "--to", lab.dir / "back")["protect"]["arguments"]
    lab.varve("volume", "retire", "g/v", "--yes")
    assert "leave `--from` out" in refusal_of(lab, *claim, volume)
    host = start(lab, volume)
    lab.wait("g", "protected")
    host.stop()
    assert CONSENT.search(refusal_of(lab, *claim, volume))


def test_a_claim_that_has_been_used_admits_no_other_disk(lab):
    lab.create_group("g")
    disk, state = lab.primary("g/v"), lab.fresh_path("host")
    work_and_stop(lab, lab.protect("g/v", state=state))
    old = disk.rename(disk.with_name("old"))
    claim = lab.json("restore", "g@latest", "--to", disk.parent)["protect"]["arguments"][1]
    host = lab.protect("g/v", state=state, holds=claim)
    work_and_stop(lab, host)
    present = disk.rename(disk.with_name("present"))
    old.rename(disk)
    assert "has used that `--from`" in run(*host.command, expect=2, timeout=120, **host.options).stderr
    assert_latest_is(lab, present)


@pytest.mark.parametrize("how", [["g@good"], ["g", "--at", "good"]], ids=["one", "many"])
def test_the_printed_command_serves_a_volume_that_was_retired_since(lab, how):
    lab.create_group("g")
    host = lab.protect("g/v", "g/old", size=MiB)
    host.client("g/old").pwrite(b"kept", 0)
    lab.bookmark("g", "good")
    host.stop()
    lab.varve("volume", "retire", "g/old", "--yes")
    arguments = lab.json("restore", *how, "--to", lab.fresh_path("restored"))["protect"]["arguments"]
    host = start(lab, *arguments)
    wait_until(lambda: "g/old is protected" in host.log.read_text(), "the retired volume")
    lab.wait("g", "protected")
    assert (lab.restore("g@latest") / "old.img").read_bytes().startswith(b"kept")
