"""`varve volume add` and `remove`: a running splitter's volumes change, and its others go on."""

import filecmp
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from lab.harness.programs import MiB, run, wait_until


def start(lab, *volumes):
    """Returns a splitter, and what gives it an order."""
    state = lab.fresh_path("host")

    def order(*words, **options):
        return lab.varve("volume", *words, "--state", state, config=lab.host_config, **options)

    return lab.protect(*volumes, state=state), order


def pair(lab, volume):
    if not lab.primary(volume).exists():
        lab.primary(volume).write_bytes(random.randbytes(MiB))
    return f"{volume}={lab.primary(volume)}"


def exports(host):
    return sorted(
        each["export-name"]
        for each in json.loads(run("nbdinfo", "--list", "--json", host.uri("")).stdout)["exports"]
    )


def write(host, volume):
    client = host.client(volume)
    client.pwrite(random.randbytes(5000), random.randrange(MiB - 5000))
    client.shutdown()


def assert_whole(lab, volume):
    group, name = volume.split("/")
    lab.wait(group, "protected")
    assert filecmp.cmp(lab.restore(f"{group}@latest") / f"{name}.img", lab.primary(volume), shallow=False)


def test_a_splitter_starts_empty_and_remembers_what_it_is_given(shared_lab):
    lab = shared_lab
    lab.create_group("kept")
    host, order = start(lab)
    added = json.loads(order("add", pair(lab, "kept/a"), pair(lab, "kept/b"), "--json").stdout)
    assert added["volumes"] == [{"volume": f"kept/{name}", "changed": True} for name in "ab"]
    assert "already" in order("add", pair(lab, "kept/a")).stdout
    for restart in (host.replace, lambda: (host.kill(), host.start()), lambda: (host.stop(), host.start())):
        write(host, "kept/a")
        restart()
        assert exports(host) == ["kept/a", "kept/b"]
    assert_whole(lab, "kept/a")

    order("remove", "kept/a", "kept/b")
    assert "nothing was changed" in order("remove", "kept/a", expect=1).stderr
    host.replace()
    assert exports(host) == [] and lab.group("kept")["state"] != "protected"
    order("add", pair(lab, "kept/a"), pair(lab, "kept/b"))
    assert_whole(lab, "kept/a")
    assert lab.group("kept")["gaps"] == []


def test_a_volume_of_the_command_line_stays_removed_while_that_is_unchanged(shared_lab):
    lab = shared_lab
    lab.create_group("line")
    host, order = start(lab, "line/a", "line/b")
    client = host.client("line/b")
    assert "has a client" in order("remove", "line/b", expect=1).stderr
    client.pwrite(b"still served", 0)
    client.shutdown()
    order("remove", "line/b")
    run("qemu-io", "-f", "raw", "-c", "read -q 0 512", lab.primary("line/b"))  # It has been let go.
    host.kill()
    host.start()
    assert exports(host) == ["line/a"]
    whole = list(host.command)
    host.replace(*(word for word in whole if not word.startswith("line/b=")))
    order("add", pair(lab, "line/a"))
    host.replace(*whole)
    assert exports(host) == ["line/a", "line/b"]
    assert_whole(lab, "line/b")


def test_a_refused_volume_leaves_nothing_behind(shared_lab):
    lab = shared_lab
    lab.create_group("bad")
    host, order = start(lab, "bad/a")
    run("qemu-img", "create", "-q", "-f", "qcow2", image := lab.dir / "guest.qcow2", "16M")
    order("add", pair(lab, "bad/stale"))
    write(host, "bad/stale")
    order("remove", "bad/stale")
    (other := lab.dir / "other").write_bytes(random.randbytes(MiB))
    for words, code, said in [
        (["bad/b"], 2, "GROUP/VOLUME=PATH"),
        ([f"bad/b={lab.dir}/missing"], 1, "missing"),
        ([pair(lab, "unknown/v")], 1, "unknown"),
        ([f"bad/b={lab.primary('bad/a')}"], 1, "in use"),
        ([f"bad/a={other}"], 1, "remove the volume first"),
        ([f"bad/b={image}"], 2, "qemu-img convert"),
        ([f"bad/stale={other}"], 2, "--supersede"),
    ]:
        assert said in order("add", *words, expect=code).stderr
        assert exports(host) == ["bad/a"]
    host.replace()
    assert exports(host) == ["bad/a"]
    order("add", f"bad/stale={other}", "--supersede", "2200-01-01T00:00:00Z")
    lab.wait("bad", "protected")
    assert filecmp.cmp(lab.restore("bad@latest") / "stale.img", other, shallow=False)
    assert "no splitter runs" in lab.varve("volume", "remove", "bad/a", "--state", lab.dir, expect=1).stderr


def test_a_qcow2_file_is_refused_but_an_application_may_write_one_to_its_volume(shared_lab):
    lab = shared_lab
    lab.create_group("qcow")
    run("qemu-img", "create", "-q", "-f", "qcow2", image := lab.dir / "image", "16M")
    words = ("protect", "--state", lab.fresh_path("host"), "--listen", f"unix:{lab.sockets}/qcow")
    assert (
        "qcow2" in lab.varve(*words, f"qcow/v={image}", config=lab.host_config, expect=2, timeout=60).stderr
    )
    host = lab.protect("qcow/v")
    host.client("qcow/v").pwrite(image.read_bytes(), 0)
    host.kill()
    host.start()
    assert_whole(lab, "qcow/v")


def test_each_add_has_its_own_from(shared_lab):
    lab = shared_lab
    lab.create_group("from")
    host, order = start(lab, "from/a")
    disk = lab.primary("from/a")
    for _ in range(2):  # The second `latest` is not the first.
        write(host, "from/a")
        content = disk.read_bytes()
        order("remove", "from/a")
        disk.unlink()
        order("add", f"from/a={disk}", "--from", "from@latest", "--fill")
        host.kill()
        host.start()
        assert run("nbdcopy", host.uri("from/a"), copy := lab.dir / "copy") and copy.read_bytes() == content
        assert_whole(lab, "from/a")

    point = lab.bookmark("from", "then")
    restored = lab.restore(point) / "a.img"
    write(host, "from/a")
    order("remove", "from/a")
    assert "not shown to hold" in order("add", f"from/a={disk}", "--from", point, expect=2).stderr
    order("add", f"from/a={restored}", "--from", point)
    lab.wait("from", "protected")
    assert (lab.restore("from@latest") / "a.img").read_bytes() == content


def test_a_groups_from_must_name_all_of_the_splitters_volumes_of_it(shared_lab):
    lab = shared_lab
    lab.create_group("mix")
    host, order = start(lab, "mix/a", "mix/b")
    point = lab.bookmark("mix", "then")
    disks = [f"mix/{name}={lab.dir}/new-{name}" for name in "ab"]
    for volume in host.volumes:
        write(host, volume)
    for volume in host.volumes:
        order("remove", volume)
        assert "would leave mix/b" in order("add", disks[0], "--from", point, "--fill", expect=2).stderr
        assert not (lab.dir / "new-a").exists()
    order("add", *disks, "--from", point, "--fill")
    lab.wait("mix", "protected")
    assert not any(any(image.read_bytes()) for image in lab.restore("mix@latest").glob("*.img"))


def test_a_from_on_the_command_line_counts_for_a_volume_that_was_added(shared_lab):
    lab = shared_lab
    lab.create_group("both")
    host, order = start(lab)
    order("add", pair(lab, "both/v"))
    lab.wait("both", "protected")
    point, content = lab.bookmark("both", "then"), lab.primary("both/v").read_bytes()
    host.stop()
    lab.primary("both/v").write_bytes(b"")
    host.command += ["--from", str(point), "--fill", pair(lab, "both/v")]
    host.start()
    assert host.client("both/v").pread(MiB, 0) == content


def test_orders_can_be_repeated_after_kills_and_replacements_and_the_others_go_on(shared_lab):
    lab = shared_lab
    for group in ("busy", "moving"):
        lab.create_group(group)
    host, order = start(lab, "busy/v")
    load = lab.load(host, rate="1MB/s")
    steps = [("add", pair(lab, "moving/v")), ("remove", "moving/v")]

    def race(words, fault):
        with ThreadPoolExecutor(1) as pool:
            result = pool.submit(order, *words, expect=None)
            time.sleep(random.uniform(0, 0.15))
            fault()
        return result.result().returncode

    def kill():
        host.kill()
        host.start()

    for words in steps * 2:
        assert race(words, host.replace) == 0
        assert ("moving/v" in exports(host)) == (words[0] == "add")
    load.finish()
    assert set(load.writes()["outcome"]) == {0}
    for words in steps * 3:
        if race(words, kill) != 0:
            again = order(*words, expect=None)
            assert again.returncode == 0 or "does not serve" in again.stderr
        assert ("moving/v" in exports(host)) == (words[0] == "add")
        if words[0] == "add":
            write(host, "moving/v")
    order(*steps[0])
    assert_whole(lab, "moving/v")
    assert_whole(lab, "busy/v")


def test_nothing_changes_while_the_cluster_is_away(lab):
    lab.create_group("g")
    host, order = start(lab, "g/a")
    lab.pause(*lab.names("node"))
    with ThreadPoolExecutor(1) as pool:
        removal = pool.submit(order, "remove", "g/a", expect=3)
        order("add", pair(lab, "g/b"), expect=3)
        removal.result()
    lab.resume(*lab.names("node"))
    write(host, "g/a")
    with pytest.raises(nbd.Error):
        host.client("g/b")
    wait_until(lambda: lab.group("g")["state"] == "protected", "the group")
