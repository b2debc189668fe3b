"""`protect --from` serves a disk at once and protects its first write, while it checks or fills the rest."""

import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import nbd
import pytest

from lab.harness.mounts import CAN_MOUNT
from lab.harness.programs import VARVE, KiB, MiB, run, wait_until

SIZE = 24 * MiB
SLOW, FAST = "1MB/s", "400MB/s"


@pytest.fixture
def lab(make_lab):
    return make_lab(set="node.upload_cache=0", store_latency="2ms-10ms", store_list_delay="0s")


def lose_a_volume(lab, size=SIZE, **policy):
    """Returns what g/v held at g@b. Its splitter is stopped, and its disk is gone."""
    lab.create_group("g", **policy)
    content = bytearray(os.urandom(SIZE).rjust(size, b"\0"))
    lab.primary("g/v").write_bytes(content)
    host = lab.protect("g/v")
    lab.bookmark("g", "b", "--pin")
    host.stop()
    lab.wait("g", "shipped")
    lab.primary("g/v").unlink()
    return content


def write(client, content, offset, data):
    client.pwrite(data, offset)
    content[offset : offset + len(data)] = data


def image(lab, point):
    return (lab.restore(point) / "v.img").read_bytes()


def is_filling(lab, group="g"):
    return lab.group(group)["volumes"][0]["filling"]


def pins(lab):
    return [each["name"] for each in lab.json("bookmark", "list", "g") if each["pinned"]]


def trouble(lab):
    return "".join(str(each) for each in lab.json("status")["attention"] if each["cause"] == "host-trouble")


def see_to_trouble(lab, host, words):
    """`status` has those words, through a restart, until the bookmark that it names is unpinned."""
    wait_until(lambda: words in trouble(lab), "status to show it")
    host.stop()
    wait_until(lambda: not trouble(lab), "the stop to be known")
    host.start()
    wait_until(lambda: words in trouble(lab), "status to show it again")
    lab.varve("bookmark", "unpin", *trouble(lab).split("bookmark unpin ")[1].split("`")[0].split())
    host.stop()  # A running one asks only twice a minute.
    host.start()
    wait_until(lambda: len(lab.json("bookmark", "list", "g")) == 1 and not trouble(lab), "both to go")


def without_claim(host):
    return [word for word in host.command if word not in ("--from", "g@b", "g@latest", "--fill")]


def refusal(lab, host, *command):
    before = lab.primary("g/v").read_bytes()
    said = run(*(command or host.command), expect=2, timeout=120, **host.options).stderr
    assert lab.primary("g/v").read_bytes() == before
    return said


def test_a_fill_keeps_every_write_through_kills_a_replacement_and_collections(lab):
    content = lose_a_volume(lab, keep_all="2s", keep="none")
    uploaded = lab.status()["store"]["uploaded_bytes"]
    lab.set_store(bandwidth=SLOW)
    host = lab.protect("g/v", holds="g@b", fill=True)
    lab.varve("bookmark", "unpin", "g", "b")
    assert "is being filled" in lab.varve("group", "delete", "g", "--yes", expect=1).stderr
    gaps = lab.group("g")["gaps"]
    for life in range(6):
        client = host.client("g/v")
        for _ in range(20):
            write(client, content, random.randrange(SIZE - 9 * KiB), os.urandom(random.randint(1, 9 * KiB)))
        if life == 0:
            host.replace()
            write(client, content, 5 * MiB, b"after the replacement")
            assert is_filling(lab)
            lab.set_store(bandwidth="10MB/s")
        # These change nothing, but a start that took the disk's bytes for theirs would.
        for offset in random.sample(range(0, SIZE, 4 * KiB), 8):
            client.aio_pwrite(nbd.Buffer.from_bytearray(content[offset : offset + 4 * KiB]), offset)
        time.sleep(random.random() / 200)
        host.kill()
        if life == 1:
            lab.varve("gc")
        host.start()
    lab.set_store(bandwidth=FAST)
    assert image(lab, "g@latest") == content == host.client("g/v").pread(SIZE, 0)
    lab.wait("g", "filled")
    assert lab.primary("g/v").read_bytes() == content
    assert all(gap in gaps for gap in lab.group("g")["gaps"])
    wait_until(lambda: not pins(lab), "the pin to go")
    assert "copied in full" not in host.log.read_text().split("serving", 1)[1]
    assert lab.status()["store"]["uploaded_bytes"] - uploaded < SIZE / 8


def test_a_fill_takes_no_disk_with_data_and_no_start_takes_half_a_fill(lab):
    content = lose_a_volume(lab)
    lab.set_store(bandwidth=SLOW)
    host = lab.protect("g/v", holds="g@b", fill=True, state=(state := lab.fresh_path("host")))
    write(host.client("g/v"), content, 9 * MiB, b"mine")
    host.kill()
    lab.set_store(bandwidth=FAST)
    (state / "g@v.pending").unlink()
    advice = refusal(lab, host)
    shutil.rmtree(state)
    assert "only an empty disk" in refusal(lab, host)
    plain = without_claim(host)
    assert "half filled" in refusal(lab, host, *plain, "--supersede", "2200-01-01T00:00:00Z")
    assert "--from" in refusal(lab, host, *plain, "--fill")
    lab.primary("g/v").write_bytes(bytes(70 * MiB) + b"far in" + bytes(2 * MiB))
    assert "only an empty disk" in refusal(lab, host)
    os.truncate(lab.primary("g/v"), 0)
    assert "has no bookmark" in refusal(lab, host, *plain, "--from", "g@none", "--fill")

    host = lab.protect("g/v", holds=advice.split("--from ")[1].split()[0], fill=True, state=state)
    lab.wait("g", "filled")
    assert lab.primary("g/v").read_bytes() == content
    host.stop()
    assert "leave `--from` and `--fill` out" in refusal(lab, host, *plain, "--from", "g@latest", "--fill")

    lab.primary("g/added").write_bytes(added := os.urandom(MiB))
    host.command.append(f"g/added={lab.primary('g/added')}")
    host.start()
    lab.wait("g", "protected")
    assert (lab.restore("g@latest") / "added.img").read_bytes() == added


@pytest.mark.parametrize("end", ["kill", "stop"])
def test_a_disk_that_was_emptied_or_copied_is_never_served(lab, end):
    content, disk = lose_a_volume(lab), lab.primary("g/v")
    consent = ("--supersede", "2200-01-01T00:00:00Z")

    copy = disk.with_name("copy")

    def end_and_empty(host):
        getattr(host, end)()
        shutil.copy(disk, copy)
        for size in (0, SIZE):
            os.truncate(disk, size)

    lab.set_store(bandwidth=SLOW)
    host = lab.protect("g/v", holds="g@b", fill=True, state=(state := lab.fresh_path("host")))
    write(host.client("g/v"), content, 9 * MiB, b"mine")
    end_and_empty(host)
    lab.set_store(bandwidth=FAST)
    for more in ((), (), consent):
        assert "half filled" in refusal(lab, host, *host.command, *more)
    copy.rename(disk)
    assert "half filled" in refusal(lab, host, *host.command, *consent)

    disk.unlink()
    host = lab.protect("g/v", holds="g@latest", fill=True, state=state)
    lab.wait("g", "filled")
    end_and_empty(host)
    for _ in range(2):
        assert "looks empty" in refusal(lab, host)
    assert "looks empty" in refusal(lab, host, *without_claim(host))
    assert image(lab, "g@latest") == content


@pytest.mark.parametrize("group", ["g", "copy"])
def test_half_a_fill_is_refused_though_nothing_else_remembers_it(lab, group):
    lose_a_volume(lab)
    lab.create_group("copy")
    lab.set_store(bandwidth=SLOW)
    state, disk = lab.fresh_path("host"), lab.primary(f"{group}/v")
    host = lab.protect(f"{group}/v", holds="g@b", fill=True, state=state, wait=False)
    host.client(f"{group}/v").pwrite(b"mine", 9 * MiB)
    host.stop()
    assert is_filling(lab, group)
    lab.set_store(bandwidth=FAST)
    lab.varve("volume", "retire", f"{group}/v", "--yes")
    for pin in pins(lab):
        lab.varve("bookmark", "unpin", "g", pin)
    host.command = without_claim(host)
    for more in ((), ("--supersede", "2200-01-01T00:00:00Z")):
        shutil.rmtree(state)
        assert "half filled" in run(*host.command, *more, expect=2, timeout=60, **host.options).stderr
        shutil.copy(disk.rename(lab.fresh_path("original")), disk)
    disk.write_bytes(whole := os.urandom(MiB))
    host.start()
    lab.wait(group, "protected")
    assert image(lab, f"{group}@latest") == whole


def test_half_a_fill_that_has_the_only_copy_of_a_write_is_to_be_kept(lab):
    lose_a_volume(lab)
    lab.set_store(bandwidth=SLOW)
    host = lab.protect("g/v", holds="g@b", fill=True, state=(state := lab.fresh_path("host")))
    lab.kill(*lab.names("node"))
    lab.varve("bypass", "--state", state, "--yes")
    host.client("g/v").pwrite(b"only here", 0)
    host.stop()
    lab.set_store(bandwidth=FAST)
    lab.start_together(*lab.names("node"))
    lab.primary("g/v").touch()
    assert "Keep it" in refusal(lab, host)


def test_a_clones_options_stay_through_a_touch_an_added_volume_and_a_new_group(lab):
    for group in ("g", "copy"):
        lab.create_group(group)
    source = lab.protect("g/v").client("g/v")
    source.pwrite(b"little", 5 * MiB)
    host = lab.protect("copy/v", holds="g@latest", fill=True)
    lab.wait("copy", "filled")
    host.stop()
    lab.primary("copy/v").touch()
    lab.primary("copy/added").write_bytes(added := os.urandom(MiB))
    host.command.append(f"copy/added={lab.primary('copy/added')}")
    host.start()
    lab.wait("copy", "protected")
    assert (lab.restore("copy@latest") / "added.img").read_bytes() == added
    host.stop()

    source.pwrite(b"more", 6 * MiB)
    lab.varve("group", "delete", "copy", "--yes")
    lab.create_group("copy")
    lab.primary("copy/v").unlink()
    host.start()
    assert host.client("copy/v").pread(4, 6 * MiB) == b"more"


@pytest.mark.parametrize("point", ["latest", "-1s"])
def test_a_clones_volumes_are_of_one_moment_even_if_one_starts_later(lab, point):
    for group in ("g", "copy"):
        lab.create_group(group)
    source, names = lab.protect("g/a", "g/b", "g/c", size=MiB), ("a", "b", "c")
    clients, began, is_over = [source.client(f"g/{name}") for name in names], time.monotonic(), False

    def count():
        number = 0
        while not is_over:
            clients[number % 3].pwrite(number.to_bytes(8, "big"), 0)
            number += 1

    with ThreadPoolExecutor() as pool:
        counting = pool.submit(count)
        try:
            wait_until(lambda: time.monotonic() > began + 2, "that point to exist")
            lab.primary("copy/c").write_bytes(b"in the way")
            host = lab.protect("copy/a", "copy/b", "copy/c", holds=f"g@{point}", fill=True, wait=False)
            host.client("copy/a").pread(8, 0)
            host.stop()
            lab.primary("copy/c").unlink()
            host.start()
            found = [int.from_bytes(host.client(f"copy/{name}").pread(8, 0), "big") for name in names]
        finally:
            is_over = True
        counting.result()
    assert max(found) - min(found) <= 2

    lab.create_group("part")
    alone = ("protect", "--state", lab.fresh_path("host"), "--listen", f"unix:{lab.sockets}/no", "--fill")
    alone += ("--from", f"g@{point}", f"part/a={lab.fresh_path('disk')}")
    said = lab.varve(*alone, config=lab.host_config, expect=2, timeout=60).stderr
    lab.protect("part/a", holds=said.split("Give each `")[1].split("`")[0], fill=True)


def test_a_used_claim_releases_no_standby(lab):
    lose_a_volume(lab)
    host = lab.protect("g/v", holds="g@latest", fill=True)
    lab.wait("g", "filled")
    host.stop()
    lab.wait("g", "shipped")
    standby = ("standby", "g", "--once", "--to", to := lab.fresh_path("standby"), "--from-store", lab.kit)
    lab.varve(*standby)
    lab.primary("g/v").unlink()
    lab.primary("g/v").symlink_to(to / "g/v.img")
    assert "was not released" in refusal(lab, host)
    assert lab.json(*standby)["groups"][0]["state"] == "following"


def test_a_read_waits_out_the_store_and_a_write_does_not(lab):
    content = lose_a_volume(lab)
    lab.set_store(bandwidth=SLOW)
    host = lab.protect("g/v", holds="g@b", fill=True)
    lab.set_store(errors=1)
    reader, buffer = host.client("g/v"), nbd.Buffer(4 * KiB)
    read = reader.aio_pread(buffer, 20 * MiB)
    write(host.client("g/v"), content, 21 * MiB + 1, b"with no store")
    assert is_filling(lab)
    lab.set_store(errors=0, bandwidth=FAST)
    while not reader.aio_command_completed(read):
        reader.poll(-1)
    assert buffer.to_bytearray() == content[20 * MiB :][: 4 * KiB]
    lab.wait("g", "filled")
    assert lab.primary("g/v").read_bytes() == content


def test_a_clone_shares_its_sources_packs_and_outlives_it(lab):
    original = lose_a_volume(lab)
    content, stored = original.copy(), lab.status()["store"]["stored_bytes"]
    lab.create_group("copy")
    host = lab.protect("copy/v", holds="g@b", fill=True, wait=False)
    write(host.client("copy/v"), content, 7 * MiB, b"only in the clone")
    for state in ("filled", "shipped"):
        lab.wait("copy", state)
    assert lab.status()["store"]["stored_bytes"] - stored < SIZE / 20
    assert image(lab, "g@latest") == original
    wait_until(lambda: pins(lab) == ["b"], "the pin to go")
    lab.varve("group", "delete", "g", "--yes")
    lab.varve("gc")
    lab.varve("check", "--read-data")
    assert (lab.restore("copy@latest", from_store=True) / "v.img").read_bytes() == content


@pytest.mark.parametrize("is_wrong", [False, True])
def test_a_large_disk_is_checked_while_it_is_served(lab, is_wrong):
    content = lose_a_volume(lab, size=96 * MiB)
    lab.primary("g/v").write_bytes(content[:-1] + bytes([content[-1] ^ is_wrong]))
    uploaded = lab.status()["store"]["uploaded_bytes"]
    host = lab.protect("g/v", holds="g@b", wait=False)
    write(host.client("g/v"), content, len(content) - 6, b"first")
    verdict = lab.varve("wait", "g", "--checked", "--timeout=180s", expect=4 if is_wrong else 0)
    for state in ("protected", "shipped"):
        lab.wait("g", state)
    assert host.client("g/v").pread(MiB, len(content) - MiB) == content[-MiB:]
    group = lab.group("g")
    assert len(group["gaps"]) == 1 and not group["unproven"] and not group["suspect"]
    assert image(lab, "g@latest") == content
    if is_wrong:
        wait_until(lambda: "differs from its `--from`" in trouble(lab), "status to show it")
        assert "varve restore g@latest --onto v=PATH" in verdict.stderr
        host.stop()
        assert lab.primary("g/v").read_bytes()[-1] != content[-1]
        restored = lab.json("restore", "g@latest", "--onto", f"v={lab.primary('g/v')}", "--yes")
        host.command = [word.replace("g@b", f"g@position:{restored['position']}") for word in host.command]
        host.start()
        lab.wait("g", "checked")
    assert lab.primary("g/v").read_bytes() == content
    assert lab.status()["store"]["uploaded_bytes"] - uploaded < MiB
    wait_until(lambda: pins(lab) == ["b"], "the pin to go")
    assert not trouble(lab)


@pytest.mark.skipif(not CAN_MOUNT, reason="loop devices need root")
def test_a_device_is_filled_only_if_all_is_empty_and_a_full_one_gives_no_wrong_read(lab, folder):
    content = lose_a_volume(lab, size=96 * MiB)
    (pool := folder / "pool").mkdir()
    with ExitStack() as stack:
        run("mount", "-t", "tmpfs", "-o", f"size={SIZE // 2}", "pool", pool)
        stack.callback(run, "umount", "--lazy", pool)
        with (pool / "thin").open("wb") as thin:
            thin.truncate(len(content))
            os.pwrite(thin.fileno(), b"from its last user", 70 * MiB)
        device = run("losetup", "--find", "--show", pool / "thin").stdout.strip()
        stack.callback(run, "losetup", "--detach", device)
        lab.primary("g/v").symlink_to(device)
        protect = (VARVE, "protect", f"--state={lab.fresh_path('host')}", f"--listen=unix:{lab.sockets}/no")
        protect += ("--from=g@b", "--fill", f"g/v={device}")
        said = run(*protect, expect=2, timeout=60, env=lab.env_with(lab.host_config)).stderr
        assert f"data near offset {70 * MiB}" in said
        with open(device, "r+b") as disk:
            assert os.pread(disk.fileno(), 18, 70 * MiB) == b"from its last user"
            os.pwrite(disk.fileno(), bytes(18), 70 * MiB)
            os.fsync(disk)
        host = lab.protect("g/v", holds="g@b", fill=True)
        stack.callback(host.kill)
        wait_until(lambda: "its fill cannot end" in host.log.read_text(), "the pool to run out", 180)
        with suppress(nbd.Error):
            assert host.client("g/v").pread(SIZE, len(content) - SIZE) == content[-SIZE:]
        host.kill()
        run("mount", "-o", f"remount,size={2 * len(content)}", pool)
        host.start()
        lab.wait("g", "filled")
        assert (pool / "thin").read_bytes() == content == image(lab, "g@latest")


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_gap_that_is_found_over_a_fills_moment_is_reported(lab, has_ended):
    lab.create_group("g")
    lab.create_group("copy")
    lab.primary("g/v").write_bytes(content := bytearray(os.urandom(SIZE)))
    source = lab.protect("g/v")
    source.stop()
    with lab.primary("g/v").open("r+b") as primary:
        primary.write(b"fsck")
    lab.bookmark("g", "b")
    lab.wait("g", "shipped")
    lab.set_store(bandwidth=SLOW)
    host = lab.protect("copy/v", holds="g@b", fill=True, wait=False)
    write(host.client("copy/v"), content, 9 * MiB, b"mine")
    if has_ended:
        lab.set_store(bandwidth=FAST)
        lab.wait("copy", "filled")
        wait_until(lambda: not any(pin.startswith("fill-") for pin in pins(lab)), "the fill's pin to go")
    host.kill()
    assert is_filling(lab, "copy") != has_ended
    lab.set_store(bandwidth=FAST)
    source.start()
    for state in ("protected", "shipped"):
        lab.wait("g", state)
    lab.varve("restore", "g@b", "--to", lab.fresh_path("refused"), expect=4)
    lab.kill(*lab.names("node"))  # So that none still has the moment open.
    lab.start_together(*lab.names("node"))
    host.start()
    assert "in a gap" in lab.varve("wait", "copy", "--filled", "--timeout=180s", expect=4).stderr
    lab.wait("copy", "protected")
    assert lab.primary("copy/v").read_bytes() == content == image(lab, "copy@latest")
    see_to_trouble(lab, host, "found to be in a gap")
    lab.wait("copy", "filled")


def test_a_fill_goes_on_after_the_clocks_have_stepped_back_over_its_moment(lab):
    step_to = lab.restart_nodes_with_one_clock(600)
    content = lose_a_volume(lab)
    lab.set_store(bandwidth=SLOW)
    host = lab.protect("g/v", holds="g@latest", fill=True)
    write(host.client("g/v"), content, 9 * MiB, b"mine")
    host.kill()
    assert is_filling(lab)
    lab.set_store(bandwidth=FAST)
    step_to(0)
    (moment,) = (each["time"] for each in lab.json("bookmark", "list", "g") if each["name"] != "b")
    by_time = ("restore", f"g@{moment}", "--volume=none", "--to", lab.fresh_path("refused"))
    wait_until(lambda: "stepped" in lab.varve(*by_time, expect=None).stderr, "its time to be refused", 120)
    lab.restart_nodes_with_one_clock()
    host.start()
    lab.wait("g", "filled")
    assert lab.primary("g/v").read_bytes() == content == image(lab, "g@latest")


def test_a_wait_that_begins_before_the_splitter_lasts_until_the_fill_ends(lab):
    content = lose_a_volume(lab)
    lab.set_store(bandwidth="4MB/s")
    waiting = lab.start_varve("wait", "g", "--filled", "--timeout=5m")
    lab.protect("g/v", holds="g@b", fill=True, wait=False)
    assert waiting.process.wait() == 0
    assert lab.primary("g/v").read_bytes() == content


def test_a_clones_late_volume_is_refused_once_its_bookmark_was_made_again(lab):
    lab.create_group("g")
    lab.create_group("copy")
    host = lab.protect("g/a", "g/b", size=MiB)

    def mark(data):
        for volume in "ab":
            host.client(f"g/{volume}").pwrite(data, 0)
        lab.bookmark("g", "nightly")

    mark(b"1")
    lab.primary("copy/b").write_bytes(b"in the way")
    clone = lab.protect("copy/a", "copy/b", holds="g@nightly", fill=True, wait=False)
    assert clone.client("copy/a").pread(1, 0) == b"1"
    wait_until(lambda: "takes only an empty disk" in clone.log.read_text(), "the other to be refused")
    clone.stop()
    lab.varve("bookmark", "delete", "g", "nightly")
    mark(b"2")
    lab.primary("copy/b").unlink()
    clone.start()
    wait_until(lambda: "from their moment, g@position:" in clone.log.read_text(), "the refusal")


def test_an_added_volume_whose_point_is_gone_is_not_served_empty(lab):
    lab.create_group("g")
    lab.create_group("copy")
    lab.protect("g/a", "g/b", size=MiB)
    lab.bookmark("g", "n")
    clone = lab.protect("copy/a", holds="copy/a=g/a@n", fill=True)
    lab.wait("copy", "filled")
    clone.stop()
    lab.varve("bookmark", "delete", "g", "n")
    lab.primary("copy/b").write_bytes(bytes(MiB))
    clone.command += [f"copy/b={lab.primary('copy/b')}", "--from=copy/b=g/b@n"]
    clone.start()
    wait_until(lambda: "cannot be filled from g@n" in clone.log.read_text(), "the refusal")


def test_volumes_that_fill_from_their_own_latest_get_one_moment_though_a_gap_ends_between(lab):
    lab.create_group("g")
    host = lab.protect("g/a", "g/b", size=MiB, state=lab.dir / "state")
    clients = [host.client(f"g/{volume}") for volume in "ba"]
    for client in clients:
        client.pwrite(b"1", 0)
    lab.wait("g", "shipped")
    lab.kill(*lab.names("node"))
    lab.varve("bypass", "--state", lab.dir / "state", "--yes")
    for client in clients:
        client.pwrite(b"2", 0)
    host.stop()
    lab.start_together(*lab.names("node"))
    only_a = lab.protect("g/a", state=lab.dir / "state", wait=False)
    wait_until(lambda: only_a.log.read_text().count("g/a is protected") == 2, "one volume to catch up")
    only_a.stop()

    lab.primary("g/b").unlink()
    with pytest.raises(AssertionError, match="Give each `g@position:"):
        lab.protect("g/b", holds="g@latest", fill=True, wait=False)
    with pytest.raises(AssertionError, match="lacks what a saved") as refused:
        lab.protect("g/a", "g/b", holds="g@latest", fill=True, wait=False)
    position = str(refused.value).split("give `")[1].split("`")[0]
    host = lab.protect("g/a", "g/b", holds=position, fill=True, wait=False)
    wait_until(lambda: "g/b is protected" in host.log.read_text(), "the other's fill to end the gap")
    wait_until(lambda: "takes only an empty disk" in host.log.read_text(), "the first to be refused")
    host.stop()
    lab.primary("g/a").unlink()
    host.start()
    lab.wait("g", "filled")
    assert [host.client(f"g/{volume}").pread(1, 0) for volume in "ab"] == [b"1", b"1"]


def test_a_disk_that_goes_back_to_the_midst_of_its_fill_is_refused(lab):
    lose_a_volume(lab)
    lab.set_store(bandwidth=SLOW)
    host = lab.protect("g/v", holds="g@b", fill=True, wait=False)
    host.client("g/v").pread(1, 0)
    host.pause()
    half = lab.primary("g/v").read_bytes()
    host.resume()
    lab.set_store(bandwidth=FAST)
    lab.wait("g", "filled")
    host.stop()
    with lab.primary("g/v").open("r+b") as disk:
        disk.write(half)
    for _ in range(2):
        assert "half filled" in refusal(lab, host)
