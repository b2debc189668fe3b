"""PostgreSQL in a Linux guest keeps its disk, whatever happens to the splitter.

These follow docs/clients.md. They take several minutes each, so they run only with VARVE_GUEST=1, after
scripts/package. VARVE_GUEST_ROUNDS and VARVE_GUEST_STALL set how many replacements and kills there are, and
the seconds of the stall. With -s they print how long each replacement made requests wait.
"""

import filecmp
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab.harness.guest import Guest
from lab.harness.libvirt import boot_sector, domain_text
from lab.harness.postgres import PROGRAMS
from lab.harness.programs import BIN, MiB, run, wait_until

pytestmark = [
    # These try Varve under a real guest. Off, since each takes minutes. Set it after a change to NBD,
    # `attach` or replacing. It has no journal entry; journal/figures/failures.md has the results.
    pytest.mark.skipif(not os.environ.get("VARVE_GUEST"), reason="set VARVE_GUEST=1 to boot guests"),
    pytest.mark.timeout(3600),
]

ROUNDS = int(os.environ.get("VARVE_GUEST_ROUNDS", 20))
STALL = int(os.environ.get("VARVE_GUEST_STALL", 180))
SIZE = 256 * MiB

AS_POSTGRES = f"cd /; runuser -u postgres -- env PGHOST=/tmp {PROGRAMS}/"
INSTALL = """
dpkg --no-triggers -i {package}
install -m 600 {config} /etc/varve/host.toml
echo 'VOLUMES="orders/data=/dev/vda"' > /etc/varve/volumes
echo '/dev/vdb /var/lib/varve ext4 x-systemd.device-timeout=15min 0 0' >> /etc/fstab
systemctl enable varve-protect varve-attach@orders-data
echo '/dev/varve/orders/data /srv/orders ext4 _netdev,x-systemd.device-timeout=0 0 0' >> /etc/fstab
"""


def make_file_system(path, size):
    run("mkfs.ext4", "-q", "-b", "4096", path, f"{size // MiB}M")
    return path


class Database:
    def __init__(self, guest, create=True):
        self.guest = guest
        if create:
            guest.run("chown postgres /srv/orders")
            self.tool("initdb -N -D /srv/orders/db --data-checksums --wal-segsize=1")
        options = "-k /tmp --listen_addresses= --shared_buffers=16MB --max_wal_size=16MB --min_wal_size=4MB"
        self.tool(f"pg_ctl start -t 300 -D /srv/orders/db -l /tmp/postgres.log -o '{options}'")
        if create:
            self.tool("pgbench --initialize --quiet")

    def tool(self, command):
        return self.guest.run(AS_POSTGRES + command)

    def transactions(self):
        return int(self.tool("psql -XAtc 'select count(*) from pgbench_history'"))

    def start_load(self):
        self.tool("pgbench --client=4 --time=3600 >/tmp/pgbench.log 2>&1 &")
        self.assert_goes_on()

    def assert_goes_on(self):
        before = self.transactions()
        wait_until(lambda: self.transactions() > before, "more transactions", timeout=120)

    def assert_nothing_failed(self):
        log = self.guest.run("cat /tmp/pgbench.log /tmp/postgres.log; dmesg")
        assert not re.findall(r".*(?:aborted|PANIC|FATAL|ERROR|I/O error|EXT4-fs error).*", log)
        assert self.guest.run("pgrep -c -x pgbench") == "1"

    def stop(self):
        self.tool("pg_ctl stop -t 300 -D /srv/orders/db -m fast")


def disturb(lab, database, primary, replace, kill):
    """Replaces and kills the splitter, then stalls the cluster. Moments in between restore exactly."""
    rng, moments = random.Random(18), {}
    for index, fault in enumerate([replace, kill] * ROUNDS):
        time.sleep(rng.random())
        fault()
        database.assert_goes_on()
        if index == 0 or rng.random() < 0.15:
            database.guest.run("fsfreeze --freeze /srv/orders")
            lab.wait("orders", "protected")
            copy = lab.fresh_path("copy")
            run("cp", "--sparse=always", primary, copy)
            moments[lab.bookmark("orders", f"moment{index}")] = copy
            database.guest.run("fsfreeze --unfreeze /srv/orders")

    lab.pause(*lab.names("node"))
    time.sleep(STALL)
    lab.resume(*lab.names("node"))
    database.assert_goes_on()
    database.assert_nothing_failed()
    assert lab.group("orders")["gaps"] == []
    for moment, copy in moments.items():
        assert filecmp.cmp(lab.restore(moment) / "data.img", copy, shallow=False)


def print_waits(log):
    waits = re.findall(r"Requests waited for (\d+) ms", log)
    assert len(waits) == ROUNDS + 1, "one for each round, and one for the added volume"
    print("replacements, in ms:", *sorted(map(int, waits)))


def boot_host(lab, name, disks, memory=1200):
    """A guest that runs the packaged splitter. Its disks are the primary, the state, and any others."""
    return Guest(
        lab.sockets / name,
        [f"file={disk},format=raw,if=virtio,file.locking=off" for disk in disks],
        INSTALL.format(package=next(BIN.parent.glob("varve_*.deb")), config=lab.host_config),
        [node["address"].split(":")[1] for node in lab.processes("node")],
        memory,
    )


def test_the_kernels_device_outlasts_its_splitter_and_is_mounted_at_boot(lab, folder):
    lab.create_group("orders")
    lab.create_group("more")
    primary = make_file_system(lab.primary("orders/data"), SIZE)
    state = make_file_system(folder / "state", 16 * MiB)
    added = make_file_system(folder / "added", 16 * MiB)

    with boot_host(lab, "first", (primary, state, added)) as guest:
        assert guest.run("findmnt -no SOURCE /srv/orders").startswith("/dev/nbd")
        database = Database(guest)
        database.start_load()
        disturb(
            lab,
            database,
            primary,
            replace=lambda: guest.run("systemctl reload varve-protect"),
            kill=lambda: guest.run("systemctl kill --signal=KILL varve-protect"),
        )
        guest.run("systemctl kill --signal=HUP varve-attach@orders-data varve-protect")
        database.assert_goes_on()
        guest.run("systemctl restart varve-attach@orders-data; systemctl restart varve-protect")
        database.assert_goes_on()

        guest.run("""echo 'VOLUMES="orders/data=/dev/vda more/v=/dev/vdc"' > /etc/varve/volumes""")
        guest.run("systemctl reload varve-protect; systemctl start varve-attach@more-v; udevadm settle")
        guest.run("e2fsck -fn /dev/varve/more/v")

        guest.ask_qemu("block_resize", device="virtio0", size=2 * SIZE)
        wait_until(lambda: guest.run("blockdev --getsize64 /dev/vda") == str(2 * SIZE), "the disk to grow")
        lab.varve("volume", "resize", "orders/data", 2 * SIZE)
        size = "blockdev --getsize64 /dev/varve/orders/data"
        wait_until(lambda: guest.run(size) == str(2 * SIZE), "the device to grow")
        guest.run("resize2fs /dev/varve/orders/data")

        database.assert_goes_on()
        database.assert_nothing_failed()
        print_waits(guest.run("journalctl --no-pager --unit varve-protect"))
        transactions = database.transactions()
        database.stop()
        guest.shut_down()
    assert "needs_recovery" not in run("dumpe2fs", "-h", primary).stdout
    assert filecmp.cmp(lab.restore("orders@latest") / "data.img", primary, shallow=False)

    with boot_host(lab, "second", (primary, state, added)) as guest:
        assert Database(guest, create=False).transactions() >= transactions
    assert lab.group("orders")["gaps"] == []


def test_a_host_that_boots_long_before_its_cluster_gets_its_mount(lab, folder):
    lab.create_group("orders")
    disks = make_file_system(lab.primary("orders/data"), 16 * MiB), make_file_system(
        folder / "state", 16 * MiB
    )
    console = lab.sockets / "host/console.log"
    lab.pause(*lab.names("node"))
    with ThreadPoolExecutor(1) as pool:
        booting = pool.submit(boot_host, lab, "host", disks)
        wait_until(lambda: console.exists() and b"Varve splitter" in console.read_bytes(), "its start", 900)
        time.sleep(95)  # By default, systemd waits 90 s for a device.
        lab.resume(*lab.names("node"))
        with booting.result() as guest:
            assert guest.run("findmnt -no SOURCE /srv/orders").startswith("/dev/nbd")


def test_a_copy_of_a_disk_with_large_sectors_keeps_its_partitions(lab, folder):
    for group in ("orders", "more"):
        lab.create_group(group)
    paths = lab.primary("orders/data"), folder / "state", folder / "copy"
    with boot_host(lab, "host", [make_file_system(path, 16 * MiB) for path in paths]) as guest:
        guest.run(
            "disk=$(losetup --find --show --sector-size 4096 /dev/vdc); wipefs -a $disk\n"
            "printf 'label: gpt\\n,8M\\n' | sfdisk --no-reread --no-tell-kernel $disk\n"
            "losetup -d $disk; udevadm settle"
        )
        guest.run("""echo 'VOLUMES="orders/data=/dev/vda more/v=/dev/vdc"' > /etc/varve/volumes""")
        guest.run("systemctl reload varve-protect; systemctl start varve-attach@more-v")
        wait_until(lambda: "v-part1" in guest.run("ls /dev/varve/more || true"), "the partition", timeout=120)
        assert guest.run("blockdev --getss --getsize64 /dev/varve/more/v-part1").split() == [
            "4096",
            str(8 * MiB),
        ]


def test_a_past_moment_never_passes_for_the_live_disk(lab, folder):
    lab.create_group("orders")
    disks = [make_file_system(path, 16 * MiB) for path in (lab.primary("orders/data"), folder / "state")]
    varve = f"varve --config {lab.admin_config}"
    with boot_host(lab, "host", disks) as guest:

        def start(unit, command):
            guest.run(f"systemd-run --unit={unit} --service-type=notify {command}; udevadm settle")

        guest.run("echo past > /srv/orders/word; sync")
        lab.wait("orders", "protected")
        lab.bookmark("orders", "past")
        guest.run("echo live > /srv/orders/word; sync")
        start("past", f"{varve} serve orders@past --writable --listen unix:/run/past.sock")
        start("past-device", "varve attach orders/data --connect unix:/run/past.sock")
        guest.run("modprobe fuse; modprobe loop")
        start("past-files", f"{varve} mount orders@past /mnt/files")
        guest.run("systemctl restart varve-protect; echo 3 > /proc/sys/vm/drop_caches")
        guest.run("mkdir /mnt/past; mount /dev/varve-past/orders/data@* /mnt/past")
        words = guest.run("cat /srv/orders/word /mnt/past/word /mnt/files/data/word")
        assert words.split() == ["live", "past", "past"]
        copies = guest.run("findmnt -no SOURCE /mnt/past; findmnt -no SOURCE /mnt/files/data").split()
        for device in copies:
            assert "ID_FS_" not in guest.run(f"udevadm info {device}")
        assert "by-uuid" in guest.run("udevadm info /dev/varve/orders/data")


HOOKS = """
[hooks.orders]
freeze = "fsfreeze --freeze /srv/orders"
thaw = "fsfreeze --unfreeze /srv/orders"
timeout = "5m"
"""


def test_ext4_on_the_kernels_device_with_less_memory_than_it_writes(lab, folder):
    lab.create_group("orders")
    lab.host_config.write_text(lab.host_config.read_text() + HOOKS)
    primary, payload = make_file_system(lab.primary("orders/data"), 512 * MiB), folder / "payload"
    payload.write_bytes(os.urandom(80 * MiB))
    with boot_host(lab, "host", (primary, make_file_system(folder / "state", 16 * MiB)), 360) as guest:
        lab.wait("orders", "protected")
        guest.run(f"for copy in 1 2 3 4 5; do cp {payload} /srv/orders/$copy; done")
        lab.bookmark("orders", "full", "--freeze")
        guest.run("rm /srv/orders/1; sync; fstrim /srv/orders")
        guest.shut_down()

    assert filecmp.cmp(lab.restore("orders@latest") / "data.img", primary, shallow=False)
    frozen = lab.restore("orders@full") / "data.img"
    assert "needs_recovery" not in run("dumpe2fs", "-h", frozen).stdout
    run("e2fsck", "-fn", frozen)
    for name in "12345":
        run("debugfs", "-R", f"dump {name} {folder}/dumped{name}", frozen)
        assert filecmp.cmp(folder / f"dumped{name}", payload, shallow=False)


def test_a_running_guests_disk_moves_under_protection_and_outlasts_the_splitter(lab, folder):
    lab.create_group("orders")
    plain = make_file_system(folder / "plain", SIZE)
    host = lab.protect("orders/data", size=SIZE)
    setup = "echo '/dev/vda /srv/orders ext4 x-systemd.device-timeout=15min 0 0' >> /etc/fstab"

    with Guest(lab.sockets / "first", [f"file={plain},format=raw,if=virtio"], setup) as guest:
        database = Database(guest)
        database.start_load()
        export = {"driver": "nbd", "export": "orders/data", "reconnect-delay": 86400}
        export["server"] = {"type": "unix", "path": str(host.address)}
        guest.ask_qemu("blockdev-add", **{"driver": "raw", "node-name": "protected", "file": export})
        guest.ask_qemu("blockdev-mirror", device="virtio0", target="protected", sync="full")
        wait_until(lambda: guest.ask_qemu("query-block-jobs")[0]["ready"], "the mirror", timeout=300)
        guest.ask_qemu("block-job-complete", device="virtio0")
        wait_until(lambda: not guest.ask_qemu("query-block-jobs"), "the switch")
        database.assert_goes_on()
        database.assert_nothing_failed()
        transactions = database.transactions()
        database.stop()
        guest.shut_down()

    def kill():
        host.kill()
        host.start()

    drive = "if=virtio,format=raw,werror=stop,rerror=stop,file.driver=nbd,"
    drive += f"file.path={host.address},file.export=orders/data,file.reconnect-delay=86400"
    with Guest(lab.sockets / "second", [drive], setup) as guest:
        database = Database(guest, create=False)
        assert database.transactions() >= transactions
        database.start_load()
        lab.create_group("more")
        host.replace(*host.command, f"more/v={make_file_system(folder / 'added', 16 * MiB)}")
        lab.wait("more", "protected")
        lab.varve("volume", "resize", "orders/data", 2 * SIZE)
        disturb(lab, database, lab.primary("orders/data"), host.replace, kill)
    print_waits(host.log.read_text())


DOMAIN = """<domain type='qemu'><name>db7</name><memory unit='MiB'>64</memory><os><type>hvm</type></os>
<devices>
<disk type='file'><driver name='qemu' type='raw'/><source file='/srv/plain.img'/><target dev='vda'/></disk>
</devices></domain>"""


def test_libvirt_moves_a_running_domain_onto_the_kernels_device(lab, folder):
    lab.create_group("orders")
    primary = make_file_system(lab.primary("orders/data"), 16 * MiB)
    with boot_host(lab, "host", (primary, make_file_system(folder / "state", 16 * MiB))) as guest:

        def write(value, offset):
            disk = "/machine/peripheral/virtio-disk0/virtio-backend"
            order = f'qemu-io -d {disk} "write -P {value} {offset} 1M"'
            guest.run(f"virsh qemu-monitor-command db7 --hmp '{order}'")

        guest.run("umount /srv/orders; truncate -s 16M /srv/plain.img")
        guest.run("systemctl start libvirtd.socket virtlogd.socket")
        guest.run(f'echo "{DOMAIN}" > /srv/db7.xml; virsh define /srv/db7.xml; virsh start db7')
        write(1, 0)
        guest.run(
            "virsh blockcopy db7 vda /dev/varve/orders/data --blockdev --format raw --reuse-external"
            " --transient-job --wait --pivot"
        )
        guest.run("systemctl kill --signal=KILL varve-protect")
        write(2, MiB)
        assert guest.run("virsh domstate db7") == "running"
        guest.run("virsh destroy db7; sync")
    expected = bytes([1] * MiB + [2] * MiB) + bytes(14 * MiB)
    assert (lab.restore("orders@latest") / "data.img").read_bytes() == expected


def test_a_packaged_host_protects_its_own_guest_through_a_device(lab, folder):
    """The inner guest runs as libvirt's user, and its file lies on the host's state disk."""
    for group in ("orders", "inner"):
        lab.create_group(group)
    disks = make_file_system(lab.primary("orders/data"), 16 * MiB), make_file_system(
        folder / "state", 64 * MiB
    )
    image, console = Path("/var/lib/varve/inner.img"), Path("/tmp/inner.console")
    (folder / "inner.xml").write_text(domain_text("db7", [image], console))
    (folder / "sector").write_bytes(boot_sector(folder))

    def assert_works():
        before = len(guest.run(f"cat {console}"))
        wait_until(
            lambda: len(text := guest.run(f"cat {console}")) > before + 2 or "!" in text, "writes", 600
        )
        assert "!" not in guest.run(f"cat {console}")

    with boot_host(lab, "host", disks) as guest:
        guest.run(
            f"cp {folder}/sector {image}; truncate -s 8M {image}; systemctl start virtlogd.socket libvirtd"
        )
        guest.run(f"virsh define {folder}/inner.xml; virsh start db7")
        assert_works()
        guest.run("varve vm protect db7 --group inner")
        assert "/dev/varve/inner/db7-vda" in guest.run("virsh domblklist db7 --inactive")
        assert guest.run(r"systemctl is-enabled 'varve-attach@inner-db7\x2dvda'") == "enabled"
        for step in ("systemctl kill --signal=KILL varve-protect", "virsh destroy db7; virsh start db7"):
            guest.run(step)
            assert_works()
        lab.wait("inner", "protected")
        guest.run("varve vm release db7")
        assert_works()
        assert str(image) in guest.run("virsh domblklist db7 --inactive")
        assert "varve-attach@inner" not in guest.run("ls -R /etc/systemd/system")
    assert lab.group("inner")["gaps"] == []
    assert (
        (lab.restore("inner@latest") / "db7-vda.img")
        .read_bytes()
        .startswith((folder / "sector").read_bytes())
    )
