"""The NBD server, against the protocol's own rules and real clients."""

import contextlib
import json
import os
import random
import shutil
import socket
import ssl
import stat
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from bench.common import peak_memory
from lab.harness.exports import NbdServer, free_port
from lab.harness.programs import VARVE, Background, KiB, MiB, run, wait_until

SIZE = 64 * MiB
OPTION_MAGIC = 0x49484156454F5054
ACK, UNSUPPORTED, POLICY, INVALID, TLS_REQUIRED, UNKNOWN, TOO_BIG = 1, *(
    2**31 + n for n in (1, 2, 3, 5, 6, 9)
)


@pytest.fixture(scope="module")
def host(shared_lab):
    shared_lab.create_group("g")
    return shared_lab.protect("g/a", "g/b", size=SIZE)


def connect(uri, **settings):
    client = nbd.NBD()
    for name, value in settings.items():
        getattr(client, name)(value)
    client.connect_uri(uri)
    return client


def test_what_it_offers(host):
    client = nbd.NBD()
    client.set_opt_mode(True)
    client.connect_uri(host.uri(""))
    names, contexts = [], []
    client.opt_list(lambda name, _: names.append(name))
    client.set_export_name("g/b")
    client.opt_list_meta_context(contexts.append)
    client.opt_info()
    assert (names, contexts, client.get_size()) == (["g/a", "g/b"], ["base:allocation"], SIZE)
    assert [client.get_block_size(which) for which in range(3)] == [1, 4 * KiB, 32 * MiB]
    assert all(
        getattr(client, f"can_{what}")() for what in ("flush", "fua", "trim", "zero", "multi_conn", "df")
    )
    client.opt_abort()


@pytest.mark.parametrize(
    "settings",
    [{"set_handshake_flags": 0}, {"set_handshake_flags": 2}, {"set_request_structured_replies": False}],
    ids=["oldest", "no-zeroes", "simple-replies"],
)
def test_older_clients(host, settings):
    client = connect(host.uri("g/a"), **settings)
    data = random.randbytes(70_001)
    client.pwrite(data, 3)
    assert client.pread(len(data), 3) == data


def test_bad_options_are_refused_and_the_handshake_goes_on(host):
    def name(text):
        return struct.pack(">I", len(text)) + text

    with host.connect() as connection, connection.makefile("rb") as replies:
        replies.read(18)
        connection.sendall(struct.pack(">I", 3))
        for option, body, expected in [
            (99, b"abc", UNSUPPORTED),
            (3, b"x", INVALID),
            (5, b"", POLICY),
            (7, name(b"g/nothing") + b"\0\0", UNKNOWN),
            (7, name(b"g/a") + b"\0\5", INVALID),
            (7, struct.pack(">I", 2**32 - 1), INVALID),
            (7, bytes(MiB), TOO_BIG),
            (10, name(b"g/a") + bytes(4), INVALID),
            (8, b"", ACK),
            (2, b"", ACK),
        ]:
            connection.sendall(struct.pack(">QII", OPTION_MAGIC, option, len(body)) + body)
            _, echoed, kind, length = struct.unpack(">QIII", replies.read(20))
            replies.read(length)
            assert (echoed, kind) == (option, expected)
        assert replies.read() == b""


def test_each_refusal_has_its_error_and_keeps_the_connection(host):
    client = connect(host.uri("g/a"), set_strict_mode=0)
    for expected, call, *arguments in [
        ("ENOSPC", client.pwrite, b"xy", SIZE - 1),
        ("ENOSPC", client.zero, 2, SIZE - 1),
        ("EINVAL", client.pread, 2, SIZE - 1),
        ("EINVAL", client.trim, 2, SIZE - 1),
        ("EINVAL", client.pwrite, bytes(33 * MiB), 0),
        ("EINVAL", client.pread, 33 * MiB, 0),
        ("EINVAL", client.pwrite, b"xy", 0, nbd.CMD_FLAG_NO_HOLE),
        ("EINVAL", client.cache, 512, 0),
    ]:
        with pytest.raises(nbd.Error) as error:
            call(*arguments)
        assert error.value.errno == expected
    client.flush()


def test_a_client_must_name_its_export_even_if_there_is_only_one(shared_lab):
    shared_lab.create_group("lone")
    lone = shared_lab.protect("lone/v")
    for settings in ({}, {"set_handshake_flags": 0}):
        with pytest.raises(nbd.Error):
            connect(lone.uri(""), **settings)
        assert connect(lone.uri("lone/v"), **settings).pread(3, 0) == bytes(3)


def test_a_sector_that_holds_any_data_is_no_hole(shared_lab, folder):
    lab = shared_lab
    lab.create_group("odd")
    live = lab.protect("odd/v", size=4 * MiB + 700).client("odd/v")
    for offset in (MiB + 100, 2 * MiB - 5, 2 * MiB + 600, 4 * MiB + 690):
        live.pwrite(b"a record", offset)
    server = lab.serve("odd@latest", "--writable")
    client = server.client("odd/v")
    client.pwrite(b"a change", 3 * MiB + 511)
    extents = json.loads(run("nbdinfo", "--map", "--json", server.uri("odd/v")).stdout)
    data = [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]
    assert data == [(MiB, 512), (2 * MiB - 512, 1536), (3 * MiB, 1024), (4 * MiB + 512, 188)]
    run("qemu-img", "convert", "-f", "raw", "-O", "raw", server.uri("odd/v"), folder / "copy")
    assert (folder / "copy").read_bytes()[: 4 * MiB + 700] == client.pread(4 * MiB + 700, 0)


def test_block_status_and_allocation(shared_lab, host):
    client = connect(host.uri("g/b"), add_meta_context="base:allocation")

    def extents(*flags):
        found = []
        client.block_status(SIZE, 0, lambda _context, _offset, entries, _error: found.extend(entries), *flags)
        return found

    client.trim(SIZE, 0)
    client.pwrite(b"x" * 2 * MiB, MiB, nbd.CMD_FLAG_FUA)
    assert extents() == [MiB, 3, 2 * MiB, 0, SIZE - 3 * MiB, 3]
    assert extents(nbd.CMD_FLAG_REQ_ONE) == [MiB, 3]
    client.zero(MiB, MiB, nbd.CMD_FLAG_NO_HOLE)
    client.zero(MiB, 2 * MiB)
    assert MiB <= shared_lab.primary("g/b").stat().st_blocks * 512 < 2 * MiB
    assert client.pread(4 * MiB, 0) == bytes(4 * MiB)


def test_extents_asked_for_one_at_a_time_are_whole(host):
    client = connect(host.uri("g/b"), add_meta_context="base:allocation")
    client.trim(SIZE, 0)
    expected, at = [], 0
    for hole, data in (4, 4), (64, 64), (512, 4), (4, 1024), (60, 68):
        client.pwrite(b"x" * data * KiB, at + hole * KiB)
        expected += [hole * KiB, 3, data * KiB, 0]
        at += (hole + data) * KiB

    found = []
    while (told := sum(found[::2])) < SIZE:
        client.block_status(SIZE - told, told, lambda *reply: found.extend(reply[2]), nbd.CMD_FLAG_REQ_ONE)
    assert found == [*expected, SIZE - at, 3]


def test_writes_sent_before_a_disconnect_are_carried_out(host):
    client = connect(host.uri("g/a"))
    data = random.randbytes(64 * KiB)
    cookies = [
        client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), i * len(data)) for i in range(64)
    ]
    client.shutdown()
    assert all(map(client.aio_command_completed, cookies))
    assert connect(host.uri("g/a")).pread(64 * len(data), 0) == 64 * data


def test_qemu_rides_out_a_restart_of_the_splitter(shared_lab, folder):
    shared_lab.create_group("again")
    host = shared_lab.protect("again/v")
    drive = f"driver=nbd,server.type=unix,server.path={host.address},export=again/v,reconnect-delay=60"
    command = ("qemu-io", "--image-opts", drive)
    with Background(*command, log=folder / "qemu.log", stdin=subprocess.PIPE) as qemu:

        def order(line):
            qemu.process.stdin.write(line + b"\n")
            qemu.process.stdin.flush()

        order(b"write -P 1 0 4k")
        wait_until(lambda: shared_lab.primary("again/v").read_bytes()[0] == 1, "the first write")
        host.stop()
        order(b"write -P 2 4k 4k")
        host.start()
        qemu.process.stdin.close()
        assert qemu.process.wait(90) == 0
    assert (shared_lab.restore("again@latest") / "v.img").read_bytes()[:8192] == b"\1" * 4096 + b"\2" * 4096


@pytest.mark.skipif("asan" in str(VARVE) or "tsan" in str(VARVE), reason="sanitizers keep freed memory")
def test_memory_stays_bounded_under_the_largest_requests(host):
    def work(index):
        client = connect(host.uri(host.volumes[index % 2]))
        data = random.randbytes([32 * MiB, 5 * MiB, 31 * MiB][index % 3])
        client.pwrite(data, 0)
        client.pread(len(data), 0)

    with ThreadPoolExecutor(9) as pool:
        list(pool.map(work, range(9)))
    assert peak_memory(host.pid) < 128_000_000


def protect_at(lab, volume, listen, *more):
    lab.primary(volume).write_bytes(bytes(MiB))
    return (
        "protect",
        "--state",
        lab.fresh_path("state"),
        "--listen",
        listen,
        *more,
        f"{volume}={lab.primary(volume)}",
    )


def test_the_socket_is_private_and_never_taken_from_anyone(shared_lab, host, folder):
    assert stat.S_IMODE(os.stat(host.address).st_mode) == 0o600
    (folder / "file").write_text("precious")
    for path in (host.address, folder / "file"):
        shared_lab.varve(
            *protect_at(shared_lab, "g/c", f"unix:{path}"), config=shared_lab.host_config, expect=1
        )
    assert (folder / "file").read_text() == "precious"
    connect(host.uri("g/a")).flush()


def test_the_sockets_folder_is_made_if_it_is_missing(shared_lab):
    shared_lab.create_group("unserviced")
    path = shared_lab.sockets / "run/nbd"
    words = protect_at(shared_lab, "unserviced/v", f"unix:{path}")
    with shared_lab.start_varve(*words, "--config", shared_lab.host_config) as splitter:
        wait_until(lambda: "serving" in splitter.log.read_text() or not splitter.running(), "its start")
        connect(f"nbd+unix:///unserviced/v?socket={path}").flush()


@pytest.mark.parametrize(
    "listen", ["0.0.0.0:10809", "unix:", "10809", "127.0.0.1:99999", "unix:/" + "x" * 200]
)
def test_an_address_that_is_unsafe_or_malformed(shared_lab, host, listen):
    shared_lab.varve(*protect_at(shared_lab, "g/c", listen), config=shared_lab.host_config, expect=2)


def issue(folder, name, days=365):
    signing = ("-CA", "ca-cert.pem", "-CAkey", "ca-key.pem", "-addext", "basicConstraints=CA:FALSE")
    run(
        *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"),
        *("-days", days, "-subj", f"/CN={name}", "-keyout", f"{name}-key.pem", "-out", f"{name}-cert.pem"),
        *(() if name == "ca" else (*signing, "-addext", "subjectAltName=IP:127.0.0.1")),
        cwd=folder,
    )


def make_certificates(folder):
    """In the layout that QEMU and libnbd expect."""
    folder.mkdir()
    for name in ("ca", "server", "client"):
        issue(folder, name)
    return folder


def revoke_client(folder):
    """With a list that is long out of date."""
    (folder / "index").touch()
    (folder / "ca.cnf").write_text("[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\n")
    authority = ("openssl", "ca", "-config", "ca.cnf", "-cert", "ca-cert.pem", "-keyfile", "ca-key.pem")
    run(*authority, "-revoke", "client-cert.pem", cwd=folder)
    run(
        *authority,
        "-gencrl",
        "-crl_lastupdate=20200101000000Z",
        "-crl_nextupdate=20200201000000Z",
        "-out",
        "ca-crl.pem",
        cwd=folder,
    )


def test_tls_refuses_a_revoked_client_and_silent_ones_keep_nobody_out(shared_lab, folder):
    shared_lab.create_group("crl")
    ours, revoked = make_certificates(folder / "ours"), folder / "revoked"
    shutil.copytree(ours, revoked)
    revoke_client(revoked)
    (revoked / "ca-crl.pem").rename(ours / "ca-crl.pem")
    issue(ours, "client")
    port = free_port()
    command = protect_at(shared_lab, "crl/v", f"127.0.0.1:{port}", "--tls-certificates", ours)
    env = shared_lab.env_with(shared_lab.host_config)

    def over_tls(certificates):
        return connect(f"nbds://127.0.0.1:{port}/crl/v", set_tls_certificates=str(certificates))

    with NbdServer(VARVE, *command, address=port, volumes=[], log=folder / "host.log", env=env) as server:
        with pytest.raises(nbd.Error):
            over_tls(revoked)
        first = over_tls(ours)
        silent = [server.connect() for _ in range(520)]
        assert all(connection.recv(8, socket.MSG_WAITALL) == b"NBDMAGIC" for connection in silent)
        for client in (first, over_tls(ours)):
            assert client.pread(3, 0) == bytes(3)
    (ours / "ca-crl.pem").write_text("not a list")
    assert "ca-crl.pem" in run(VARVE, *command, env=env, expect=2).stderr


def test_tls_reports_its_certificates_end_and_takes_up_a_new_one(shared_lab, folder):
    shared_lab.create_group("renewal")
    ours = make_certificates(folder / "ours")
    issue(ours, "server", days=1)
    port = free_port()
    command = protect_at(shared_lab, "renewal/v", f"127.0.0.1:{port}", "--tls-certificates", ours)
    env = shared_lab.env_with(shared_lab.host_config)

    def over_tls():
        return connect(f"nbds://127.0.0.1:{port}/renewal/v", set_tls_certificates=str(ours))

    def over_tls_if_admitted():
        with contextlib.suppress(nbd.Error):
            return over_tls()

    def warns():
        return "server-cert.pem" in json.dumps(shared_lab.json("status")["attention"])

    with NbdServer(VARVE, *command, address=port, volumes=[], log=folder / "host.log", env=env):
        first = over_tls()
        wait_until(warns, "the warning")
        for name in ("ca", "client", "server"):
            issue(ours, name)
        wait_until(lambda: not warns(), "the warning to end")
        for client in (first, wait_until(over_tls_if_admitted, "the new authority to count")):
            assert client.pread(3, 0) == bytes(3)


def test_tls_refuses_the_clients_of_a_revoked_authority(shared_lab, folder):
    shared_lab.create_group("branch")
    ours, branch = make_certificates(folder / "ours"), folder / "branch"
    shutil.copytree(ours, branch)
    as_authority = ("openssl", "req", "-x509", "-subj", "/CN=branch", "-key", "client-key.pem")
    run(*as_authority, "-CA", "ca-cert.pem", "-CAkey", "ca-key.pem", "-out", "client-cert.pem", cwd=branch)
    revoke_client(branch)
    for part in ("cert", "key"):
        (branch / f"client-{part}.pem").rename(branch / f"ca-{part}.pem")
    issue(branch, "client")
    with (branch / "client-cert.pem").open("a") as chain:
        chain.write((branch / "ca-cert.pem").read_text())
    shutil.copy(ours / "ca-cert.pem", branch)
    revocation = (branch / "ca-crl.pem").rename(folder / "ca-crl.pem")
    port = free_port()
    command = protect_at(shared_lab, "branch/v", f"127.0.0.1:{port}", "--tls-certificates", ours)
    env = shared_lab.env_with(shared_lab.host_config)

    def connect_to_a_new_splitter():
        with NbdServer(VARVE, *command, address=port, volumes=[], log=folder / "host.log", env=env):
            connect(f"nbds://127.0.0.1:{port}/branch/v", set_tls_certificates=str(branch)).shutdown()

    connect_to_a_new_splitter()
    shutil.copy(revocation, ours)
    with pytest.raises(nbd.Error):
        connect_to_a_new_splitter()


def assert_tls_is_demanded_and_closed_properly(port, certificates):
    def ask(connection, option, body=b""):
        connection.sendall(struct.pack(">QII", OPTION_MAGIC, option, len(body)) + body)
        with connection.makefile("rb") as replies:
            while True:
                _, _, kind, length = struct.unpack(">QIII", replies.read(20))
                replies.read(length)
                if kind != 3:
                    return kind

    context = ssl.create_default_context(cafile=certificates / "ca-cert.pem")
    context.load_cert_chain(certificates / "client-cert.pem", certificates / "client-key.pem")
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    with socket.create_connection(("127.0.0.1", port), timeout=60) as plain:
        plain.recv(18, socket.MSG_WAITALL)
        plain.sendall(struct.pack(">I", 3))
        assert [ask(plain, 99), ask(plain, 7, bytes(MiB)), ask(plain, 5)] == [TLS_REQUIRED, TLS_REQUIRED, ACK]
        with context.wrap_socket(plain, server_hostname="127.0.0.1", suppress_ragged_eofs=False) as secure:
            assert ask(secure, 7, struct.pack(">I5sH", 5, b"tls/v", 0)) == ACK
            secure.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))
            assert secure.recv(1) == b""


def test_tls_admits_only_clients_with_our_certificates(shared_lab, folder):
    shared_lab.create_group("tls")
    ours, theirs = make_certificates(folder / "ours"), make_certificates(folder / "theirs")
    (theirs / "ca-cert.pem").write_bytes((ours / "ca-cert.pem").read_bytes())
    port = free_port()
    command = protect_at(shared_lab, "tls/v", f"127.0.0.1:{port}", "--tls-certificates", ours)
    env = shared_lab.env_with(shared_lab.host_config)

    def over_tls(certificates):
        return connect(f"nbds://127.0.0.1:{port}/tls/v", set_tls_certificates=str(certificates))

    with NbdServer(VARVE, *command, address=port, volumes=[], log=folder / "host.log", env=env) as server:
        data = random.randbytes(MiB)
        over_tls(ours).pwrite(data, 0)
        assert over_tls(ours).pread(MiB, 0) == data
        run(
            *("qemu-io", "--object", f"tls-creds-x509,id=tls,endpoint=client,dir={ours}", "--image-opts"),
            f"driver=nbd,host=127.0.0.1,port={port},export=tls/v,tls-creds=tls",
            *("-c", "write -P 7 0 1M", "-c", "read -P 7 0 1M"),
        )
        left_behind = over_tls(ours)
        server.replace()
        with pytest.raises(nbd.Error):
            left_behind.flush()
        assert over_tls(ours).pread(3, 0) == b"\7" * 3
        assert_tls_is_demanded_and_closed_properly(port, ours)
        for settings in ({}, {"set_handshake_flags": 0}):
            with pytest.raises(nbd.Error):
                connect(server.uri("tls/v"), **settings)
        with pytest.raises(nbd.Error):
            over_tls(theirs)
        (theirs / "client-cert.pem").unlink()
        with pytest.raises(nbd.Error):
            over_tls(theirs)
