"""`varve protect --replace`: clients keep their connections, whatever becomes of the successor."""

import filecmp
import os
import random
import resource
import shutil
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from lab.harness.exports import free_port, wait_until_read
from lab.harness.load import AWKWARD
from lab.harness.programs import VARVE, Background, KiB, MiB, run, wait_until

REQUEST, REPLY, READ, WRITE, ENOSPC = 0x25609513, 0x67446698, 0, 1, 28


def protect(lab, group, **options):
    lab.create_group(group)
    return lab.protect(f"{group}/v", **options)


def pair(lab, volume):
    if not lab.primary(volume).exists():
        lab.primary(volume).write_bytes(bytes(MiB))
    return f"{volume}={lab.primary(volume)}"


def assert_serves(client):
    data = random.randbytes(5000)
    client.pwrite(data, 77)
    assert client.pread(len(data), 77) == data


def assert_whole(lab, group):
    assert filecmp.cmp(lab.restore(f"{group}@latest") / "v.img", lab.primary(f"{group}/v"), shallow=False)
    assert lab.group(group)["gaps"] == []


def refusal(host, *command, expect=1, **options):
    said = run(*(command or host.command), "--replace", expect=expect, **host.options | options).stderr
    assert host.running()
    return said


@pytest.mark.parametrize("over", ["unix", "tcp"])
def test_replacements_under_load(shared_lab, over):
    lab, host = shared_lab, protect(shared_lab, over, port=free_port() if over == "tcp" else 0)
    client = nbd.NBD()
    client.add_meta_context("base:allocation")
    client.connect_uri(host.uri(f"{over}/v"))
    load = lab.load(host, rate="5MB/s", **AWKWARD)
    points = []
    with ThreadPoolExecutor(1) as pool:
        for index in range(5):
            replaced = pool.submit(host.replace)
            while not replaced.done():
                client.pread(MiB, 0)
            replaced.result()
            points.append(lab.bookmark(over, f"b{index}"))
    load.finish()
    assert set(load.writes()["outcome"]) == {0}
    client.block_status(MiB, 0, lambda *_: 0)
    for point in points:
        lab.assert_exact(point)
    assert_whole(lab, over)
    assert not lab.group(over)["suspect"]
    assert host.stop() == 0
    assert over == "tcp" or not host.address.exists()


def test_clients_that_are_halfway_through_a_message(shared_lab):
    host = protect(shared_lab, "halves")
    data = random.randbytes(12 * MiB)
    host.client("halves/v").pwrite(data, 0)

    def connect():
        connection = host.connect()
        connection.settimeout(60)
        connection.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, 8) + b"halves/v")
        replies = connection.makefile("rb")
        replies.read(18 + 10)
        return connection, replies

    def request(command, offset, length):
        return struct.pack(">IHHQQI", REQUEST, 0, command, 7, offset, length)

    payload = random.randbytes(300 * KiB)
    write, refused = (request(WRITE, at, len(payload)) + payload for at in (13 * MiB, 16 * MiB))
    cases = [(write, 5, 0, b""), (write, 200 * KiB, 0, b""), (refused, 200 * KiB, ENOSPC, b"")]
    cases.append((request(READ, 0, len(data)), 28, 0, data))
    clients = [connect() for _ in cases]
    for (connection, _), (message, cut, _, _) in zip(clients, cases):
        connection.sendall(message[:cut])
        wait_until_read(connection.fileno())
    host.replace()
    host.replace()
    for (connection, replies), (message, cut, status, body) in zip(clients, cases):
        connection.sendall(message[cut:])
        assert replies.read(16 + len(body)) == struct.pack(">IIQ", REPLY, status, 7) + body
        connection.sendall(request(READ, 13 * MiB, len(payload)))
        assert replies.read(16 + len(payload))[16:] == payload


def test_volumes_come_and_go_but_not_from_under_a_client(shared_lab):
    lab, host = shared_lab, protect(shared_lab, "kept")
    lab.create_group("added")
    client, alone = host.client("kept/v"), host.command
    both = [*alone, pair(lab, "added/v")]
    host.replace(*both)
    lab.wait("added", "protected")
    newcomer = host.client("added/v")
    assert_serves(newcomer)
    assert "added/v has clients" in refusal(host, *alone)
    assert "added/v has clients" in refusal(host, *alone, f"added/v={pair(lab, 'added/w').split('=')[1]}")
    assert_serves(newcomer)
    newcomer.shutdown()
    host.replace(*alone)
    with pytest.raises(nbd.Error):
        host.client("added/v")
    assert_serves(client)
    host.replace(*both)
    assert_whole(lab, "kept")
    assert_whole(lab, "added")


def test_volumes_that_are_not_simply_protected(shared_lab, folder):
    """One is in its first copy, one may go alone, one's protection has ended, and one is missing."""
    lab, data = shared_lab, random.randbytes(32 * MiB)
    host = protect(lab, "ended")
    lab.create_group("copying")
    lab.create_group("lossy", on_overload="gap", max_stall="60s")
    lab.primary("copying/v").write_bytes(data)
    host.replace(*host.command, pair(lab, "lossy/v"))
    lab.wait("lossy", "protected")
    host.stop()
    host.command += [pair(lab, "copying/v"), f"lossy/w={folder}/missing"]
    quick = list(host.command)
    host.command.append("--copy-rate=1MB/s")
    host.start()
    clients = [host.client(f"{group}/v") for group in ("ended", "copying", "lossy")]
    lab.varve("group", "delete", "ended", "--yes")
    wait_until(lambda: "IS NOT PROTECTED" in host.log.read_text(), "the end of protection")
    for command in (host.command, quick):
        host.replace(*command)
        for client in clients:
            assert_serves(client)
    lab.wait("copying", "protected")
    waits = ("wait", "lossy", "--protected", "--timeout=1s")
    wait_until(lambda: "cannot protect lossy/w" in lab.varve(*waits, expect=3).stderr, "all but that volume")
    for group in ("copying", "lossy"):
        assert_whole(lab, group)


def test_it_waits_for_a_bookmark_that_has_frozen_the_host(shared_lab, folder):
    lab, config = shared_lab, folder / "host.toml"
    freeze = f"touch {folder}/frozen; until [ -e {folder}/go ]; do sleep 0.05; done"
    hooks = f'[hooks.frozen]\nfreeze = "{freeze}"\nthaw = "true"\ntimeout = "2m"\n'
    config.write_text(lab.host_config.read_text() + hooks)
    host = protect(lab, "frozen", config=config)
    with ThreadPoolExecutor() as pool:
        bookmark = pool.submit(lab.bookmark, "frozen", "b", "--freeze")
        wait_until((folder / "frozen").exists, "the freeze")
        replaced = pool.submit(host.replace)
        time.sleep(1)
        assert not replaced.done()
        (folder / "go").touch()
        bookmark.result()
        replaced.result()


def test_a_successor_whose_output_nobody_reads_serves_on(shared_lab):
    host = protect(shared_lab, "unread")
    client = host.client("unread/v")
    with open("/dev/full", "wb") as full:
        host.options["stdout"] = full
        host.replace(*host.command, "--json")
    assert_serves(client)
    assert host.stop() == 0


def test_a_successor_that_cannot_serve_changes_nothing(shared_lab, folder):
    lab, host = shared_lab, protect(shared_lab, "picky")
    client = host.client("picky/v")
    assert "missing.img" in refusal(host, *host.command, f"picky/w={folder}/missing.img")
    assert "nowhere" in refusal(host, *host.command, pair(lab, "nowhere/v"))
    assert "in use" in refusal(host, *host.command, f"picky/twice={lab.primary('picky/v')}")
    assert "ca-cert.pem" in refusal(host, *host.command, "--tls-certificates", folder, expect=2)
    assert "serves on" not in host.log.read_text()
    assert_serves(client)
    host.replace()
    assert_serves(client)


def test_a_stale_disk_is_refused_while_the_old_splitter_still_serves(shared_lab, folder):
    lab, host, copy = shared_lab, protect(shared_lab, "moving"), folder / "copy.img"
    lab.wait("moving", "protected")
    shutil.copy(lab.primary("moving/v"), copy)
    command = [f"moving/v={copy}" if word.startswith("moving/v=") else word for word in host.command]
    assert_serves(client := host.client("moving/v"))
    client.shutdown()
    assert "looks stale" in refusal(host, *command, expect=2)
    assert_serves(client := host.client("moving/v"))
    client.shutdown()
    shutil.copy(lab.primary("moving/v"), copy)
    host.replace(*command)
    assert_serves(host.client("moving/v"))


def test_a_disk_that_does_not_fit_its_from_is_refused_while_the_old_splitter_still_serves(shared_lab, folder):
    lab, host, copy = shared_lab, protect(shared_lab, "claiming"), folder / "copy.img"
    lab.wait("claiming", "protected")
    shutil.copy(lab.primary("claiming/v"), copy)
    lab.bookmark("claiming", "then")
    assert_serves(client := host.client("claiming/v"))
    client.shutdown()
    command = [f"claiming/v={copy}" if word.startswith("claiming/v=") else word for word in host.command]
    assert "not shown to hold" in refusal(host, *command, "--from=claiming@latest", expect=2)
    (empty := folder / "empty.img").touch()
    fill = [f"claiming/v={empty}" if word.startswith("claiming/v=") else word for word in host.command]
    assert "cannot be filled" in refusal(host, *fill, "--from=claiming@none", "--fill", expect=2)
    empty.write_bytes(b"data")
    assert "only an empty disk" in refusal(host, *fill, "--from=claiming@then", "--fill", expect=2)
    assert_serves(client := host.client("claiming/v"))
    client.shutdown()
    host.replace(*command, "--from=claiming@then")
    assert_serves(host.client("claiming/v"))


def test_a_disk_that_goes_stale_while_it_is_judged_leaves_the_old_splitter_serving(make_lab, folder):
    lab = make_lab(set="node.upload_cache=0", store_latency="2ms-10ms", store_list_delay="0s")
    host, copy = protect(lab, "g"), folder / "copy.img"
    assert_serves(client := host.client("g/v"))
    client.shutdown()
    for state in ("protected", "shipped"):
        lab.wait("g", state)
    shutil.copy(lab.primary("g/v"), copy)
    command = [f"g/v={copy}" if word.startswith("g/v=") else word for word in host.command]
    lab.set_store(errors=1)
    with Background(*command, "--replace", log=(log := lab.fresh_path("next")), **host.options) as successor:
        wait_until(lambda: "is compared with its history" in log.read_text(), "the comparison")
        successor.pause()
        lab.set_store(errors=0)
        (client := host.client("g/v")).pwrite(b"late", 0)
        client.shutdown()
        successor.resume()
        assert successor.process.wait(120) != 0
    assert host.running()
    assert host.client("g/v").pread(4, 0) == b"late"


def has_state(successor, host):
    with suppress(FileNotFoundError):
        held = Path(f"/proc/{successor.pid}/fd").iterdir()
        return any(link.readlink() == host.log.with_suffix("") for link in held)


def let_a_successor_die(lab, host, *command):
    host.pause()
    with Background(*command, "--replace", log=lab.fresh_path("successor"), **host.options) as successor:

        def has_it_after_a_turn():
            """The two never run at once, so it gets no verdict."""
            for running, paused in ((host, successor), (successor, host)):
                paused.pause()
                running.resume()
                time.sleep(0.1)
            return has_state(successor, host)

        wait_until(has_it_after_a_turn, "the successor's start", 120, pause=0)
        time.sleep(2)
    host.resume()
    wait_until(lambda: "the successor failed" in host.log.read_text(), "it to serve on")


def test_a_successor_that_fails_needs_no_old_certificates_and_brings_no_retired_volume_back(
    shared_lab, folder
):
    lab, host = shared_lab, protect(shared_lab, "undone", port=free_port())
    alone, old, new = host.command, folder / "old", folder / "new"
    old.mkdir()
    request = (
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=x -keyout server-key.pem -out server-cert.pem"
    )
    run(*request.split(), cwd=old)
    shutil.copy(old / "server-cert.pem", old / "ca-cert.pem")
    host.replace(*alone, pair(lab, "undone/retired"), "--tls-certificates", old)
    wait_until(lambda: len(lab.group("undone")["volumes"]) == 2, "the second volume")
    lab.wait("undone", "protected")
    lab.varve("volume", "retire", "undone/retired", "--yes")
    wait_until(lambda: "IS NOT PROTECTED" in host.log.read_text(), "the splitter to hear of it")

    let_a_successor_die(lab, host, *alone, "--tls-certificates", old.rename(new))
    lab.wait("undone", "protected")
    run("openssl", "genpkey", "-algorithm", "ed25519", "-out", new / "server-key.pem")
    assert "is not the key" in refusal(host, *alone, "--tls-certificates", new, expect=2, timeout=60)
    assert [volume["name"] for volume in lab.group("undone")["volumes"]] == ["v"]


def test_a_successor_that_fails_has_added_no_volume(shared_lab):
    lab, host = shared_lab, protect(shared_lab, "unadded")
    alone = host.command
    host.replace(*alone, pair(lab, "unadded/old"))
    wait_until(lambda: len(lab.group("unadded")["volumes"]) == 2, "the second volume")
    lab.wait("unadded", "protected")
    command = (*alone, pair(lab, "unadded/w"), f"unadded/renamed={lab.primary('unadded/old')}")
    let_a_successor_die(lab, host, *command)
    assert {volume["name"] for volume in lab.group("unadded")["volumes"]} == {"v", "old"}
    assert_serves(host.client("unadded/v"))
    host.replace(*command)
    assert_serves(host.client("unadded/renamed"))


def test_a_successor_that_dies_at_any_moment(shared_lab):
    lab, host = shared_lab, protect(shared_lab, "doomed")
    load = lab.load(host, rate="2MB/s", **AWKWARD)
    client = host.client("doomed/v")

    # It would take over some 30 ms after it has locked the state directory, so it is stopped just then.
    stopping = (
        "strace",
        "-Dfqq",
        "-ELSAN_OPTIONS=detect_leaks=0",  # Its finisher is traced too, and cannot check for leaks then.
        "-P",
        host.log.with_suffix(""),
        "-etrace=flock",
        "-einject=flock:signal=STOP",
    )
    for how in ("early", "killed", "stopped"):
        command = (*(() if how == "early" else stopping), *host.command, "--replace")
        with Background(*command, log=lab.fresh_path("successor"), **host.options) as successor:
            if how != "early":
                wait_until(lambda: "stopped by SIGSTOP" in successor.log.read_text(), "the successor's start")
                assert has_state(successor, host)
            if how == "stopped":
                assert successor.process.wait(120) == -9
        client.flush()
        assert host.running()
    assert host.log.read_text().count("the successor failed") == 2
    host.replace()
    load.finish()
    assert set(load.writes()["outcome"]) == {0}
    lab.assert_exact(lab.bookmark("doomed", "end"))
    assert_whole(lab, "doomed")


def test_nothing_is_replaced_while_the_cluster_is_out_of_reach(lab):
    host = protect(lab, "g")
    client = host.client("g/v")
    lab.pause(*lab.names("node"))
    refusal(host, expect=3)
    assert client.pread(4, 0) == bytes(4)
    lab.resume(*lab.names("node"))
    assert_serves(client)


def test_a_new_address_and_two_successors_at_once(shared_lab):
    host = protect(shared_lab, "moves")
    client, old = host.client("moves/v"), host.address
    host.address = old.with_name("elsewhere")
    host.replace(
        *(word.replace(str(old), str(host.address)) if "unix:" in word else word for word in host.command)
    )
    assert not old.exists()
    first = host.process
    with Background(*host.command, "--replace", log=host.log, **host.options) as rival:
        host.start_successor()
        wait_until(lambda: not (rival.running() and host.running()), "one to replace the other")
        assert {first.wait(60), rival.process.poll(), host.process.poll()} == {0, None}
        assert_serves(client)
        assert_serves(host.client("moves/v"))


def test_a_successor_is_told_that_its_predecessor_has_its_port(shared_lab):
    host = protect(shared_lab, "port", port=(port := free_port()))
    command = [word.replace("127.0.0.1", "127.0.0.2") for word in host.command]
    with socket.create_server(
        ("127.0.0.2", port)
    ):  # In place of an overlap, which loopback alone cannot have.
        assert "on another port first" in refusal(host, *command)


def test_a_copy_of_the_state_leads_to_no_splitter(shared_lab, folder):
    lab, host = shared_lab, protect(shared_lab, "copied")
    state = str(host.log.with_suffix(""))
    host.pause()
    shutil.copytree(state, folder / "copy")
    host.resume()
    said = refusal(host, *(folder / "copy" if word == state else word for word in host.command))
    assert "ordinary start" in said
    assert host.stop() == 0
    host.command.append("--replace")
    host.start()
    assert_serves(host.client("copied/v"))
    assert_whole(lab, "copied")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")
def test_another_user_may_not_replace_it(shared_lab):
    host = protect(shared_lab, "private")
    # It can read root's files, so only the splitters' own check is in its way.
    other = ("setpriv", "--reuid=65534", "--inh-caps=+dac_override", "--ambient-caps=+dac_override")
    assert "only its own user" in refusal(host, *other, VARVE, *host.command[1:])
    wait_until(lambda: "only its own user" in host.log.read_text(), "the splitter's own refusal")
    assert_serves(host.client("private/v"))


def test_nothing_is_replaced_while_etcd_has_no_quorum(lab):
    host = protect(lab, "g")
    client = host.client("g/v")
    lab.kill(*lab.names("etcd")[:2])
    assert "etcd does not answer" in refusal(host, timeout=120)
    assert_serves(client)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root makes a file immutable")
def test_nothing_is_replaced_while_the_state_cannot_be_saved(shared_lab, folder):
    host = protect(shared_lab, "stateless", state=folder / "state")
    client, notes = host.client("stateless/v"), list((folder / "state").glob("*.note*"))
    if run("chattr", "+i", *notes, expect=None).returncode != 0:
        pytest.skip("the file system has no immutable files")
    try:
        assert "not permitted" in refusal(host)
        assert_serves(client)
        wait_until(lambda: "takes no writes" in shared_lab.varve("group", "show", "stateless").stdout, "news")
    finally:
        run("chattr", "-i", *notes)


def test_nothing_is_replaced_while_descriptors_are_short(shared_lab):
    host = protect(shared_lab, "short")
    clients = [host.client("short/v") for _ in range(100)]
    limit = len(os.listdir(f"/proc/{host.pid}/fd")) + 50
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (limit, limit))
    assert "too few files" in refusal(host)
    for client in clients:
        assert_serves(client)
