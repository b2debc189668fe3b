"""`varve vm protect` and `release`, on a real libvirt and QEMU.

The guest is one sector of code, which writes and checks its disks: see lab/harness/checking_guest.s.
"""

import json
import os
import re
import shutil
import struct
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import pytest

from lab.harness.libvirt import Libvirt, boot_sector
from lab.harness.programs import MiB, run, wait_until

SIZE = 8 * MiB

# Runs the real virsh. The call that `left` counts down to then kills our command, or the splitter.
VIRSH = """#!/bin/sh
{virsh} "$@"; code=$?
case "$*" in *snapshot-create*|*blockcopy*|*blockcommit*|*--pivot*|*--abort*|*blockdev-*)
  left=$(($(cat {folder}/left) - 1)); echo $left > {folder}/left
  [ $left != 0 ] || kill -9 ${{VICTIM:-$PPID}}
esac
exit $code
"""


@pytest.fixture(scope="module")
def libvirt(shared_lab):
    with Libvirt(shared_lab.sockets / "lv") as daemon:
        (wrapper := daemon.folder / "bin/virsh").parent.mkdir()
        wrapper.write_text(VIRSH.format(virsh=shutil.which("virsh"), folder=daemon.folder))
        wrapper.chmod(0o755)
        yield daemon


class Machine:
    """A guest, a group of the same name, and a splitter."""

    def __init__(self, lab, libvirt, name, *files, rests=True):
        self.lab, self.libvirt, self.name, self.rests = lab, libvirt, name, rests
        (folder := lab.dir / name).mkdir()
        self.folder, self.state, self.marks = folder, lab.fresh_path("host"), count()
        self.disks = [self.make_disk(file) for file in files]
        lab.create_group(name)
        self.host = lab.protect(state=self.state)
        libvirt.boot(name, *self.disks)
        self.works()

    def make_disk(self, file):
        (raw := (self.folder / file).with_suffix(".img")).write_bytes(
            boot_sector(self.libvirt.folder, self.rests)
        )
        os.truncate(raw, SIZE)
        if raw.name != file:
            run("qemu-img", "convert", "-O", "qcow2", raw, self.folder / file)
            raw.unlink()
        return self.folder / file

    def vm(self, verb, *words, kill_at=0, victim="", **options):
        (self.libvirt.folder / "left").write_text(str(kill_at))
        group = ("--group", self.name) if verb == "protect" and "--group" not in words else ()
        env = self.lab.env | {
            "PATH": f"{self.libvirt.folder}/bin:{os.environ['PATH']}",
            "VICTIM": str(victim),
        }
        command = (
            "varve",
            "vm",
            verb,
            self.name,
            *group,
            "--state",
            self.state,
            "--connect",
            self.libvirt.uri,
        )
        return run(*command, *words, env=env, **options)

    def was_cut_short(self):
        return int((self.libvirt.folder / "left").read_text()) <= 0

    def works(self):
        self.libvirt.assert_works(self.name)

    def restart(self):
        self.libvirt.virsh("destroy", self.name)
        self.libvirt.virsh("start", self.name)
        self.works()

    def assert_on(self, sources):
        for options in ((), ("--inactive",)):
            assert self.libvirt.sources(self.name, *options) == list(map(str, sources))
        assert not list(self.folder.glob("*overlay"))
        self.works()

    def volumes(self):
        return [f"{self.name}/{self.name}-vd{letter}" for letter in "abc"[: len(self.disks)]]

    def assert_protected(self):
        """A point has all that the guest wrote before it was asked for, and is one moment of its disks."""
        self.assert_on(self.volumes())
        self.lab.wait(self.name, "protected")
        written = self.libvirt.console(self.name).read_text().count(".")
        assert last_write(self.lab.restore(self.lab.bookmark(self.name, f"b{next(self.marks)}"))) >= written

    def trouble(self):
        return json.dumps(self.lab.group(self.name))

    def close(self):
        self.libvirt.virsh("destroy", self.name, expect=None)
        self.host.kill()


def last_write(folder):
    """The images must hold exactly what the guest had written at one moment."""
    lasts = []
    for path in sorted(folder.glob("*.img")):
        image = bytearray(path.read_bytes())
        places = [(1 + slot * 33) * 512 for slot in range(256)]
        lasts.append(last := max(struct.unpack_from("<I", image, place)[0] for place in places))
        expected = bytearray(image[:512] + bytes(SIZE - 512))
        for number in range(max(1, last - 255), last + 1):
            expected[places[number % 256] : places[number % 256] + 512] = struct.pack("<I", number) * 128
        assert image == expected and image[510:512] == b"\x55\xaa", path
    assert lasts == sorted(lasts, reverse=True) and lasts[0] - lasts[-1] <= 1
    return lasts[-1]


@pytest.fixture
def boot(shared_lab, libvirt):
    machines = []

    def start(name, *files, **options):
        machines.append(Machine(shared_lab, libvirt, name, *files, **options))
        return machines[-1]

    yield start
    for machine in machines:
        machine.close()


def test_a_guest_goes_under_protection_outlasts_restarts_and_leaves(boot):
    guest = boot("both", "a.img", "b.qcow2")
    disks = json.loads(guest.vm("protect", "--json").stdout)["disks"]
    assert [disk["left_behind"] for disk in disks] == [None, str(guest.disks[1])]
    primaries = [disk["primary"] for disk in disks]
    assert primaries[0] == str(guest.disks[0])
    guest.assert_protected()
    assert "lock" in run("qemu-io", "-f", "raw", "-c", "write 0 512", primaries[0], expect=1).stderr
    guest.vm("protect")

    for _ in range(2):
        guest.host.kill()
        guest.host.start()
        guest.host.replace()
        guest.assert_protected()
        guest.restart()
        graph = ("qemu-monitor-command", "both", '{"execute": "query-blockstats"}')
        wait_until(lambda: guest.libvirt.virsh(*graph).stdout.count('"varve-') == 2, "its reconnection")
    assert guest.lab.group("both")["gaps"] == []

    guest.vm("release")
    guest.assert_on(primaries)
    last_write(guest.lab.restore("both@latest"))
    assert guest.lab.group("both")["state"] != "protected"
    assert "not protected" in guest.vm("release").stdout
    guest.restart()
    guest.vm("protect")
    guest.assert_protected()


@pytest.mark.parametrize("file, step", [("a.img", 2), ("a.qcow2", 4)])
def test_there_is_no_point_before_the_switch(boot, file, step):
    guest = boot(name := file.replace(".", "-"), file)
    guest.vm("protect", kill_at=step, expect=-9)
    lab = guest.lab
    wait_until(lambda: lab.json("volume", "list", name)[0]["bytes_to_copy"] == 0, "its first copy")
    guest.host.replace()
    wait_until(lambda: "half moved" in guest.trouble(), "the splitter to say so")
    assert lab.group(name)["state"] != "protected"
    lab.try_restore(f"{name}@latest", lab.fresh_path("restore"), expect=5)
    guest.vm("protect")
    guest.assert_protected()


@pytest.mark.long
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("victim", ["command", "splitter"])
def test_a_kill_at_any_step_can_be_followed_by_either_command(boot, victim):
    guest = boot(victim, "a.img", "b.img")
    guest.vm("protect")
    guest.assert_protected()
    guest.vm("release")

    def cut_short(verb, step):
        if victim == "command":
            guest.vm(verb, kill_at=step, expect=None)
        else:
            with ThreadPoolExecutor(1) as pool:
                command = pool.submit(guest.vm, verb, kill_at=step, victim=guest.host.pid, expect=None)
                wait_until(lambda: command.done() or not guest.host.running(), "the kill")
                if not guest.host.running() or guest.was_cut_short():
                    guest.host.kill()
                    guest.host.start()
        guest.works()
        last_write(guest.lab.restore(f"{victim}@latest"))
        return guest.was_cut_short()

    def finish(verb):
        guest.vm(verb)
        guest.assert_protected() if verb == "protect" else guest.assert_on(guest.disks)

    for verb, other in (("protect", "release"), ("release", "protect")):
        for step in count(1):
            if not cut_short(verb, step):
                break
            finish(verb if (step + (victim == "command")) % 2 else other)
            guest.vm(other)
        assert step > 6


def test_a_busy_guest_outlasts_a_copy_that_fails_and_is_left_with_no_limit(boot):
    guest = boot("busy", "a.img", "b.img", rests=False)
    guest.vm("protect", kill_at=2, victim=guest.host.pid, expect=1)
    guest.host.kill()
    guest.host.start()
    guest.works()
    guest.libvirt.virsh(
        "blkdeviotune", "busy", "vda", "--live", "--write-iops-sec", 500, "--group-name", "varve-vda"
    )
    guest.vm("protect")
    assert "iotune" not in guest.libvirt.virsh("dumpxml", "busy").stdout
    guest.assert_protected()
    guest.vm("release")
    guest.assert_on(guest.disks)


def test_a_guest_can_restart_half_moved(boot):
    guest = boot("half", "a.img")
    for verb, step in (("protect", 2), ("release", 1), ("release", 3)):
        guest.vm(verb, kill_at=step, expect=-9)
        guest.restart()
        guest.vm("protect")
        guest.assert_protected()


def refuses_the_present(guest):
    said = guest.lab.varve("bookmark", "create", guest.name, f"b{next(guest.marks)}", expect=None)
    return said.returncode == 4


def test_a_guest_that_writes_above_its_volumes_has_no_points(boot):
    guest = boot("above", "a.img", "b.img")
    guest.vm("protect")
    guest.assert_protected()
    guest.vm("release", kill_at=1, expect=-9)
    assert refuses_the_present(guest)
    last_write(guest.lab.restore("above@latest"))
    guest.vm("protect")
    guest.assert_protected()

    layers = (
        "--diskspec",
        f"vda,file={guest.folder}/backup,snapshot=external",
        "--diskspec",
        "vdb,snapshot=no",
    )
    guest.libvirt.virsh("snapshot-create-as", "above", "--disk-only", "--no-metadata", *layers)
    wait_until(lambda: "has left this volume" in guest.trouble(), "the splitter to see the snapshot")
    wait_until(lambda: refuses_the_present(guest), "a gap")
    guest.libvirt.virsh("blockcommit", "above", "vda", "--active", "--pivot", "--wait")
    guest.lab.wait("above", "protected")
    guest.assert_protected()

    guest.vm("release")
    assert all(gap["to"] for gap in guest.lab.group("above")["gaps"])


def test_a_guest_stays_on_a_volume_that_is_being_filled(make_lab, libvirt):
    lab = make_lab(set="node.upload_cache=0")
    guest = Machine(lab, libvirt, "filled", "a.img")
    libvirt.virsh("destroy", "filled")
    with guest.disks[0].open("ab") as disk:
        disk.write(os.urandom(24 * MiB))
    libvirt.virsh("start", "filled", "--paused")
    guest.vm("protect")
    lab.wait("filled", "protected")
    libvirt.virsh("destroy", "filled")
    guest.host.stop()
    lab.wait("filled", "shipped")
    guest.disks[0].unlink()
    guest.host.start()
    wait_until(lambda: "cannot protect" in guest.host.log.read_text(), "its volume to fail")

    def order(*words):
        return lab.varve("volume", *words, "--state", guest.state, config=lab.host_config)

    lab.set_store(bandwidth="1MB/s")
    order("add", f"filled/filled-vda={guest.disks[0]}", "--from", "filled@latest", "--fill")
    guest.host.client("filled/filled-vda").pread(512, 0)  # QEMU reads this as it starts.
    lab.set_store(errors=1)
    libvirt.virsh("start", "filled", "--paused")
    assert "--filled" in guest.vm("release", expect=2).stderr
    assert libvirt.sources("filled") == guest.volumes()
    libvirt.virsh("destroy", "filled")
    assert "may lack part of" in order("remove", "filled/filled-vda").stderr


def test_an_overlay_is_deleted_only_once_its_guest_has_its_writes(boot):
    guest = boot("spared", "a.img", "b.img")
    guest.vm("protect", kill_at=1, expect=-9)
    overlay = guest.libvirt.sources("spared")[1]
    guest.libvirt.virsh("destroy", "spared")
    guest.libvirt.virsh("detach-disk", "spared", "vdb", "--config")
    guest.libvirt.virsh("attach-disk", "spared", guest.make_disk("c.img"), "vdb", "--config")
    guest.libvirt.virsh("start", "spared", "--paused")
    content = Path(overlay).read_bytes()
    assert overlay in guest.vm("protect").stderr
    assert Path(overlay).read_bytes() == content

    guest.vm("release", "--dir", f"{guest.folder}//", kill_at=2, expect=-9)
    live = [Path(source) for source in guest.libvirt.sources("spared")]
    assert len(set(guest.folder.glob("*overlay")) - {Path(overlay), *live}) == 1  # The copy's destination.
    guest.vm("release")
    assert list(guest.folder.glob("*overlay")) == [Path(overlay)]


def test_a_copy_that_was_cut_short_can_be_given_up_and_outlasts_libvirt(boot):
    guest = boot("copied", "a.qcow2")
    guest.vm("protect", kill_at=1, expect=-9)
    guest.vm("release")
    guest.assert_on(guest.disks)
    assert list(guest.folder.iterdir()) == guest.disks
    guest.vm("protect", kill_at=1, expect=-9)
    guest.libvirt.kill()
    guest.libvirt.start()
    guest.vm("protect")
    guest.assert_protected()


def test_the_status_shows_a_disk_outside_the_group_and_a_guest_that_has_left(boot):
    guest = boot("leaves", "a.img")
    guest.vm("protect")
    guest.lab.wait("leaves", "protected")
    guest.libvirt.virsh("attach-disk", "leaves", guest.make_disk("b.img"), "vdb", "--persistent")
    wait_until(
        lambda: "vdb outside its group" in guest.lab.varve("status", expect=None).stdout, "the new disk"
    )
    guest.vm("protect")
    wait_until(lambda: "outside" not in guest.trouble(), "that to end")

    copy = ("blockcopy", "leaves", "vda", guest.folder / "elsewhere", "--transient-job", "--wait", "--pivot")
    guest.libvirt.virsh(*copy)
    wait_until(lambda: "has left this volume" in guest.trouble(), "its leaving")
    assert "varve volume remove" in guest.vm("protect", expect=2).stderr
    guest.lab.varve("volume", "remove", "leaves/leaves-vda", "--state", guest.state)
    guest.works()
    guest.libvirt.virsh("destroy", "leaves")
    guest.libvirt.virsh("undefine", "leaves")
    wait_until(lambda: "has left this host" in guest.trouble(), "its end")


def test_another_disk_under_a_known_name_needs_consent(boot):
    guest = boot("known", "a.img")
    guest.vm("protect")
    guest.lab.wait("known", "protected")
    guest.vm("release")
    guest.libvirt.virsh("destroy", "known")
    guest.libvirt.virsh("undefine", "known")
    guest.libvirt.console("known").unlink()
    guest.disks = [guest.make_disk("other.img")]
    guest.libvirt.boot("known", *guest.disks)
    said = guest.vm("protect", expect=2).stderr
    assert "runs on without protection" in said
    guest.assert_on(guest.disks)
    guest.vm("protect", "--supersede", re.search(r"--supersede (\S+)`", said)[1])
    guest.assert_protected()


def test_a_refusal_leaves_the_guest_as_it_was(boot):
    guest = boot("refused", "a.img", "b.qcow2")
    assert "nothing was changed" in guest.vm("protect", "--group", "unknown", expect=1).stderr
    guest.assert_on(guest.disks)
    assert sorted(guest.folder.iterdir()) == guest.disks
    shared = (
        "attach-disk",
        "refused",
        guest.make_disk("c.img"),
        "vdc",
        "--mode",
        "shareable",
        "--cache",
        "none",
    )
    guest.libvirt.virsh(*shared)
    assert "shared with other guests" in guest.vm("protect", expect=2).stderr
    guest.libvirt.virsh("destroy", "refused")
    assert "does not run" in guest.vm("protect", expect=2).stderr
    guest.host.stop()
    assert "no splitter runs" in guest.vm("protect", expect=1).stderr
    guest.name = "nobody"
    assert "nobody" in guest.vm("release", expect=1).stderr
