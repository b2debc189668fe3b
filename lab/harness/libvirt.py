"""A libvirt daemon of our own, and guests with no operating system, which cost little under emulation.

The daemon takes itself for a user's, so all that it keeps lies in one folder, and it touches nothing of this
machine's own libvirt.
"""

import os
import re
import signal
import xml.etree.ElementTree as xml
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from lab.harness.programs import Background, Result, run, wait_until

DOMAIN = """<domain type='qemu'>
  <name>{name}</name>
  <memory unit='MiB'>16</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os>
  <features><acpi/></features>
  <devices>
    {disks}
    <serial type='file'><source path='{console}' append='on'/></serial>
    <controller type='usb' model='none'/>
    <memballoon model='none'/>
  </devices>
</domain>"""

DISK = """<disk type='file' device='disk'>
      <driver name='qemu' type='{format}'/><source file='{path}'/><target dev='vd{letter}' bus='virtio'/>
      <boot order='{order}'/>
    </disk>"""


def boot_sector(folder: Path, rests: bool = True) -> bytes:
    """A program that writes and checks its disks for ever: see checking_guest.s."""
    run(
        "as",
        "--32",
        f"--defsym=RESTS={int(rests)}",
        "-o",
        folder / "guest.o",
        Path(__file__).with_name("checking_guest.s"),
    )
    run("objcopy", "-O", "binary", "-j", ".text", folder / "guest.o", folder / "guest.bin")
    return (folder / "guest.bin").read_bytes()


def domain_text(name: str, disks: Iterable[Path], console: Path) -> str:
    """A disk is raw, unless its name ends in .qcow2. The BIOS sets up only those that have a boot order."""
    parts = [
        DISK.format(
            format="qcow2" if path.suffix == ".qcow2" else "raw",
            path=path,
            letter=chr(ord("a") + index),
            order=index + 1,
        )
        for index, path in enumerate(disks)
    ]
    return DOMAIN.format(name=name, disks="".join(parts), console=console)


class Libvirt(Background):
    """`folder` is new, and its path short enough for sockets. It is a context manager."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        (settings := folder / "libvirt/qemu.conf").parent.mkdir(parents=True)
        settings.write_text('stdio_handler = "file"\nsecurity_driver = "none"\n')
        self.uri = f"qemu+unix:///session?socket={folder}/run/libvirt/libvirt-sock"
        homes = {"HOME": folder, "XDG_CONFIG_HOME": folder, "XDG_CACHE_HOME": folder / "cache"}
        homes |= {"XDG_RUNTIME_DIR": folder / "run", "XDG_DATA_HOME": folder / "data"}
        env = os.environ | {name: str(path) for name, path in homes.items()}
        as_user = ("unshare", "--map-user=65534", "--map-group=65534") if os.geteuid() == 0 else ()
        super().__init__(*as_user, "/usr/sbin/libvirtd", log=folder / "libvirtd.log", env=env)

    def start(self) -> None:
        super().start()
        wait_until(lambda: self.virsh("uri", expect=None).returncode == 0, "libvirtd", timeout=120)

    def __exit__(self, *_: object) -> None:
        self.kill()
        for file in (self.folder / "run/libvirt/qemu/run").glob("*.pid"):
            with suppress(ValueError, OSError):
                os.kill(int(file.read_text()), signal.SIGKILL)

    def virsh(self, *words: object, **options: Any) -> Result:
        return run("virsh", "--quiet", "--connect", self.uri, *words, **options)

    def boot(self, name: str, *disks: Path) -> None:
        (file := self.folder / f"{name}.xml").write_text(domain_text(name, disks, self.console(name)))
        self.virsh("define", file)
        self.virsh("start", name)

    def console(self, name: str) -> Path:
        return self.folder / f"{name}.console"

    def assert_works(self, name: str) -> None:
        """The guest of `boot_sector` writes on, and has never had an error or a wrong byte."""
        before = len(self.console(name).read_bytes())
        printed = wait_until(
            lambda: text
            if len(text := self.console(name).read_bytes()) > before + 2 or b"!" in text
            else None,
            f"{name} to write",
            timeout=120,
        )
        if not re.fullmatch(rb"[.B]*", printed):
            raise AssertionError(f"{name} printed {printed.strip(b'.B')[:20]!r}")

    def sources(self, name: str, *options: str) -> list[str]:
        """What each of its disks is on."""
        found = xml.fromstring(self.virsh("dumpxml", name, *options).stdout).findall("devices/disk/source")
        return [source.get("file") or source.get("dev") or source.get("name") or "" for source in found]
