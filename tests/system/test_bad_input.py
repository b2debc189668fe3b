"""Bad input gets a clear error, and loses nothing."""

import filecmp
import os
import struct
import time
import tomllib

import nbd
import pytest

from lab.harness.points import SECOND, Point
from lab.harness.programs import MiB, run

SIZE = 64 * MiB
READ, WRITE = 0, 1


@pytest.fixture(scope="module")
def host(shared_lab):
    shared_lab.create_group("g")
    host = shared_lab.protect("g/v", size=SIZE)
    shared_lab.load(host, bytes="8MB").wait()
    shared_lab.wait("g", "shipped")
    return host


@pytest.fixture
def lab(shared_lab, host):
    """After each test the host still writes, and its volume and history hold just what the loads sent."""
    yield shared_lab
    shared_lab.load(host, bytes="100KB").wait()
    shared_lab.assert_exact(Point.at("g", time.time_ns()))
    assert filecmp.cmp(shared_lab.restore("g@latest") / "v.img", shared_lab.primary("g/v"), shallow=False)


def protect_command(folder, volume):
    return "protect", "--state", folder / "s", "--listen", f"unix:{folder}/s.sock", f"{volume}={folder}/v"


def refused(result, *codes, mentions):
    assert result.returncode in codes, result.stderr
    assert mentions.lower() in result.stderr.lower()


def lenient_client(host):
    client = nbd.NBD()
    client.set_strict_mode(0)
    client.connect_uri(host.uri("g/v"))
    return client


def raw_client(host):
    """A socket in NBD's transmission phase."""
    connection = host.connect()
    connection.settimeout(60)
    replies = connection.makefile("rb")
    replies.read(18)
    connection.sendall(struct.pack(">IQII3s", 3, 0x49484156454F5054, 1, 3, b"g/v"))
    assert struct.unpack(">QH", replies.read(10))[0] == SIZE
    return connection, replies


def request(kind, offset, length, magic=0x25609513, flags=0):
    return struct.pack(">IHHQQI", magic, flags, kind, 1, offset, length)


@pytest.mark.parametrize("offset", [SIZE - 1, SIZE, 2**63, 2**64 - 1])
def test_requests_past_the_end(lab, host, offset):
    client = lenient_client(host)
    for call, argument in ((client.pwrite, b"xy"), (client.pread, 2), (client.zero, 2), (client.trim, 2)):
        with pytest.raises(nbd.Error) as error:
            call(argument, offset)
        assert error.value.errno in ("ENOSPC", "EINVAL")
    assert len(client.pread(2, SIZE - 2)) == 2
    assert lab.primary("g/v").stat().st_size == SIZE


@pytest.mark.parametrize(
    "message",
    [
        request(WRITE, 0, 4, magic=0xDEADBEEF) + b"data",
        request(99, 0, 4096),
        request(WRITE, 0, 4, flags=0x8000) + b"data",
        request(READ, 0, 2**32 - 1),
        request(READ, 0, 33 * MiB),
        request(WRITE, 0, 2**32 - 1),
        request(WRITE, 0, 33 * MiB) + b"x" * (33 * MiB),
        request(WRITE, 0, 8192) + b"x" * 4096,
        request(WRITE, 0, 4)[:10],
    ],
    ids="magic command flag huge-read large-read huge-write large-write short-data short-header".split(),
)
def test_a_malformed_request_gets_an_error_or_a_closed_connection(lab, host, message):
    connection, replies = raw_client(host)
    with connection, replies:
        try:
            connection.sendall(message)
            connection.shutdown(1)
            reply = replies.read(16)
        except ConnectionError:
            reply = b""
    assert reply == b"" or struct.unpack(">IIQ", reply)[1] != 0


def test_garbage_in_place_of_a_handshake(lab, host):
    for garbage in (b"GET / HTTP/1.1\r\n\r\n", struct.pack(">IQII", 3, 0x49484156454F5054, 7, 2**32 - 1)):
        with host.connect() as connection:
            connection.sendall(garbage)
    for export in ("g/nothing", "../g/v", "g/v" + "v" * 4000):
        with pytest.raises(nbd.Error):
            nbd.NBD().connect_uri(host.uri(export))


def test_an_unknown_group(lab, folder):
    (folder / "v").write_bytes(bytes(MiB))
    for command in (
        ("group", "show", "nothing"),
        ("bookmark", "create", "nothing", "b"),
        ("wait", "nothing", "--shipped"),
        ("restore", "nothing@latest", "--to", folder / "out"),
        ("restore", "nothing@latest", "--to", folder / "out", "--from-store", lab.kit),
    ):
        refused(lab.varve(*command, expect=None), 1, 2, mentions="nothing")
    protect = protect_command(folder, "nothing/v")
    refused(lab.varve(*protect, config=lab.host_config, expect=None, timeout=60), 1, 2, mentions="nothing")


@pytest.mark.parametrize("from_store", [False, True])
def test_points_that_do_not_exist(lab, folder, from_store):
    def restore(point):
        return lab.try_restore(point, folder / "out", from_store)

    refused(restore("g@no-such-mark"), 1, 5, mentions="no-such-mark")
    this_year = time.strftime("%Y-", time.gmtime())
    refused(restore(Point.at("g", time.time_ns() + 3600 * SECOND)), 5, mentions=this_year)
    refused(restore("g@2001-01-01T00:00:00Z"), 5, mentions=this_year)
    for nonsense in ("g", "g@", "@latest", "g@2027-13-45T00:00:00Z", "g@-15x"):
        assert restore(nonsense).returncode == 2
    assert list(folder.glob("out/*")) == []


def test_a_name_is_taken_only_once(lab):
    mark = lab.bookmark("g", "once")
    refused(lab.varve("bookmark", "create", "g", "once", expect=None), 1, mentions="once")
    refused(lab.varve("group", "create", "g", expect=None), 1, mentions="already")
    lab.assert_exact(mark)


@pytest.mark.parametrize("name", ["two words", "a/b", "..", "../up", "", "a@b", "new\nline", "x" * 300])
def test_bad_names(lab, folder, name):
    (folder / "v").write_bytes(bytes(MiB))
    protect = protect_command(folder, f"g/{name}")
    refused(lab.varve("group", "create", name, expect=None), 2, mentions="name")
    refused(lab.varve("bookmark", "create", "g", name, expect=None), 2, mentions="name")
    refused(lab.varve(*protect, config=lab.host_config, expect=None, timeout=60), 2, mentions="name")


def test_a_bookmark_cannot_be_called_latest(lab):
    refused(lab.varve("bookmark", "create", "g", "latest", expect=None), 2, mentions="latest")


def test_a_target_with_awkward_characters_works(lab, folder):
    target = folder / "a b" / "$(c) 'd' é"
    lab.try_restore("g@latest", target, expect=0)
    assert filecmp.cmp(target / "v.img", lab.primary("g/v"), shallow=False)


def test_a_target_that_exists_is_left_alone(lab, folder):
    (folder / "v.img").write_text("precious")
    refused(lab.try_restore("g@latest", folder), 1, 2, mentions="v.img")
    refused(lab.try_restore("g@latest", folder / "v.img"), 1, 2, mentions="v.img")
    assert [path.read_text() for path in folder.iterdir()] == ["precious"]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small file system needs root")
def test_a_target_that_is_full(lab, folder):
    run("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", folder)
    try:
        refused(lab.try_restore("g@latest", folder), 1, mentions="space")
        assert list(folder.iterdir()) == []
    finally:
        run("umount", folder)


def test_a_primary_that_is_missing_or_a_folder(lab, folder):
    for primary in (folder / "missing", folder):
        protect = ("protect", "--state", folder / "s", "--listen", f"unix:{folder}/s.sock", f"g/w={primary}")
        refused(
            lab.varve(*protect, config=lab.host_config, expect=None, timeout=60), 1, 2, mentions=str(primary)
        )


def test_a_typo_in_the_config(lab, folder):
    config = lab.root / "typo.toml"
    for text, mentions in (('tiemout = "5s"\n', "tiemout"), ("[unclosed\n", "typo.toml")):
        config.write_text(text + lab.admin_config.read_text())
        refused(lab.varve("status", config=config, expect=None), 1, 2, mentions=mentions)
    refused(lab.varve("status", config=folder / "none.toml", expect=None), 1, 2, mentions="none.toml")


def test_wrong_usage_exits_with_2(lab):
    for command in (
        ("frobnicate",),
        ("restore", "g@latest"),
        ("wait", "g"),
        ("wait", "g", "--shipped", "--timeout", "soon"),
        ("group", "create", "h", "--copies", "1"),
        ("group", "create", "h", "--on-overload", "drop"),
        ("group", "create", "h", "--keep", "1h"),
    ):
        assert lab.varve(*command, expect=2).stderr
    lab.varve("group", "show", "h", expect=1)


@pytest.mark.parametrize(
    "setting, spoil, mentions",
    [
        ("encryption_key", lambda key: ("1" if key[0] == "0" else "0") + key[1:], "key"),
        ("encryption_key", lambda key: key[:-2], "key"),
        ("secret_key", lambda key: key + "x", "key"),
        ("url", lambda url: url + "-other", "bucket"),
    ],
    ids=["wrong key", "short key", "wrong secret", "wrong bucket"],
)
def test_a_wrong_recovery_kit(lab, folder, setting, spoil, mentions):
    """It must not look like damage, or like an empty history."""
    value = tomllib.loads(lab.kit.read_text())["store"][setting]
    kit = folder / "kit.toml"
    kit.write_text(lab.kit.read_text().replace(value, spoil(value)))
    result = lab.varve("restore", "g@latest", "--to", folder / "out", "--from-store", kit, expect=None)
    refused(result, 1, 2, mentions=mentions)
    assert list(folder.glob("out/*")) == []
