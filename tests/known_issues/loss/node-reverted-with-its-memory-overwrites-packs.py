"""One node runs in a virtual machine, which is put back to a snapshot that includes its memory (QEMU's savevm
and loadvm). The node then names new packs and timeline objects as it did after the snapshot, and its PUTs
replace committed ones. A shipped, pinned bookmark and `latest` then restore other bytes, "verified", with
exit 0.

Right: the bookmark restores. With CONTROL=1 the node's process is restarted after the revert, as on an old
disk. Needs qemu, busybox, socat, cpio and a kernel in /boot.
"""

import hashlib
import json
import os
import pathlib
import re
import shutil
import socket
import subprocess
import time

from case_lab import BIN, Lab, MiB, main, say, sh


sh("ip", "link", "set", "lo", "up")


class Machine:
    """Runs a node of the lab, at its own address, with its disk in memory."""

    def __init__(self, lab, node):
        root, config = lab.dir / "root", (lab.home / f"config/{node}.toml").read_text()
        port = re.search(r'^address = "127.0.0.1:(\d+)"', config, re.M)[1]
        others = set(re.findall(r"127\.0\.0\.1:(\d+)", config)) - {
            port,
            re.search(r'^listen = "127.0.0.1:(\d+)"', config, re.M)[1],
        }
        kernel = max(pathlib.Path("/boot").glob("vmlinuz-*"))

        def output(*words):
            return subprocess.run([str(w) for w in words], capture_output=True, text=True, check=True).stdout

        programs = {
            "varve": BIN / "varve",
            "socat": shutil.which("socat"),
            "busybox": shutil.which("busybox"),
        }
        for folder in ("modules", "dev", "proc", "data", "tmp"):
            (root / folder).mkdir(parents=True)
        for name, program in programs.items():
            shutil.copy(program, root / name)
            for library in re.findall(
                r"(/\S+) \(0x", subprocess.run(["ldd", program], capture_output=True, text=True).stdout
            ):
                (root / library[1:]).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(library, root / library[1:])
        modules = output(
            "modprobe", "--all", "--show-depends", "-S", kernel.name[8:], "virtio_pci", "virtio_net"
        )
        for index, path in enumerate(dict.fromkeys(re.findall(r"^insmod (\S+)", modules, re.M))):
            shutil.copy(path, root / f"modules/{index:02}.ko")
        (root / "node.toml").write_text(config)
        (root / "init").write_text(
            f"""#!/busybox sh
/busybox mount -t devtmpfs dev /dev; /busybox mount -t proc proc /proc; /busybox mount -t tmpfs data /data
for module in /modules/*; do /busybox insmod $module; done
/busybox ip link set lo up; /busybox ip link set eth0 up; /busybox ip address add 10.0.2.15/24 dev eth0
for port in {' '.join(others)}; do
  /socat TCP-LISTEN:$port,bind=127.0.0.1,fork,nodelay TCP:10.0.2.2:$port,nodelay 2>/dev/null &
done
while true; do
  /varve node --config /node.toml --data-dir /data --listen 0.0.0.0:{port} \\
    --set node.disk_cache=0 --set node.upload_cache=0 &
  read line < /dev/ttyS1; kill -9 $!; wait $!
done
"""
        )
        (root / "init").chmod(0o755)
        subprocess.run("find . | cpio --quiet -o -H newc > ../initrd", shell=True, cwd=root, check=True)
        shutil.rmtree(root)
        output("qemu-img", "create", "-f", "qcow2", lab.dir / "snapshots", "1M")
        self.console, self.dir = lab.dir / "console.log", lab.dir
        lab.children.append(
            subprocess.Popen(
                [
                    str(w)
                    for w in (
                        "qemu-system-x86_64",
                        "-cpu",
                        "max",
                        "-smp",
                        2,
                        "-m",
                        900,
                        "-display",
                        "none",
                        "-no-reboot",
                        "-kernel",
                        kernel,
                        "-initrd",
                        lab.dir / "initrd",
                        "-append",
                        "console=ttyS0 quiet panic=-1 net.ifnames=0",
                        "-serial",
                        f"file:{self.console}",
                        "-serial",
                        f"unix:{lab.dir}/keys,server,nowait",
                        "-nic",
                        f"user,model=virtio-net-pci,hostfwd=tcp:127.0.0.1:{port}-:{port}",
                        "-drive",
                        f"if=none,file={lab.dir}/snapshots",
                        "-qmp",
                        f"unix:{lab.dir}/qmp,server,nowait",
                    )
                ]
            )
        )
        self.wait_for_starts(1)
        link = socket.socket(socket.AF_UNIX)
        link.connect(f"{lab.dir}/qmp")
        self.monitor = link.makefile("rw")
        self.ask("qmp_capabilities")

    def wait_for_starts(self, count):
        for _ in range(1200):
            if (
                self.console.exists()
                and self.console.read_text(errors="replace").count("is ready at") >= count
            ):
                return
            time.sleep(0.2)
        raise RuntimeError(self.console.read_text(errors="replace")[-2000:])

    def ask(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True)
        while "return" not in (reply := json.loads(self.monitor.readline())):
            assert "error" not in reply, reply
        assert not reply["return"], reply

    def do(self, line):
        self.ask("human-monitor-command", **{"command-line": line})

    def restart_node(self):
        with socket.socket(socket.AF_UNIX) as keys:
            keys.connect(f"{self.dir}/keys")
            keys.send(b"\n")
            self.wait_for_starts(2)


@main
def scenario():
    with Lab("--store-latency", "1ms-5ms", "--store-errors", "0", "--store-list-delay", "0s") as lab:
        virtual, second, third = lab.nodes
        lab.kill(virtual)
        machine = Machine(lab, virtual)
        say(virtual, "runs in a virtual machine")
        lab.varve("group", "create", "g")
        disk = lab.primary("v", bytes(4 * MiB))
        lab.protect("h", f"g/v={disk}")
        lab.varve("wait", "g", "--protected")

        def objects():
            return {
                file.name: hashlib.sha1(file.read_bytes()).digest()
                for folder in ("packs", "timelines")
                for file in (lab.home / "data/store/objects/varve" / folder).glob("*+object")
            }

        def ship_through_it(offset):
            for _ in range(30):
                if lab.varve("group", "move", "g", virtual, second, check=False).returncode == 0:
                    lab.write("h", "g/v", offset, os.urandom(64 * 1024))
                    lab.varve("wait", "g", "--shipped")
                    if lab.show("g")["leader"] == virtual:
                        return
                time.sleep(1)
            raise RuntimeError("the virtual machine is too slow to lead")

        ship_through_it(0)
        lab.varve("group", "move", "g", second, third)
        time.sleep(2)
        machine.do("savevm before")
        ship_through_it(MiB)
        lab.varve("group", "move", "g", second, third)
        lab.varve("bookmark", "create", "g", "good", "--pin")
        lab.varve("wait", "g", "--shipped")
        truth, stored = disk.read_bytes(), objects()
        assert lab.restore("g@good", from_store=True) == (0, {"v": truth})

        machine.do("loadvm before")
        say("it is back at its snapshot")
        if os.environ.get("CONTROL"):
            machine.restart_node()
        time.sleep(8)
        ship_through_it(2 * MiB)
        replaced = sorted(name for name, content in objects().items() if stored.get(name, content) != content)
        say("committed objects that were replaced:", replaced)
        say("check --read-data: exit", lab.varve("check", "--read-data", check=False).returncode)
        results = [lab.restore(point, from_store=True) for point in ("g@good", "g@latest")]
        wrong = [result != (0, {"v": wanted}) for result, wanted in zip(results, (truth, disk.read_bytes()))]
        return (
            any(wrong),
            (
                f"{len(replaced)} committed objects were replaced; the pinned bookmark and latest exited"
                f" {[code for code, _ in results]}, and {sum(wrong)} were not right"
            ),
        )
