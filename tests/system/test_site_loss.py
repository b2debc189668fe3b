"""The site is lost while each group is in another state, and docs/disaster.md is followed there and back."""

import json
import os
import random
import re
import signal
from contextlib import suppress

import nbd
import psutil
import pytest

from lab.harness.programs import KiB, MiB, wait_until

GROUPS = ("copying", "filling", "resized", "gap", "retired", "rolling")
SIZE = 4 * MiB
CHECKED_BEHIND = 96 * MiB  # So large a disk needs a pin for its check.


class Site:
    """A standby and a plan, on one host."""

    def __init__(self, first, folder, *onto):
        folder.mkdir()
        self.first, self.folder, self.socket = first, folder, first.sockets / folder.name
        self.standby = ("standby", "--all", "--to", folder / "standby", "--from-store", first.kit, *onto)
        splitter = f'exec varve protect --state {folder}/state --listen "unix:$VARVE_SOCKET" "$@"'
        groups = "".join(f'[[group]]\nname = "{group}"\n' for group in GROUPS)
        (folder / "plan.toml").write_text(
            f'kit = "{first.kit}"\nstandby = "standby"\nsocket = "{self.socket}"\n'
            f"protect = 'echo $$ > {folder}/pid; {splitter}'\n{groups}"
        )

    def fail_over(self, lab):
        said = lab.varve("adopt", "--yes", "--fence").stdout
        for command in re.findall(r"^  varve (volume retire .*)", said, re.M):
            lab.varve(*command.split(), "--yes")
        resume = ()
        for command in re.findall(r"^  varve (rollback .*)", said, re.M):
            assert command in self.recover(lab, expect=1)["error"]
            lab.wait("rolling", "checked")
            lab.varve(*command.split(), "--yes")
            resume = ("--resume", "rolling")
        assert [each["result"] for each in self.recover(lab, *resume)["groups"]] == ["up"] * len(GROUPS)

    def recover(self, lab, *more, expect=0):
        words = ("recover", self.folder / "plan.toml", "--report", lab.fresh_path("report"), *more)
        return lab.json(*words, config=lab.host_config, expect=expect)

    def client(self, group):
        client = nbd.NBD()
        client.connect_uri(f"nbd+unix:///{group}/v?socket={self.socket}")
        return client

    def differing(self, due):
        def content(client):
            return b"".join(client.pread(MiB, at) for at in range(0, client.get_size(), MiB))

        return [group for group in GROUPS if content(self.client(group)) != due[group]]

    def stop(self, how=signal.SIGTERM):
        with suppress(FileNotFoundError, psutil.NoSuchProcess):
            splitter = psutil.Process(int((self.folder / "pid").read_text()))
            (self.folder / "pid").unlink()
            splitter.send_signal(how)
            wait_until(lambda: splitter.status() == psutil.STATUS_ZOMBIE, "the splitter's end")


@pytest.mark.long
def test_the_runbook_keeps_every_shipped_write_whatever_was_going_on(make_lab, folder, request):
    chance = random.Random(int(os.environ.get("VARVE_SEED", "1")))
    a = make_lab(store_latency="2ms-10ms", store_list_delay="0s", set="node.upload_cache=0")
    due = {group: bytearray(chance.randbytes(SIZE)) for group in GROUPS}
    due["copying"] += bytes(CHECKED_BEHIND - SIZE)

    def write(client, group):
        for _ in range(5):
            at, content = chance.randrange(len(due[group]) - 8 * KiB), chance.randbytes(8 * KiB)
            client.pwrite(content, at)
            due[group][at : at + len(content)] = content
        client.shutdown()

    a.create_group("empty")
    hosts = {}
    for group in GROUPS:
        a.create_group(group)
        a.primary(f"{group}/v").write_bytes(due[group])
        hosts[group] = a.protect(f"{group}/v")
    leaving = a.protect("retired/w", size=MiB)
    b = Site(a, folder / "b")
    request.addfinalizer(lambda: b.stop(signal.SIGKILL))
    standby = a.start_varve(*b.standby, "--every=200ms")

    before = a.bookmark("rolling", "before")
    (client := hosts["rolling"].client("rolling/v")).pwrite(chance.randbytes(SIZE), 0)
    client.shutdown()
    a.varve("volume", "resize", "resized/v", "6MiB")
    due["resized"] += bytes(2 * MiB)
    leaving.stop()
    a.varve("volume", "retire", "retired/w", "--yes")
    (added := a.primary("copying/w")).write_bytes(chance.randbytes(16 * MiB))
    places = ("--config", a.host_config, "--state", folder / "added", "--listen", f"unix:{a.sockets}/added")
    hosts["added"] = a.start_varve("protect", *places, "--copy-rate=10KB/s", f"copying/w={added}")
    wait_until(lambda: len(a.group("copying")["volumes"]) == 2, "the added volume")
    for group in GROUPS[:-1]:
        write(hosts[group].client(f"{group}/v"), group)
    for group in GROUPS[1:]:
        a.wait(group, "shipped")

    hosts["gap"].stop()
    a.primary("gap/v").write_bytes(chance.randbytes(4 * SIZE))
    places = ("--config", a.host_config, "--state", folder / "gap", "--listen", f"unix:{a.sockets}/gap")
    slowly = ("--copy-rate=10KB/s", "--supersede=2200-01-01T00:00:00Z")
    hosts["gap"] = a.start_varve("protect", *places, *slowly, f"gap/v={a.primary('gap/v')}")
    wait_until(lambda: a.group("gap")["gaps"], "the gap")
    a.set_store(bandwidth="200KB/s")
    hosts["filling"].stop()
    a.primary("filling/v").unlink()
    a.protect("filling/v", holds="filling@latest", fill=True, wait=False).kill()
    hosts["rollback"] = a.start_varve("rollback", before, "--yes", "--no-undo-check")
    wait_until(lambda: "rollback" in a.varve("group", "show", "rolling").stdout, "the rollback")
    hosts["rolling"].kill()
    a.set_store(bandwidth="400MB/s")

    def is_all_shipped():
        shown = a.varve(*b.standby, "--status", "--json", expect=None).stdout
        warnings = {each["group"]: str(each.get("warnings")) for each in json.loads(shown)["groups"]}
        is_current = (b.folder / "standby/copying/v.img").read_bytes() == due["copying"]
        return is_current and "rollback" in warnings["rolling"] and "later one" in warnings["gap"]

    wait_until(is_all_shipped, "the standby to see every state", timeout=180, pause=0.5)
    for host in hosts.values():
        host.kill()
    a.kill(*a.names("node"), *a.names("etcd"))
    assert not b.recover(a, "--test", expect=None)["passed"]

    b.fail_over(second := make_lab(kit=a.kit))
    assert b.differing(due) == []
    standby.stop()

    home = Site(a, folder / "home", *(f"--onto={group}/v={a.primary(f'{group}/v')}" for group in GROUPS))
    request.addfinalizer(lambda: home.stop(signal.SIGKILL))
    with a.start_varve(*home.standby, "--every=200ms"):
        for group in GROUPS:
            write(b.client(group), group)
        b.stop()
        for group in (*GROUPS, "empty"):
            second.wait(group, "shipped")
    second.kill(*second.names("node"), *second.names("etcd"))
    assert not any(each.get("warnings") for each in a.json(*home.standby, "--once")["groups"])
    home.fail_over(make_lab(kit=a.kit))
    assert home.differing(due) == []
