"""What a host disputes of old history is refused like a gap, also to those who are already reading it."""

import struct
import time

import nbd

from lab.harness.programs import BIN, wait_until


def test_a_served_moment_ends_when_it_is_withheld(lab, folder):
    step, nodes = folder / "step", lab.names("node")
    step.write_bytes(bytes(8))
    stepped = lab.env | {"LD_PRELOAD": str(BIN / "clock-step.so"), "VARVE_CLOCK_STEP": str(step)}
    lab.kill(*nodes)
    for node in nodes:
        lab.start(node, env=stepped)
    lab.create_group("g")
    host = lab.protect("g/v")
    host.stop()
    time.sleep(1)
    with lab.primary("g/v").open("r+b") as primary:
        primary.write(b"behind its back")
    time.sleep(1)
    lab.bookmark("g", "mark")
    with step.open("r+b") as file:
        file.write(struct.pack("q", 25 * 3600))
    later = time.strftime("%FT%T", time.gmtime(time.time() + 24 * 3600))
    wait_until(lambda: lab.group("g").get("time", "") > later, "a day to pass")
    client = lab.serve("g@mark").client("g/v")
    client.pread(4096, 0)

    def is_refused():
        try:
            client.pread(4096, 0)
        except nbd.Error:
            return True

    host.options["env"] = host.options["env"] | {
        name: stepped[name] for name in ("LD_PRELOAD", "VARVE_CLOCK_STEP")
    }
    host.start()
    wait_until(is_refused, "its reads to fail")
    assert "--unproven" in lab.try_restore("g@mark", folder / "images", expect=4).stderr
