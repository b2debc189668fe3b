"""Which device `varve attach` takes for an export. test_guests.py has the kernel's real devices."""

import os
import re
from pathlib import Path

import pytest

from lab.harness.programs import VARVE, Background, MiB, wait_until

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or Path("/sys/module/nbd").exists(),
    reason="it needs root for a stand-in of /sys/block, and must make no real device",
)


@pytest.fixture
def attach(folder):
    """Runs it where /sys/block shows one device: the live g/v."""
    (device := folder / "block/nbd7").mkdir(parents=True)
    (device / "backend").write_text("varve/g/v\n")
    (device / "size").write_text(f"{16 * MiB // 512}\n")
    script = 'mount --bind "$0" /sys/block && exec "$@"'

    def start(socket):
        command = (VARVE, "attach", "g/v", "--connect", f"unix:{socket}")
        log = folder / f"attach{len(list(folder.glob('attach*')))}.log"
        return Background("unshare", "--mount", "sh", "-c", script, device.parent, *command, log=log)

    return start


def wait_for_words(program, pattern):
    return wait_until(lambda: re.search(pattern, program.log.read_text()), pattern)


def test_a_past_moment_is_never_offered_to_the_live_device(lab, folder, attach):
    lab.create_group("g")
    host = lab.protect("g/v")
    servers = lab.serve("g@latest"), *(lab.serve("g@latest", "--writable") for _ in range(2))
    for server in servers:
        with attach(server.address) as past:
            assert past.process.wait(60) == 1
            assert "modprobe nbd" in past.log.read_text() and "nbd7" not in past.log.read_text()

    # What the socket leads to changes under a running attach.
    (link := folder / "socket").symlink_to(folder / "nothing")
    with attach(link) as live:
        wait_for_words(live, "may be waiting")
        assert "nbd7" not in live.log.read_text()
        labels = set()
        for server in (host, *servers):
            link.unlink()
            link.symlink_to(server.address)
            if server is host:
                wait_for_words(live, "(?m)^/dev/nbd7$")
                continue
            refusal = r"now serves (varve-past/g/v@\w+)"
            labels = wait_until(
                lambda: (now := set(re.findall(refusal, live.log.read_text()))) > labels and now, "a refusal"
            )
        assert len(labels) == 3
