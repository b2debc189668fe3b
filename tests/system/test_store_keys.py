"""Changing the store's keys under a running cluster, and what the recovery kit holds of them."""

import shutil
import tomllib
from pathlib import Path

from lab.harness.programs import wait_until


def secret_of(lab):
    return tomllib.loads(lab.kit.read_text())["store"]["secret_key"]


def replace_in(path, old, new):
    text = Path(path).read_text()
    assert old in text
    Path(path).write_text(text.replace(old, new))


def kit_findings(lab, *arguments, **options):
    findings = lab.json("doctor", *arguments, **options)["findings"]
    return [each["severity"] for each in findings if each["subject"] == "recovery kit"]


def test_a_running_node_takes_up_new_keys(lab):
    lab.create_group("g")
    host = lab.protect("g/v")
    secret = secret_of(lab)
    configs = [node["config"] for node in lab.processes("node")]
    for config in configs:
        replace_in(config, secret, "revoked")
    wait_until(
        lambda: "SignatureDoesNotMatch"
        in lab.varve("wait", "g", "--shipped", "--timeout", "2s", expect=None).stderr,
        "the store to refuse the nodes",
    )
    lab.load(host, bytes="1MB").wait()
    for config in configs:
        replace_in(config, "revoked", secret)
    lab.wait("g", "shipped")
    restored = lab.restore("g@latest", from_store=True) / "v.img"
    assert restored.read_bytes() == lab.primary("g/v").read_bytes()


def test_doctor_tests_the_kit_with_its_own_keys(shared_lab, tmp_path):
    lab = shared_lab
    assert kit_findings(lab) == ["ok"]
    stale = tmp_path / "stale.toml"
    stale.write_text(lab.kit.read_text().replace(secret_of(lab), "revoked"))
    current = ("--set", f"store.secret_key={secret_of(lab)}")
    assert kit_findings(lab, "--kit", stale, *current, config=lab.root / "cluster.toml", expect=1) == [
        "problem"
    ]
    assert kit_findings(lab, "--kit", tmp_path / "absent.toml", expect=1) == ["problem"]


def test_doctor_passes_no_kit_that_lacks_what_the_cluster_has_shipped(lab, make_lab):
    trial = make_lab()
    for each in lab, trial:
        each.create_group("g")
        host = each.protect("g/v")
    lab.wait("g", "shipped")
    host.client("g/v").pwrite(b"later than all of the other cluster's", 0)
    trial.wait("g", "shipped")
    assert kit_findings(lab, "--kit", lab.kit) == ["ok"]
    assert kit_findings(lab, "--kit", trial.kit, expect=1) == ["problem"]
    (typo := lab.fresh_path("kit")).write_text(lab.kit.read_text().replace('/varve"', '/varve/old"'))
    assert kit_findings(lab, "--kit", typo, expect=1) == ["problem"]
    founder = lab.root / "cluster.toml"  # It names the store too.
    assert kit_findings(lab, "--kit", typo, config=founder, expect=1) == ["warning", "problem"]

    objects = trial.data_dir("store") / "objects/varve"
    trial.kill("store")  # The cluster replaces its catalogues at any time.
    shutil.copytree(objects, trial.fresh_path("copy")).rename(objects / "old")
    trial.start("store")
    trial.set_store(errors=0, list_delay="0s")
    host.client("g/v").pwrite(b"later than the copy", 0)
    trial.wait("g", "shipped")
    typo.write_text(trial.kit.read_text().replace('/varve"', '/varve/old"'))
    assert "lacks g@" in trial.varve("doctor", "--kit", typo, expect=1).stdout


def test_temporary_keys_stay_out_of_the_kit(shared_lab, tmp_path):
    lab = shared_lab
    nodes = [f"{node['name']}={node['address']}" for node in lab.processes("node")]
    etcd = [f"--etcd={member['address']}" for member in lab.processes("etcd")]
    made = lab.varve(
        *("cluster", "create", tmp_path / "site", *nodes, *etcd),
        *("--kit", lab.kit, "--set", "store.session_token=short-lived"),
    )
    assert "temporary" in made.stderr
    kit = tmp_path / "site" / "recovery-kit.toml"
    assert set(tomllib.loads(kit.read_text())["store"]) == {"url", "encryption_key", "signing_key"}
    assert "short-lived" in (tmp_path / "site" / "nodes" / "node1" / "node.toml").read_text()
    assert kit_findings(lab, "--kit", kit, expect=1) == ["problem"]
    (beside := kit.with_name("daily.toml")).write_text(lab.admin_config.read_text())
    assert kit_findings(lab, config=beside) == ["warning"]
