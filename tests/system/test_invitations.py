"""Hosts that join by invitation, and renew themselves."""

import stat
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab.harness.programs import VARVE, run, wait_until


@pytest.fixture(scope="module")
def lab(shared_lab):
    shared_lab.create_group("base")
    shared_lab.protect("base/v")
    return shared_lab


def invite(lab, host, *arguments, **options):
    return lab.varve("invite", host, *arguments, **options).stdout.strip()


def join(lab, token, *arguments, file=None, **options):
    """With no config. Gives the file, and the result."""
    file = file or lab.fresh_path("joined").with_suffix(".toml")
    return file, run(VARVE, "join", token, "-o", file, *arguments, env=lab.env, **options)


def enrol(lab, role, name, *arguments):
    config = lab.dir / f"{name}.toml"
    lab.varve("enrol", role, name, "--out", config, *arguments, config=lab.root / "cluster.toml")
    return config


def is_admitted(lab, config):
    return "accepts these credentials" in lab.varve("doctor", config=config, expect=None).stdout


def certificate_in(config):
    return tomllib.loads(config.read_text())["tls"]["certificate"]


def idle_hosts(lab):
    concerns = [each for each in lab.json("status")["attention"] if each["cause"] == "host-idle"]
    return {host for concern in concerns for host in concern["subjects"]}


def test_a_host_joins_and_needs_attention_until_it_protects_a_volume(lab):
    lab.create_group("db")
    config, _ = join(lab, invite(lab, "db7", "--groups", "db"))
    assert stat.S_IMODE(config.stat().st_mode) == 0o600
    assert "db7" in idle_hosts(lab)
    load = lab.load(lab.protect("db/v", config=config), bytes="1MB")
    load.wait()
    lab.assert_exact(lab.bookmark("db", "b"))
    assert "db7" not in idle_hosts(lab)
    listed = [
        (each["kind"], each["groups"]) for each in lab.json("credentials", "list") if each["name"] == "db7"
    ]
    assert listed == [("certificate", ["db"])]
    deeds = [(each["name"], each["action"]) for each in lab.json("audit")]
    assert ("admin", "invite-host") in deeds and ("db7", "join") in deeds


def test_of_many_who_use_one_token_at_once_only_one_joins(lab):
    token = invite(lab, "once")
    with ThreadPoolExecutor(8) as pool:
        tries = list(pool.map(lambda _: join(lab, token, expect=None), range(8)))
    assert sorted(result.returncode for _, result in tries) == [0] + [1] * 7
    assert all(file.exists() != ("has been used" in result.stderr) for file, result in tries)


def test_a_token_that_has_expired_or_was_revoked_is_refused(lab):
    assert "expired" in join(lab, invite(lab, "late", "--valid", "1ms"), expect=1)[1].stderr
    for key in ("id", "name"):
        made = lab.json("invite", "unwanted")
        lab.varve("credentials", "revoke", made[key], "--yes")
        assert "revoked" in join(lab, made["token"], expect=1)[1].stderr
    assert is_admitted(lab, join(lab, invite(lab, "unwanted"))[0])

    token = invite(lab, "orphan", config=enrol(lab, "admin", "leaver"))
    lab.varve("credentials", "revoke", "leaver", "--yes")
    assert "leaver" in join(lab, token, expect=1)[1].stderr


def test_a_mistake_does_not_use_the_token_up(lab):
    token = invite(lab, "careful")
    for wrong in (token[:-9], token[:40] + token[41:], "varve_join_", "", lab.json("token")["token"]):
        assert token[20:40] not in join(lab, wrong, expect=2)[1].stderr
    join(lab, token, file=lab.dir / "no/such/folder.toml", expect=1)
    join(lab, token, file=lab.host_config, expect=1)
    join(lab, token, "--replace", file=lab.admin_config, expect=2)
    piped = lab.fresh_path("piped")
    run("sh", "-c", 'echo " $1" | "$0" join - -o "$2"', VARVE, token, piped, env=lab.env)
    assert is_admitted(lab, piped)


def test_an_invitation_has_no_more_than_its_maker_and_takes_nobodys_name(lab):
    limited = enrol(lab, "admin", "team-lead", "--groups", "team-*", "base:read")
    assert lab.json("invite", "team1", config=limited)["groups"] == ["team-*"]
    for arguments in (("team2", "--groups", "base"), ("team2", "--groups", "*"), ("host",)):
        lab.varve("invite", *arguments, config=limited, expect=1)
    for name in ("node1", "admin", "founder"):
        lab.varve("invite", name, expect=1)
    for arguments in (("a/b",), ("h", "--valid", "31d"), ("h", "--groups", "g:rollback")):
        lab.varve("invite", *arguments, expect=2)
    lab.varve("invite", "h", config=enrol(lab, "operator", "olga"), expect=1)


def test_a_limited_invitation_does_not_share_a_name_with_another_groups_host(lab):
    limited = enrol(lab, "admin", "dev-lead", "--groups", "dev-*")
    invite(lab, "promised", "--groups", "base")
    wait_until(lambda: lab.varve("invite", "promised", config=limited, expect=None).returncode, "a refusal")

    earlier = invite(lab, "wanted", config=limited)
    assert is_admitted(lab, join(lab, invite(lab, "wanted", "--groups", "base"))[0])
    assert "does not manage" in join(lab, earlier, expect=1)[1].stderr

    for _ in range(2):
        assert is_admitted(lab, join(lab, invite(lab, "rebuilt", config=limited))[0])


def test_a_token_believes_only_its_own_clusters_nodes(lab, make_lab):
    other = make_lab(nodes=2)
    addresses = ",".join(tomllib.loads(other.admin_config.read_text())["cluster"]["nodes"])
    own = ",".join(tomllib.loads(lab.admin_config.read_text())["cluster"]["nodes"])
    token = invite(lab, "pinned", "--set", f"cluster.nodes={own},{addresses}")
    lab.pause(*(nodes := lab.names("node")))
    try:
        assert "we refuse its certificate" in join(lab, token, expect=1)[1].stderr
    finally:
        lab.resume(*nodes)


def test_a_host_renews_itself_and_a_revocation_ends_every_renewal(lab):
    config, _ = join(lab, invite(lab, "renewer", "--groups", "r*"))
    first = next(each["id"] for each in lab.json("credentials", "list") if each["name"] == "renewer")
    before = certificate_in(config)
    config.write_text(f"# Kept.\n{config.read_text()}")
    run(VARVE, "credentials", "renew", config, env=lab.env)
    assert config.read_text().startswith("# Kept.") and certificate_in(config) != before
    assert is_admitted(lab, config)
    assert [each["groups"] for each in lab.json("credentials", "list") if each["name"] == "renewer"] == [
        ["r*"]
    ] * 2
    lab.varve("credentials", "revoke", first, "--yes")
    wait_until(lambda: not is_admitted(lab, config), "the renewal to be shut out")
    run(VARVE, "credentials", "renew", config, env=lab.env, expect=1)

    join(lab, invite(lab, "renewer"), "--replace", file=config)
    assert is_admitted(lab, config)


def test_a_host_outlives_the_node_that_signed_for_it_and_its_splitter_renews(make_lab):
    lab = make_lab()
    lab.create_group("g")
    signer = lab.process("node3")["address"]
    config, _ = join(lab, invite(lab, "h", "--set", f"cluster.nodes={signer}"))
    nodes = tomllib.loads(lab.admin_config.read_text())["cluster"]["nodes"]
    config.write_text(config.read_text().replace(f'"{signer}"', ", ".join(f'"{node}"' for node in nodes)))
    before = certificate_in(config)
    lab.stopped.add("node3")
    lab.varve("credentials", "revoke", "node3", "--yes")
    host = lab.protect("g/v", config=config)
    wait_until(lambda: "now using the renewed certificate" in host.log.read_text(), "the renewal")
    assert certificate_in(config) != before
    lab.load(host, bytes="1MB").wait()
    lab.assert_exact(lab.bookmark("g", "b"))
