"""A change of a client that has gone never lands over what another client has read or written since."""

import fcntl
import os
import socket
import struct
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from lab.harness.estate import Lab
from lab.harness.exports import free_port
from lab.harness.programs import KiB, MiB, run, wait_until

SIZE, PIECE = 16 * MiB, 64 * KiB
OLD, NEW = b"OLD!" * (PIECE // 4), b"NEW!" * (SIZE // 4)
READ, WRITE, DISCONNECT = 0, 1, 2
SO_MAX_PACING_RATE = 47
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def protect(lab, group, over_tcp):
    lab.create_group(group)
    return lab.protect(f"{group}/v", size=SIZE, port=free_port() if over_tcp else 0)


def open_export(connection, volume):
    connection.settimeout(60)
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, len(volume)) + volume.encode())
    connection.recv(10, socket.MSG_WAITALL)
    return connection


def request(kind, offset=0, payload=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, kind, offset, offset, len(payload)) + payload


def send_until_full(connection):
    """Leaves writes unread in every buffer on the way."""
    connection.settimeout(1)
    with suppress(TimeoutError):
        for index in range(4 * SIZE // PIECE):
            connection.sendall(request(WRITE, index * PIECE % SIZE, OLD))
        raise AssertionError("the splitter took it all")


def assert_is_closed_at_its_write(client):
    with pytest.raises(nbd.Error):
        client.pwrite(OLD, 0)
    assert not client.aio_is_ready()


def wait_until_no_client(lab, group):
    """The splitter lets a volume shrink only once every connection to it has ended."""
    shrink = ("volume", "resize", f"{group}/v", SIZE - PIECE, "--yes")
    wait_until(lambda: lab.varve(*shrink, expect=None).returncode == 0, "the clients to have gone", 120)


def assert_holds(lab, host, group, content):
    content = content[: SIZE - PIECE]
    assert host.client(f"{group}/v").pread(len(content), 0) == content
    assert (lab.restore(f"{group}@latest") / "v.img").read_bytes()[: len(content)] == content


@pytest.mark.parametrize("is_standby", [False, True], ids=["restarted", "standby"])
@pytest.mark.parametrize("over_tcp", [False, True], ids=["unix", "tcp"])
def test_writes_left_unread_in_a_stall(lab, over_tcp, is_standby):
    host = protect(lab, "g", over_tcp)
    second = host.client("g/v") if is_standby else None
    first = open_export(host.connect(), "g/v")
    lab.pause(*lab.names("node"))
    try:
        send_until_full(first)
        first.close()
        if is_standby and over_tcp:
            assert_is_closed_at_its_write(second)
            second = None
        second = second or host.client("g/v")
        cookie = second.aio_pwrite(NEW, 0)
        for _ in range(10):
            second.poll(100)
    finally:
        lab.resume(*lab.names("node"))
    while not second.aio_command_completed(cookie):
        second.poll(-1)
    second.flush()
    second.shutdown()
    wait_until_no_client(lab, "g")
    assert_holds(lab, host, "g", NEW)


@pytest.mark.parametrize("group", ["restarted", "standby"])
def test_writes_that_are_still_on_their_way(shared_lab, group):
    """A closed TCP socket goes on sending. This one is slow, as after a partition."""
    host = protect(shared_lab, group, over_tcp=True)
    second = host.client(f"{group}/v") if group == "standby" else None
    first = socket.socket()
    first.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
    first.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200 * KiB)
    first.connect(("127.0.0.1", host.address))
    open_export(first, f"{group}/v").setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 20 * KiB)
    first.sendall(request(WRITE, 0, OLD) + request(WRITE, PIECE, OLD))
    first.close()
    time.sleep(0.2)
    second = second or host.client(f"{group}/v")
    try:
        second.pwrite(NEW[: 2 * PIECE], 0)
    except nbd.Error:  # The test was so slow that an old write came first.
        assert group == "standby"
        (second := host.client(f"{group}/v")).pwrite(NEW[: 2 * PIECE], 0)
    second.shutdown()
    wait_until_no_client(shared_lab, group)
    assert_holds(shared_lab, host, group, NEW[: 2 * PIECE])


@pytest.mark.parametrize("group", ["later", "earlier", "replaced"])
def test_a_write_that_a_proxy_held_back(shared_lab, group):
    """To the splitter a dead client's proxy is a live client that writes late."""
    host = protect(shared_lab, group, over_tcp=True)
    successor = host.client(f"{group}/v") if group == "earlier" else None
    proxy = host.client(f"{group}/v")
    successor = successor or host.client(f"{group}/v")
    successor.pwrite(NEW[:PIECE], 0)
    if group == "replaced":
        host.replace()
    assert proxy.pread(PIECE, 0) == NEW[:PIECE]
    assert_is_closed_at_its_write(proxy)
    successor.pwrite(NEW[:PIECE], PIECE)
    assert not successor.can_multi_conn()
    assert_holds(shared_lab, host, group, NEW[: 2 * PIECE])


def crash_beside_a_paused_client(folder):
    """In a network namespace of its own."""
    run("ip", "link", "set", "lo", "up")
    with Lab(folder, journal_size="64MiB") as lab:
        hosts = {group: protect(lab, group, over_tcp=True) for group in ("idle", "busy", "paused")}
        clients = {group: open_export(host.connect(), f"{group}/v") for group, host in hosts.items()}
        for group in ("busy", "paused"):
            clients[group].sendall(struct.pack(">IHHQQI", 0x25609513, 0, READ, 0, 0, SIZE))
            assert clients[group].recv(16, socket.MSG_WAITALL) == struct.pack(">IIQ", 0x67446698, 0, 0)
        ports = f"{{ {hosts['idle'].address}, {hosts['busy'].address} }}"
        run(
            "nft",
            f"table ip t {{ chain c {{ type filter hook input priority 0; tcp dport {ports} drop; }}; }}",
        )
        assert len(clients["busy"].recv(SIZE)) > 0  # More is sent, and never acknowledged.
        wait_until_no_client(lab, "idle")
        wait_until_no_client(lab, "busy")
        assert clients["paused"].makefile("rb").read(SIZE) == bytes(SIZE)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_a_client_whose_machine_has_crashed_is_dropped_and_a_paused_one_is_not(folder):
    script = f"from tests.system.test_dead_clients import *; crash_beside_a_paused_client(Path('{folder}'))"
    run("unshare", "--net", sys.executable, "-c", script, cwd=Path(__file__).parents[2], timeout=500)


def die_while_the_proof_is_on_its_way(folder):
    """In a network namespace of its own. What is sent to 10.9.0.2 comes back from it, through a wire."""
    wire = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(wire, TUNSETIFF, struct.pack("16sH", b"wire", TUN_WITHOUT_HEADER))
    run("sh", "-ec", "ip link set lo up; ip address add 10.9.0.1/24 dev wire; ip link set wire up")
    Path("/proc/sys/net/ipv4/conf/wire/route_localnet").write_text("1")
    run(
        "nft",
        "table ip t { chain c { type nat hook prerouting priority -100; iifname wire dnat to 127.0.0.1; }; }",
    )
    is_armed, is_stuck, held = threading.Event(), threading.Event(), []

    def carry():
        while packet := os.read(wire, 65536):
            if packet[0] != 0x45:
                continue
            packet = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            to_server = packet[22:24] == struct.pack(">H", host.address)
            if not to_server and is_armed.is_set() and len(packet) > 20 + 4 * (packet[32] >> 4):
                is_armed.clear()
                is_stuck.set()
            held.append(packet) if to_server and is_stuck.is_set() else os.write(wire, packet)

    with Lab(folder, journal_size="64MiB") as lab:
        host = protect(lab, "g", over_tcp=True)
        threading.Thread(target=carry, daemon=True).start()
        first = open_export(socket.create_connection(("10.9.0.2", host.address)), "g/v")
        host.client("g/v").shutdown()  # So that the next write needs a proof.
        is_armed.set()
        first.sendall(request(WRITE, 0, OLD[: 4 * KiB]))
        assert first.recv(16)
        first.close()
        second = host.client("g/v")
        second.pwrite(NEW[:PIECE], 0)
        second.shutdown()
        is_stuck.clear()
        for packet in held:
            os.write(wire, packet)
        wait_until_no_client(lab, "g")
        assert_holds(lab, host, "g", NEW[:PIECE])


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/net/tun"), reason="it needs root, and TUN")
def test_a_proof_of_life_that_comes_after_the_death(folder):
    script = (
        f"from tests.system.test_dead_clients import *; die_while_the_proof_is_on_its_way(Path('{folder}'))"
    )
    run("unshare", "--net", sys.executable, "-c", script, cwd=Path(__file__).parents[2], timeout=500)


@pytest.mark.parametrize("over_tcp", [False, True], ids=["unix", "tcp"])
def test_a_restarted_client_reads_nothing_that_the_dead_one_changes_later(lab, over_tcp):
    host = protect(lab, "g", over_tcp)
    first = open_export(host.connect(), "g/v")
    lab.pause(*lab.names("node"))
    try:
        send_until_full(first)
        first.close()
        second, seen = host.client("g/v"), nbd.Buffer(SIZE)
        cookie = second.aio_pread(seen, 0)
        for _ in range(10):
            second.poll(100)
    finally:
        lab.resume(*lab.names("node"))
    while not second.aio_command_completed(cookie):
        second.poll(-1)
    second.shutdown()
    wait_until_no_client(lab, "g")
    assert_holds(lab, host, "g", bytes(seen.to_bytearray()))


@pytest.mark.parametrize(
    "last_words",
    [request(DISCONNECT), request(WRITE, 0, OLD * 64), request(READ) + request(WRITE, 0, OLD * 64)],
    ids=["none", "large", "read"],
)
def test_clients_that_give_up_behind_a_dead_one_do_not_pile_up(lab, last_words):
    hosts = {group: protect(lab, group, over_tcp=group == "tcp") for group in ("unix", "tcp")}
    lab.pause(*lab.names("node"))
    try:
        for group, host in hosts.items():
            with open_export(host.connect(), f"{group}/v") as first:
                first.sendall(request(WRITE, 0, OLD))
            files = Path(f"/proc/{host.pid}/fd")
            before = len(os.listdir(files))
            for _ in range(200):
                with open_export(host.connect(), f"{group}/v") as later:
                    later.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200 * KiB)
                    later.send(last_words)
            wait_until(lambda: len(os.listdir(files)) < before + 100, "their connections to be closed")
    finally:
        lab.resume(*lab.names("node"))


@pytest.mark.parametrize("over_tcp", [False, True], ids=["unix", "tcp"])
def test_a_client_that_has_only_stopped_sending_is_served(shared_lab, over_tcp):
    group = f"half{over_tcp:d}"
    host = protect(shared_lab, group, over_tcp)
    first = open_export(host.connect(), f"{group}/v")
    other = host.client(f"{group}/v")
    other.pread(PIECE, 0) if over_tcp else other.pwrite(NEW[: 8 * PIECE], 0)
    offsets = range(0, 8 * PIECE, PIECE)
    first.sendall(b"".join(request(WRITE, offset, OLD) for offset in offsets) + request(DISCONNECT))
    first.shutdown(socket.SHUT_WR)
    replies = struct.iter_unpack(">IIQ", first.makefile("rb").read())
    assert sorted(replies) == [(0x67446698, 0, offset) for offset in offsets]
    assert_holds(shared_lab, host, group, OLD * 8)


@pytest.mark.parametrize("over_tcp", [False, True], ids=["unix", "tcp"])
def test_clients_that_have_only_stopped_sending_wait_for_each_other(lab, over_tcp):
    host = protect(lab, "g", over_tcp)
    clients = {}
    lab.pause(*lab.names("node"))
    try:
        for offset in range(0, 12 * PIECE, PIECE):
            client = clients[offset] = open_export(host.connect(), "g/v")
            client.sendall(request(WRITE, offset, OLD[:512]))
            client.shutdown(socket.SHUT_WR)
            time.sleep(0.3)
    finally:
        lab.resume(*lab.names("node"))
    replies = {offset: client.makefile("rb").read() for offset, client in clients.items()}
    served = [
        offset for offset, reply in replies.items() if reply == struct.pack(">IIQ", 0x67446698, 0, offset)
    ]
    # Over TCP, the first of those that waited overtakes the rest, which are closed with no answer.
    assert len(served) >= (2 if over_tcp else len(clients))
    reader = host.client("g/v")
    for offset, reply in replies.items():
        assert offset in served or len(reply) < 8
        assert reader.pread(512, offset) == (OLD[:512] if offset in served else bytes(512))


@pytest.mark.parametrize("is_structured", [False, True], ids=["simple", "structured"])
def test_readers_that_have_only_stopped_sending_wait_in_a_crowd(lab, is_structured):
    host = protect(lab, "g", over_tcp=True)
    readers = []
    lab.pause(*lab.names("node"))
    try:
        (writer := open_export(host.connect(), "g/v")).sendall(request(WRITE, 0, OLD))
        for _ in range(40):
            reader = nbd.NBD()
            reader.set_request_structured_replies(is_structured)
            reader.connect_uri(host.uri("g/v"))
            readers.append((reader, buffer := nbd.Buffer(PIECE), reader.aio_pread(buffer, PIECE)))
            with socket.socket(fileno=os.dup(reader.aio_get_fd())) as raw:
                raw.shutdown(socket.SHUT_WR)
            time.sleep(0.1)
    finally:
        lab.resume(*lab.names("node"))
    assert len(writer.recv(16, socket.MSG_WAITALL)) == 16
    for reader, buffer, cookie in readers:
        while not reader.aio_command_completed(cookie):
            reader.poll(-1)
        assert buffer.is_zero()


def test_clients_go_on_over_tcp_while_others_come_and_splitters_are_replaced(shared_lab):
    """Each newcomer makes the writer prove that it is there, amid its reads and those of others."""
    host = protect(shared_lab, "busy", over_tcp=True)
    clients = [host.client("busy/v") for _ in range(3)]
    for turn in range(12):
        host.client("busy/v").shutdown()
        content, work = bytes([turn + 1]) * PIECE, []
        for index, client in enumerate(clients):
            before, after = nbd.Buffer(PIECE), nbd.Buffer(PIECE)
            cookies = [client.aio_pread(before, 8 * MiB)]
            cookies += [client.aio_pwrite(content, at * PIECE) for at in range(3) if index == 0]
            work.append((client, (*cookies, client.aio_pread(after, 9 * MiB)), (before, after)))
        if turn % 4 == 3:
            host.replace()
        for client, cookies, buffers in work:
            for cookie in cookies:
                while not client.aio_command_completed(cookie):
                    client.poll(-1)
            assert all(buffer.is_zero() for buffer in buffers)
        assert clients[1].pread(3 * PIECE, 0) == content * 3
