"""Each cause shows on every surface, with since when and what to do, and goes when it is mended."""

import json
import random
import re
import time
from datetime import datetime

import pytest
from selenium.webdriver.common.by import By

from lab.harness.programs import MiB, wait_until
from lab.harness.web import Console, get, open_browser


class Surfaces(Console):
    """All that an operator looks at. The console is open at node3, on the overview."""

    def __init__(self, lab, browser):
        super().__init__(lab, browser)
        self.lab = lab
        self.token = lab.varve("token").stdout.strip()
        self.enter("token", self.token)
        self.see("Groups protected")

    def metrics(self):
        return get(self.lab, "/metrics", self.token)[1].decode()

    def line(self, cause):
        return next((each for each in self.lab.json("status")["attention"] if each["cause"] == cause), None)

    def show(self, cause, state, began):
        """The cause arose after `began`, and gives the group g that state."""
        line = wait_until(lambda: self.line(cause), cause)
        assert began - 3 <= datetime.fromisoformat(line["since"]).timestamp() <= time.time()
        wait_until(lambda: self.lab.group("g")["state"] == state, state)
        line = self.line(cause)
        assert self.lab.varve("status").stdout.startswith("NEEDS ATTENTION")
        for command in ("status",), ("doctor",):
            assert line["remedy"] in self.lab.varve(*command, expect=None).stdout
        assert not self.lab.json("doctor", expect=1)["healthy"]
        metrics = self.metrics()
        assert re.search(rf'^varve_attention_since_timestamp_seconds{{cause="{cause}"', metrics, re.M)
        assert f'varve_group_state{{group="g",state="{state}"}} 1' in metrics
        assert f'varve_group_protected{{group="g"}} {int(state == "protected")}' in metrics
        for text in line["remedy"].replace("`", ""), "Since 20":
            self.see(text, f"[data-cause={cause}]")
        return line

    def is_clear(self):
        return (
            self.lab.json("status")["attention"] == []
            and self.lab.group("g")["state"] == "protected"
            and "varve_attention_since" not in self.metrics()
        )

    def show_nothing(self):
        """Each look asks the nodes anew, so one surface can be clear before the next."""
        wait_until(self.is_clear, "all to be mended")
        self.wait(lambda: not self.browser.find_elements(By.CLASS_NAME, "concern"))


@pytest.fixture
def surfaces(lab, folder):
    lab.create_group("g")
    with open_browser(folder / "browser") as browser:
        yield Surfaces(lab, browser)


def test_a_killed_stopped_or_revoked_splitter(lab, surfaces):
    config, state = lab.dir / "db7.toml", lab.fresh_path("host")
    lab.varve("enrol", "host", "db7", "--out", config, config=lab.root / "cluster.toml")
    lab.create_group("h")
    for cause, end in {
        "splitter-silent": lambda host: host.kill(),
        "splitter-stopped": lambda host: host.stop(),
        "splitter-revoked": lambda _: lab.varve("credentials", "revoke", "db7", "--yes"),
    }.items():
        host = lab.protect("g/v", "h/v", config=config, state=state)
        surfaces.show_nothing()
        began = time.time()
        end(host)
        wait_until(lambda: lab.group("h")["state"] == "no-splitter", "the other group's leader to notice")
        line = surfaces.show(cause, "no-splitter", began)
        assert (line["subjects"], line["groups"]) == (["db7"], ["g", "h"])
        assert lab.group("g")["volumes"][0]["splitter"] == cause.removeprefix("splitter-")


def test_a_store_outage_has_a_deadline_and_an_emptied_bucket_is_told_apart(lab, surfaces, bucket_of):
    load = lab.load(lab.protect("g/v"), rate="500KB/s", duration="10m")
    surfaces.show_nothing()
    began = time.time()
    lab.set_store(errors=1)
    assert surfaces.show("store-failing", "not-shipping", began)["deadline"]
    surfaces.see("Journals slow hosts in", "#attention")
    group = lab.group("g")
    assert group["full_in_seconds"] > 0 and group["drained_in_seconds"] is None
    assert "varve_group_full_in_seconds" in surfaces.metrics()
    lab.set_store(errors=0, list_delay="0s")
    surfaces.show_nothing()
    load.finish()
    lab.wait("g", "shipped")

    bucket, began = bucket_of(lab), time.time()
    proofs = [
        each for each in bucket.objects.all() if each.key.startswith("owners/") or "/stamp-" in each.key
    ]
    labels = {each.key: each.get()["Body"].read() for each in proofs}
    bucket.objects.all().delete()
    surfaces.show("bucket-emptied", "not-shipping", began)
    for key, body in labels.items():
        bucket.put_object(Key=key, Body=body)
    wait_until(lambda: not surfaces.line("bucket-emptied"), "the bucket to be known again")


def test_a_failed_collection_shows_until_one_succeeds_by_itself(lab, surfaces, bucket_of):
    lab.protect("g/v")
    lab.wait("g", "shipped")
    lab.set_store(errors=0, list_delay="0s")
    bucket, began = bucket_of(lab), time.time()
    proofs = [each for each in bucket.objects.all() if each.key.startswith(("owners/", "catalogues/roster/"))]
    kept = {each.key: each.get()["Body"].read() for each in proofs}
    # All at once, since the nodes put one back for as long as another is left.
    bucket.delete_objects(Delete={"Objects": [{"Key": key} for key in kept]})
    error = lab.varve("gc", expect=1).stderr
    assert surfaces.show("collection-failing", "not-shipping", began)["detail"] in error
    for key, body in kept.items():
        bucket.put_object(Key=key, Body=body)
    surfaces.show_nothing()


def test_a_failed_verify_shows_until_it_is_repaired(lab, surfaces, bucket_of):
    lab.protect("g/v", size=MiB).client("g/v").pwrite(random.randbytes(MiB), 0)
    lab.wait("g", "shipped")
    lab.set_store(errors=0, list_delay="0s")
    began = time.time()
    max(bucket_of(lab).objects.all(), key=lambda found: found.size).delete()
    lab.varve("verify", "g", expect=6)
    assert surfaces.show("verify-failed", "verify-failed", began)["subjects"] == ["g/v"]
    lab.varve("verify", "g", "--repair")
    assert not surfaces.line("verify-failed") and lab.group("g")["state"] == "protected"


def test_encryption_pins_its_last_clean_moment_through_an_outage_and_a_failover(lab, surfaces):
    def fail_over():
        leader = lab.group("g")["leader"]
        lab.kill(leader)
        wait_until(lambda: lab.group("g").get("leader") not in (None, leader), "another leader")
        lab.start(leader)

    def encrypt():
        lab.load(host, bytes="2MB", data="random", sequential=1).wait()

    lab.varve("group", "set", "g", "--keep-all", "1s", "--keep", "none", "--yes")
    host = lab.protect("g/v", size=8 * MiB)
    plain = b"A line of a ledger.\n".ljust(32) * (8 * MiB // 32)
    host.client("g/v").pwrite(plain, 0)
    lab.varve("volume", "dismiss", "g/v", "--yes", expect=1)
    fail_over()
    lab.set_store(errors=1)
    began = time.time()
    encrypt()
    line = surfaces.show("encryption-suspected", "not-shipping", began)
    moment = lab.group("g")["volumes"][0]["last_clean"]
    assert line["subjects"] == ["g/v"] and moment in line["detail"]
    assert moment in lab.varve("volume", "list", "g").stdout
    surfaces.open("#/group/g")
    surfaces.see("Pick the moment before")
    surfaces.see("encryption-suspected running")
    surfaces.enter("point", line["detail"].split()[-1])
    surfaces.see(f"{moment} can be restored", "#answer")
    surfaces.open("#/")

    lab.set_store(errors=0, list_delay="0s")
    fail_over()
    host.client("g/v").pwrite(plain.upper(), 0)
    encrypt()
    time.sleep(1)
    lab.wait("g", "shipped")
    lab.varve("gc")
    assert lab.json("volume", "list", "g")[0]["last_clean"] == moment
    assert (lab.restore(f"g@{moment}", from_store=True) / "v.img").read_bytes() == plain

    operator = lab.dir / "operator.toml"
    lab.varve("enrol", "operator", "olga", "--out", operator, config=lab.root / "cluster.toml")
    assert "operator" in lab.varve("volume", "dismiss", "g/v", "--yes", config=operator, expect=1).stderr
    lab.varve("volume", "dismiss", "g/v", "--yes")
    surfaces.show_nothing()
    assert "dismiss-alert" in lab.varve("audit").stdout
    lab.varve("gc")
    lab.try_restore(f"g@{moment}", lab.fresh_path("restore"), expect=5)


def test_a_cluster_whose_bucket_has_been_adopted(lab, surfaces, make_lab):
    lab.protect("g/v")
    lab.wait("g", "shipped")
    successor, began = make_lab(kit=lab.kit), time.time()
    successor.varve("adopt", "--yes", "--fence")
    surfaces.show("fenced", "fenced", began)


def test_doubt_and_a_host_that_is_given_up(lab, surfaces):
    began = time.time()
    host = lab.protect("g/v")
    host.client("g/v").pwrite(b"flushed", 0)
    host.kill()
    lab.kill(*lab.names("node"))
    for node in lab.names("node"):
        lab.start(node)
    line = surfaces.show("doubt", "in-doubt", began)
    lab.varve("give-up", *line["subjects"], "--yes")
    surfaces.show("host-given-up", "no-splitter", began)
    group = lab.group("g")
    assert group["gaps"] == [] and group["unproven"][0]["from"] == line["since"]
    surfaces.browser.get(lab.process("node3")["url"] + "#/group/g")
    surfaces.see("Unproven: acknowledged writes may be missing")


def test_what_dead_nodes_hide_is_unknown_and_not_none(lab, surfaces):
    lab.protect("g/v")
    lab.varve("group", "move", "g", "node1", "node2")
    surfaces.show_nothing()
    began = time.time()
    lab.kill("node1", "node2")
    surfaces.show("no-leader", "unavailable", began)
    assert surfaces.line("node-down")["subjects"] == ["node1", "node2"]
    assert {"gaps", "volumes", "restorable"} <= set(lab.group("g")["unknown"])
    assert re.search(r"Gaps +unknown", lab.varve("group", "show", "g").stdout)
    surfaces.see("g unavailable unknown none unknown unknown unknown unknown", "tbody")
    surfaces.browser.get(lab.process("node3")["url"] + "#/group/g")
    surfaces.see("No leader answers for g", "#attention")
    for title in "Gaps", "Bookmarks":
        surfaces.see(f"{title}\nUnknown.")
    lab.start("node1")
    lab.start("node2")
    surfaces.show_nothing()
    surfaces.see("Gaps\nNone.")


def test_a_download_that_fails_says_why_and_is_audited(lab, bucket_of):
    lab.create_group("g")
    lab.protect("g/v", size=MiB).client("g/v").pwrite(random.randbytes(MiB), 0)
    lab.wait("g", "shipped")
    lab.set_store(errors=0, list_delay="0s")
    max(bucket_of(lab).objects.all(), key=lambda found: found.size).delete()
    for node in lab.names("node"):  # They keep what they have uploaded.
        lab.kill(node)
        lab.start(node)
    status, body = get(lab, "/api/v1/groups/g/images/v?at=latest", lab.varve("token").stdout.strip())
    assert (status, json.loads(body)["exit_code"]) == (500, 6)
    [entry] = [each for each in lab.json("audit") if each["action"] == "read-history-failed"]
    assert entry["detail"].startswith("download g/v@")
