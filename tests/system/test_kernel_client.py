"""A Linux guest runs a splitter, and uses its volume through the kernel's own NBD client.

It takes two minutes, so it runs only with VARVE_GUEST=1. It needs root and the packages in
scripts/lib/guest-packages.txt. The guest runs this machine's programs, from a read-only share, and reaches
the lab's nodes through relays on its own loopback.
"""

import filecmp
import os
import shutil
from pathlib import Path

import pytest

from lab.harness.programs import VARVE, MiB, run

KERNEL = max(Path("/boot").glob("vmlinuz-*"), default=None)
MODULES = "virtio_pci virtio_blk virtio_net 9p 9pnet_virtio crc32c_generic ext4 nbd".split()

INIT = """#!/busybox sh
for module in /modules/*; do /busybox insmod $module; done
/busybox mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 host /host
/busybox mount -t devtmpfs dev /host/dev
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sys /host/sys
/busybox mount -t tmpfs run /host/run
/busybox chroot /host /bin/sh -ex {script}
/busybox poweroff -f
"""

SCRIPT = """
export PATH={bin}:/usr/sbin:/usr/bin
ip link set lo up; ip link set eth0 up; ip address add 10.0.2.15/24 dev eth0
for port in {ports}; do socat TCP-LISTEN:$port,bind=127.0.0.1,fork,nodelay TCP:10.0.2.2:$port,nodelay & done
mkdir /run/state /run/orders; mkfs.ext4 -q /dev/vdb; mount /dev/vdb /run/state

varve --config {config} protect --state /run/state --listen unix:/run/varve.sock orders/data=/dev/vda &
splitter=$!
varve --config {admin} wait orders --protected --timeout 5m
nbd-client -unix /run/varve.sock -name orders/data /dev/nbd0
mkfs.ext4 -q /dev/nbd0
mount /dev/nbd0 /run/orders
for copy in 1 2 3 4; do cp {payload} /run/orders/$copy; done
varve --config {admin} bookmark create orders full --freeze
rm /run/orders/1; sync; fstrim /run/orders
umount /run/orders
nbd-client -d /dev/nbd0
kill $splitter; wait $splitter
echo "guest: done"
"""

HOOKS = """
[hooks.orders]
freeze = "fsfreeze --freeze /run/orders"
thaw = "fsfreeze --unfreeze /run/orders"
timeout = "5m"
"""


def make_initramfs(folder, script):
    root = folder / "initramfs"
    for name in ("modules", "host"):
        (root / name).mkdir(parents=True)
    shutil.copy("/bin/busybox", root)
    version = KERNEL.name.removeprefix("vmlinuz-")
    lines = run("modprobe", "--all", "--show-depends", "-S", version, *MODULES).stdout.splitlines()
    for index, path in enumerate(
        dict.fromkeys(line.split()[1] for line in lines if line.startswith("insmod"))
    ):
        shutil.copy(path, root / "modules" / f"{index:02}.ko")
    (root / "init").write_text(INIT.format(script=script))
    (root / "init").chmod(0o755)
    run("sh", "-c", "find . | cpio -o -H newc > ../initrd", cwd=root)
    return folder / "initrd"


@pytest.mark.skipif(not os.environ.get("VARVE_GUEST"), reason="set VARVE_GUEST=1 to boot a guest")
def test_ext4_on_the_kernels_client_with_less_memory_than_it_writes(lab, folder):
    lab.create_group("orders")
    primary, state, payload, config = (folder / name for name in ("primary", "state", "payload", "host.toml"))
    for disk, size in ((primary, 512 * MiB), (state, 16 * MiB)):
        disk.touch()
        os.truncate(disk, size)
    payload.write_bytes(os.urandom(80 * MiB))
    config.write_text(lab.host_config.read_text() + HOOKS)
    ports = " ".join(node["address"].split(":")[1] for node in lab.processes("node"))
    (folder / "script").write_text(
        SCRIPT.format(bin=VARVE.parent, ports=ports, config=config, admin=lab.admin_config, payload=payload)
    )
    console = folder / "console.log"
    run(
        *("qemu-system-x86_64", "-cpu", "max", "-smp", "2", "-m", "300", "-display", "none", "-no-reboot"),
        *("-serial", f"file:{console}"),
        *("-kernel", KERNEL, "-initrd", make_initramfs(folder, folder / "script")),
        *("-append", "console=ttyS0 quiet panic=-1", "-nic", "user,model=virtio-net-pci"),
        *("-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"),
        *(word for disk in (primary, state) for word in ("-drive", f"file={disk},format=raw,if=virtio")),
    )
    assert "\nguest: done" in console.read_text()

    assert filecmp.cmp(lab.restore("orders@latest") / "data.img", primary, shallow=False)
    frozen = lab.restore("orders@full") / "data.img"
    assert "needs_recovery" not in run("dumpe2fs", "-h", frozen).stdout
    run("e2fsck", "-fn", frozen)
    for name in "1234":
        run("debugfs", "-R", f"dump {name} {folder}/dumped{name}", frozen)
        assert filecmp.cmp(folder / f"dumped{name}", payload, shallow=False)
