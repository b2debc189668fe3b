"""Each release's stored data opens in this one. tests/fixtures/capture.py makes a release's fixture."""

import json
import os
import re
import shutil
import tarfile
import tomllib
from base64 import b64decode
from pathlib import Path

import pytest

from lab.harness.exports import NbdServer
from lab.harness.programs import VARVE, run
from tests.fixtures.capture import BUCKET, DISKS, OPTIONS, Etcd, digest, with_hooks

ROOT = Path(__file__).parents[2]
FIXTURES = sorted(ROOT.glob("tests/fixtures/*.tar.xz"))

NEED_NOT_OPEN = {
    "strays/GROUP/FIRST-LAST-TAG",  # stored_strays_test.cc holds one, and opens it.
    "GROUP@VOLUME.pending-kept-OFFSET-SUM",  # Plain bytes for an operator, which no program reads.
    "doctor/verify",  # Its uploads are never completed.
    ".varve-restore/progress",  # A restore that cannot read it starts from the beginning.
    "catalogues/TAG/SEQUENCE-old",  # No point needs it, and the lab's store never causes one.
    "etcd/members",  # It would send the nodes to the captured lab's etcd. scripts/layouts guards it.
    "etcd/went-back",  # No node would use the fixture's etcd.
    "roll-call/question",  # These two last for seconds.
    "roll-call/answer",
    "mirror/notes/SEQUENCE",  # These two lie in a second bucket, and no point needs them.
    "mirror/moved",
    "mirror/kept/GROUP/SEQUENCE-SINCE",  # It lies there too, and is a catalogue like those that are held.
    "upgrade/VERSION/nodes/NAME",  # Only the release that wrote these three reads them.
    "upgrade/VERSION/groups/NAME",
    "successor-door",
    "nodes",  # It would send a splitter to the captured lab's nodes, and is only a list of addresses.
    "moving",  # It lasts while `adopt` moves to a mirror, and is only a list of names.
    "moving-turn",  # It lasts while a node ends such a move.
    "locks/bucket",  # Any other text makes a pass renew every lock. The lab's store has no versions.
    "collection/kept/packs/ID",  # These two say all by being there.
    "revocations-doubt",
    "UUID.vm-lock",  # It is empty.
    "etcd/receipt",  # Random bytes, which only their writer compares.
    "jobs/running/ID",  # The same record as in jobs/ended.
    "webhook/target",  # It would send the nodes to the captured lab's receiver. scripts/layouts guards both.
    "webhook/progress",
    "expiries/web/NODE",  # A hint, which its writer puts right within seconds.
    "catalogues/TAG/points",  # No point needs it, and it takes a list of some 80,000 thinned points.
}


def documented_names():
    """From the first column of each table of keys or files."""
    for page in ROOT.glob("docs/format/*.md"):
        for table in re.findall(r"^\| (?:Key|File) \|.*\n((?:\|.*\n)+)", page.read_text(), re.MULTILINE):
            for row in table.splitlines():
                yield from (name for name in re.findall(r"`(.+?)`", row.split("|")[1]) if "--" not in name)


def names_in(archive):
    """Its keys in etcd and in the bucket, and the files of its nodes, its splitter and its fill."""
    with tarfile.open(archive) as tar:
        for key in json.load(tar.extractfile("facts.json"))["etcd"]["values"]:
            yield b64decode(key).decode().removeprefix("varve/")
        for file in filter(tarfile.TarInfo.isfile, tar):
            if found := re.fullmatch(r"store/objects/varve/(.+)\+object", file.name):
                yield found[1]
            elif re.match(r"node\d|splitter|fill/state", file.name):
                yield Path(file.name).name


def test_the_fixtures_hold_every_kind_of_key_and_file():
    kinds = {name: re.sub(r"[A-Z]+|\\\*", "[^/]+", re.escape(name)) for name in documented_names()}
    held = {name for archive in FIXTURES for name in names_in(archive)}
    missing = {kind for kind, form in kinds.items() if not any(re.fullmatch(form, name) for name in held)}
    assert missing == NEED_NOT_OPEN, "make capture.py produce these, and add a fixture"
    assert not {name for name in held if not re.fullmatch("|".join(kinds.values()), name)}, "document these"


def test_every_key_in_the_source_is_documented():
    named = re.compile(
        r'\b(?:k\w*(?:Key|Prefix) =|\w+_key\([^()]*\) \{\s*return)[^";]*"(?!unix:)([a-z][^"{]*)'
    )
    keys = {key for source in ROOT.glob("src/**/*.[ch]*") for key in named.findall(source.read_text())}
    assert {"groups/", "node-changes", "pins/"} <= keys
    documented = list(documented_names())
    assert not {key for key in keys if not any(name.startswith(key) for name in documented)}


class OldEstate:
    """A lab on a fixture's disks, with nothing but etcd running yet."""

    def __init__(self, archive, make_lab, folder):
        self.folder = folder
        shutil.unpack_archive(archive, folder)
        self.facts = json.loads((folder / "facts.json").read_text())
        # Then its last bookmark was made while a host was still comparing its disk after a crash.
        self.was_rechecking = (folder / "splitter/g@v.note.overwritten").exists()
        self.kit = folder / "configs/recovery-kit.toml"
        key = tomllib.loads(self.kit.read_text())["store"]["encryption_key"]
        settings = [OPTIONS["set"], f"store.encryption_key={key}"]
        self.lab = lab = make_lab(**OPTIONS | {"set": settings})
        lab.kill(*DISKS)
        Etcd(lab).replace_with(self.facts["etcd"])
        for name in DISKS:
            shutil.rmtree(lab.data_dir(name))
            shutil.move(folder / name, lab.data_dir(name))

    def assert_points(self, from_store, but=()):
        for point, images in self.facts["points"].items():
            if point.split("@")[1] not in but:
                restored = self.lab.fresh_path("restore")
                unproven = point == "g@unshipped" and self.was_rechecking
                self.lab.try_restore(point, restored, from_store, unproven=unproven, expect=0)
                assert {image.name: digest(image) for image in restored.glob("*.img")} == images, point

    def read_the_store_alone(self):
        lab = self.lab
        lab.start("store")
        self.assert_points(from_store=True, but=("unshipped", "lost"))
        store = tomllib.loads(lab.kit.read_text())["store"]
        old_kit = [f"--set=store.{name}={store[name]}" for name in ("url", "access_key", "secret_key")]
        old_kit += ["--from-store", self.kit]
        lab.varve("restore", f"lapsed@{self.facts['in_gap']}", "--to", self.folder / "x", *old_kit, expect=4)
        if (self.folder / "standby").exists():
            kept = lab.json("standby", "adopted", "--once", "--to", self.folder / "standby", *old_kit)
            assert kept["groups"][0]["moved_bytes"] == 0
        groups = {group["name"] for group in lab.json("group", "list", *old_kit)}
        assert groups == {"lapsed"} | {point.split("@")[0] for point in self.facts["points"]}

    def read_the_configs(self):
        configs = self.folder / "configs"
        ours = f"--set=cluster.nodes={self.lab.process('node1')['address']}"
        store = tomllib.loads(self.lab.kit.read_text())["store"]
        our_store = [f"--set=store.{name}={store[name]}" for name in ("url", "access_key", "secret_key")]
        for name in ("node1", "etcd1"):
            renew = ("credentials", "renew", configs / f"{name}.toml", ours, *our_store)
            self.lab.varve(*renew, config=configs / "cluster.toml")
        for name in ("admin", "hooks"):
            renew = ("credentials", "renew", configs / f"{name}.toml")
            refusal = self.lab.varve(*renew, config=self.lab.root / "cluster.toml", expect=2).stderr
            assert "not from this cluster" in refusal

    def start_the_cluster(self):
        lab = self.lab
        for name in ("node1", "node2", "node3", "node4"):
            lab.start(name)
        assert "was removed" in lab.lab("start", "node5", expect=1).stderr
        self.assert_points(from_store=False, but=("lost",))
        if self.was_rechecking:
            lab.try_restore("g@unshipped", lab.fresh_path("refused"), expect=4)
        status = lab.json("status")
        assert [node["name"] for node in status["nodes"] if node["state"].startswith("drain")] == ["node4"]
        assert status["drills"]["g"]["passed"] and any("damage" in each for each in status["warnings"])
        assert any(each["revoked"] for each in lab.json("credentials", "list"))
        assert "create-group" in lab.varve("audit").stdout
        assert lab.json("volume", "list", "shapes")[0]["host"] == "heir"
        collection = lab.json("gc")
        assert collection["pins"] >= 1 and collection["problems"]
        lab.varve("node", "remove", "node4")

    def carry_on(self):
        lab = self.lab
        lab.stopped.add("node4")
        lab.kill("store")
        shutil.copytree(self.folder / "lost", lab.data_dir("store") / BUCKET, dirs_exist_ok=True)
        lab.start("store")
        shutil.move(self.folder / "v.img", lab.primary("g/v"))
        hooks = with_hooks(lab, freeze=":", thaw=f"touch {self.folder}/thawed")
        host = lab.protect("g/v", state=self.folder / "splitter", config=hooks)
        assert "damaged" not in host.log.read_text() and (self.folder / "thawed").exists()
        for group in ("g", "shapes"):
            lab.wait(group, "shipped")
        lab.varve("check", "--read-data")
        assert not lab.json("gc")["problems"]
        lab.varve("check", "--read-data")
        self.assert_points(from_store=True)
        newest = digest(lab.restore("g@latest", from_store=True) / "v.img")
        assert newest == self.facts["points"]["g@unshipped"]["v.img"]
        host.stop()

    def finish_the_fill(self):
        """Its target is a copy, so the splitter asks. If it had ended, it is protected as it is."""
        lab, folder = self.lab, self.folder / "fill"
        address = lab.sockets / "fill"
        protect = (VARVE, "protect", f"--listen=unix:{address}")
        process = {"cwd": folder, "env": lab.env_with(lab.host_config)}
        if not (folder / "state/plan").exists():  # It is a splitter's, whose map does not speak of a copy.
            assert (
                "half filled" in run(*protect, "--state=state", "filled/v=v.img", expect=2, **process).stderr
            )
            return
        protect += ("--state=new", "--supersede=2200-01-01T00:00:00Z", "g/v=/proc/self/cwd/v.img")
        said = run(*protect, "--finish-fill=state", expect=2, **process).stderr
        if "has ended" not in said:
            assert "at a terminal" in said
            protect += ("--finish-fill=state",)
        keyboard, terminal = os.openpty()
        os.write(keyboard, b"y\n")
        with NbdServer(*protect, address=address, volumes=[], log=folder / "log", stdin=terminal, **process):
            lab.wait("g", "filled")
        os.close(keyboard)
        os.close(terminal)
        first = (lab.restore("g@first") / "v.img").read_bytes()
        filled = (folder / "v.img").read_bytes()
        assert (
            filled
            == first[:100] + b"flushed" + first[107:]
            == (lab.restore("g@latest") / "v.img").read_bytes()
        )

    def collect_what_was_hollowed(self):
        lab, bucket = self.lab, self.lab.data_dir("store") / BUCKET
        assert list(bucket.glob("packs/*.1+object")) and list(bucket.glob("hollowed/*"))
        lab.varve("group", "delete", "thinned", "--yes")
        lab.varve("gc")
        assert not list(bucket.glob("hollowed/*"))
        lab.varve("check", "--read-data")


@pytest.mark.long
@pytest.mark.parametrize("archive", FIXTURES, ids=lambda path: path.name)
def test_an_earlier_estate_carries_on(archive, make_lab, folder):
    old = OldEstate(archive, make_lab, folder / "old")
    old.read_the_store_alone()
    old.read_the_configs()
    old.start_the_cluster()
    old.carry_on()
    old.finish_the_fill()
    old.collect_what_was_hollowed()
