"""One node of three loses its way to etcd, whose members are all well. It leads only a quiet group.
It answers pings, so it keeps the group, which never ships and holds every segment of its follower's journal.
A busy group on the other two nodes then stops for good. `varve node drain` does not help, since that node
never hears of it.

Right: another node takes the quiet group, and the busy group's writes go on. CONTROL=1 does not cut the
relays.
"""

import os
import re
import select
import socket
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say


cut = threading.Event()


def in_thread(call, *arguments):
    threading.Thread(target=call, args=arguments, daemon=True).start()


def pump(near, far):
    with near, far:
        try:
            while not cut.is_set():
                for source in select.select([near, far], [], [], 0.5)[0]:
                    if not (data := source.recv(1 << 18)):
                        return
                    (far if source is near else near).sendall(data)
        except OSError:
            pass


def relay(address):
    """Returns the address of a relay to one of the lab's etcd members."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(address[1])))
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            in_thread(pump, *ends)

    in_thread(accept)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def write(handle, size, pause, last):
    try:
        while True:
            handle.pwrite(os.urandom(size), 0)
            last[0] = time.monotonic()
            time.sleep(pause)
    except nbd.Error:
        pass


def scenario():
    with Lab("--store-list-delay", "1s") as lab:
        config = lab.home / "config/node1.toml"
        config.write_text(
            re.sub(
                r"(?ms)^endpoints = \[.*?\]",
                lambda line: re.sub(r"127\.0\.0\.1:(\d+)", relay, line[0]),
                config.read_text(),
            )
        )
        lab.kill("node1")
        lab.start("node1")
        for group in ("quiet", "busy"):
            lab.varve("group", "create", group)
        lab.protect("host", *(f"{group}/v={lab.primary(group, bytes(MiB))}" for group in ("quiet", "busy")))
        for group, leader in ("quiet", "node1"), ("busy", "node3"):
            lab.varve("wait", group, "--protected")
            lab.varve("group", "move", group, leader, "node2")
        if not os.environ.get("CONTROL"):
            cut.set()
        began = time.monotonic()
        last = [began]
        in_thread(write, lab.connect("host", "quiet/v"), 4096, 0.2, [0])
        in_thread(write, lab.connect("host", "busy/v"), MiB // 4, 0.04, last)
        while time.monotonic() - began < 150 and time.monotonic() - last[0] < 40:
            time.sleep(5)
            say(f"the busy group has waited {time.monotonic() - last[0]:.0f} s")
        stopped = time.monotonic() - last[0] >= 40
        print(lab.varve("status", check=False).stdout)
        return stopped, f"the busy group {'has stopped' if stopped else 'goes on'}"


main(scenario)
