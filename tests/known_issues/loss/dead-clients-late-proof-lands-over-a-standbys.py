"""Over TCP, the active client's link to the splitter is slow one way (a full queue: 1.5 s). It sends a write,
its machine acknowledges the server's proof of life, and its process is killed. 0.5 s later a standby
connects, writes the same block and flushes: both are acknowledged. Then the dead client's acknowledgement
arrives. The splitter takes it as proof that the client is alive *now*, and its write lands over the
standby's, on the primary and in history.

Right: clients.md: "Writes that a client left unanswered when it died are made in order, or not at all. None
lands after another client's later write." It needs root, for a network namespace of its own, and
/dev/net/tun. CONTROL=1 kills the client before the proof is asked for, on the same slow link.
"""

import fcntl
import os
import pathlib
import queue
import struct
import subprocess
import sys
import threading
import time

import nbd

from case_lab import Lab, MiB, main, say, sh


CONTROL, DELAY = bool(os.environ.get("CONTROL")), float(os.environ.get("DELAY", 1.5))
ACTIVE = """
import nbd, sys, time
h = nbd.NBD(); h.connect_uri("nbd://10.9.0.2:10809/g/v")
h.pwrite(b"1st!" * 1024, 0); print("ready", flush=True); sys.stdin.readline()
h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"OLD!" * 1024)), 0)
print("sent", flush=True)
while True: h.poll(-1)
"""
link = {"delay": 0}


def start_link():
    """A wire inside this namespace: what is sent to 10.9.0.2 comes back from it, in order, and none is lost.
    Packets to the server may be delayed.
    """
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"wire", 0x1001))
    sh("ip", "addr", "add", "10.9.0.1/24", "dev", "wire")
    sh("ip", "link", "set", "wire", "up")
    slow = queue.Queue()

    def take():
        while True:
            p = os.read(tun, 65536)
            if p[0] != 0x45 or p[9] != 6:
                continue
            p = p[:12] + p[16:20] + p[12:16] + p[20:]
            (
                slow.put((time.monotonic() + link["delay"], p))
                if p[22:24] == struct.pack(">H", 10809)
                else os.write(tun, p)
            )

    def give():
        while True:
            due, p = slow.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(tun, p)

    for work in (take, give):
        threading.Thread(target=work, daemon=True).start()


@main
def scenario():
    sh("ip", "link", "set", "lo", "up")
    start_link()
    with Lab() as lab:
        lab.varve("group", "create", "g")
        disk = lab.primary("v", bytes(MiB))
        lab.spawn(
            "protect",
            "--state",
            lab.dir / "h.state",
            "--listen",
            "127.0.0.1:10809",
            f"g/v={disk}",
            config="host.toml",
            log="h",
        )
        # NBD without TLS listens only on loopback, so the kernel (no proxy) maps the wire's address to it.
        pathlib.Path("/proc/sys/net/ipv4/conf/wire/route_localnet").write_text("1")
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=(
                "table ip t {\n chain pre {\n type nat hook prerouting priority -100\n iifname wire tcp dport"
                " 10809 dnat to 127.0.0.1\n }\n}\n"
            ),
        )
        lab.varve("wait", "g", "--protected")
        time.sleep(1)
        uri, results = "nbd://127.0.0.1:10809/g/v", []
        for _ in range(3):
            link["delay"] = 0
            active = subprocess.Popen(
                [sys.executable, "-c", ACTIVE], stdout=subprocess.PIPE, stdin=subprocess.PIPE
            )
            lab.children.append(active)
            assert active.stdout.readline()
            # Such as the standby's health check. Now the next write needs a proof.
            look = nbd.NBD()
            look.connect_uri(uri)
            look.pread(512, 0)
            look.shutdown()
            time.sleep(0.3)
            link["delay"] = DELAY
            active.stdin.write(b"\n")
            active.stdin.flush()
            assert active.stdout.readline()
            time.sleep(DELAY - 0.2 if CONTROL else DELAY + 0.2)
            active.kill()
            active.wait()
            say("the active client is killed, with its write unanswered")
            time.sleep(DELAY / 3)
            standby = nbd.NBD()
            standby.connect_uri(uri)
            standby.pwrite(b"NEW!" * 1024, 0)
            standby.flush()
            assert bytes(standby.pread(4, 0)) == b"NEW!"
            say("the standby's write and flush are acknowledged, and it reads them back")
            time.sleep(2 * DELAY + 1)
            code, images = lab.restore("g@latest")
            assert code == 0
            results.append((bytes(standby.pread(4, 0)), disk.read_bytes()[:4], images["v"][:4]))
            standby.shutdown()
        return (
            any(each != (b"NEW!",) * 3 for each in results),
            f"the block in the export, the primary and latest, in three rounds: {results}",
        )
