"""Upkeep beside the bucket, the store's own checksums, and lifecycle rules."""

from lab.harness.exports import free_port
from lab.harness.programs import MiB, wait_until
from lab.harness.upkeep import start_upkeep_node


def causes(lab):
    return {entry["cause"] for entry in lab.json("status", expect=None)["attention"]}


def test_an_upkeep_node_is_used_while_it_runs_and_missed_when_it_does_not(make_lab):
    address = f"127.0.0.1:{free_port()}"
    lab = make_lab(store_latency="2ms-10ms", set=f"store.upkeep_node={address}")
    with start_upkeep_node(lab, address):
        lab.create_group("g", keep_all="1s", keep="none")
        host = lab.protect("g/v", size=8 * MiB)
        for size in ("8MiB", "4MiB"):  # At the default prices, no node of the site rewrites a half-dead pack.
            lab.load(host, bytes=size, data="random", sizes="64KiB", align=65536).wait()
            lab.wait("g", "shipped")
        packs = lab.data_dir("store") / "objects/varve/packs"
        wait_until(lambda: list(packs.glob("*.1+object")), "a hollowed pack")
        assert causes(lab) == set()
    lab.load(host, bytes="8MiB", data="random", sizes="64KiB", align=65536).wait()
    wait_until(lambda: "upkeep-node-unused" in causes(lab), "the warning", pause=0.5)
    lab.wait("g", "shipped")
    image = lab.restore("g@latest") / "v.img"
    assert image.read_bytes() == lab.primary("g/v").read_bytes()
    lab.varve("check", "--read-data")


def test_the_warning_goes_once_the_upkeep_node_answers(make_lab):
    address = f"127.0.0.1:{free_port()}"
    lab = make_lab(store_latency="2ms-10ms", store_errors=0, set=f"store.upkeep_node={address}")
    lab.create_group("g")
    lab.protect("g/v", size=MiB)
    lab.wait("g", "shipped")
    lab.varve("gc")
    assert "upkeep-node-unused" in causes(lab)
    with start_upkeep_node(lab, address):
        wait_until(lambda: "upkeep-node-unused" not in causes(lab), "the warning's end", pause=0.5)


def test_an_upkeep_node_heeds_revocations_from_before_and_after_its_start(make_lab):
    lab = make_lab(store_latency="2ms-10ms")
    address = f"127.0.0.1:{free_port()}"
    for name in ("before", "after", "trusted"):
        words = ("node", "add", name, f"127.0.0.1:{free_port()}", "--out", lab.dir / f"{name}.toml")
        lab.varve(*words, config=lab.root / "cluster.toml")

    def is_refused(name):
        ask = ("credentials", "list", "--set", f"cluster.nodes={address}")
        return "revoked" in lab.varve(*ask, config=lab.dir / f"{name}.toml", expect=None).stderr

    lab.varve("credentials", "revoke", "before", "--yes")
    with start_upkeep_node(lab, address):
        assert is_refused("before")
        lab.varve("credentials", "revoke", "after", "--yes")
        wait_until(lambda: is_refused("after"), "a refusal")
        assert not is_refused("trusted")


def test_the_scrub_has_the_store_verify_packs_and_so_finds_rot(make_lab):
    lab = make_lab(store_latency="2ms-10ms")
    lab.create_group("g", keep_all="1s", keep="none")
    lab.load(lab.protect("g/v", size=MiB), bytes="1MiB", data="random", sizes="64KiB", sequential=1).wait()
    wait_until(lambda: lab.json("status")["scrub"]["verified_by_store_bytes"], "the scrub", pause=0.5)
    assert "had the store verify" in lab.varve("status").stdout
    packs = lab.data_dir("store") / "objects/varve/packs"
    pack = max(packs.iterdir(), key=lambda path: path.stat().st_size)
    with pack.open("r+b") as file:
        file.seek(100)
        file.write(b"rotten")
    wait_until(lambda: not pack.exists() or b"rotten" not in pack.read_bytes(), "healing")
    lab.varve("check", "--read-data")


def test_doctor_and_status_name_a_rule_that_expires_history(make_lab, plain_minio, bucket_of):
    lab = make_lab(**plain_minio)
    lab.create_group("g")
    rules = bucket_of(lab).LifecycleConfiguration()
    rule = {"ID": "tidy", "Status": "Enabled", "Filter": {"Prefix": ""}}
    rules.put(
        LifecycleConfiguration={"Rules": [rule | {"NoncurrentVersionExpiration": {"NoncurrentDays": 30}}]}
    )
    assert "tidy" not in lab.varve("doctor", config=lab.kit, expect=None).stdout
    rules.put(LifecycleConfiguration={"Rules": [rule | {"Expiration": {"Days": 30}}]})
    assert "'tidy' deletes objects after 30 days" in lab.varve("doctor", config=lab.kit, expect=1).stdout
    lab.kill(*lab.names("node"))
    for node in lab.names("node"):
        lab.start(node)
    wait_until(lambda: "lifecycle-rule" in causes(lab), "the alarm", pause=0.5)
