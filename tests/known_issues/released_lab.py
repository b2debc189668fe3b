"""A lab that begins on the last release, whose programs scripts/upgrade builds."""

import os
import pathlib
import subprocess
import time

from case_lab import BIN, Lab, MiB

RELEASED = pathlib.Path(os.environ.get("VARVE_RELEASED_BIN", "build/6edc5e47/build/bin")).resolve()


def wait_until(condition, what, seconds=90):
    end = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < end, f"waited in vain for {what}"
        time.sleep(0.01)


class ReleasedLab(Lab):
    programs = RELEASED

    def __init__(self, *options):
        assert (RELEASED / "varve").exists(), "it needs the last release: run scripts/upgrade first"
        super().__init__("--store-latency", "1ms-5ms", "--store-errors", "0", *options)

    def protect_a_volume(self):
        """The host h serves g/v. Later commands run the new release."""
        self.varve("group", "create", "g")
        self.volume = f"g/v={self.primary('v', os.urandom(MiB))}"
        splitter = self.protect("h", self.volume)
        self.varve("wait", "g", "--protected", "--shipped")
        self.programs = BIN
        return splitter

    def restart_node(self, name):
        """As the new release. The lab's own start would wait for it to serve."""
        if self.processes()[name]["pid"]:
            self.kill(name)
        return self.spawn("node", config=f"config/{name}.toml", log=name)

    def begin_upgrade(self):
        """Steps 1 and 2 of docs/upgrade.md."""
        self.restart_node("node1")
        wait_until(lambda: "waits for `varve upgrade`" in self.log("node1"), "node1 to wait")
        command = self.spawn("upgrade", log="upgrade")
        wait_until(lambda: "reload varve-node" in self.log("upgrade"), "the list of what is left")
        return command

    def reload_node(self, name):
        pid = self.processes()[name]["pid"]
        assert self.spawn("node", "prepare", pid, config=f"config/{name}.toml").wait() == 0

    def reload_host(self, *options):
        """Returns the new splitter, whose log is new.log."""
        state, address = self.dir / "h.state", f"unix:{self.dir}/h.sock"
        words = ["protect", "--state", state, "--listen", address, self.volume, "--replace", "--json"]
        standby = self.spawn(*words, *options, config="host.toml", log="new")
        wait_until(lambda: '"exports":' in self.log("new"), "the new splitter to stand by")
        return standby

    def takes_a_write(self, seconds):
        uri = f"nbd+unix:///g/v?socket={self.dir}/h.sock"
        try:
            subprocess.run(
                ["nbdcopy", "--flush", self.primary("data", os.urandom(4096)), uri],
                timeout=seconds,
                check=True,
            )
        except subprocess.TimeoutExpired:
            return False
        return True
