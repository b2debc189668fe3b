"""Rights by group: every command and route, for every role, inside and outside its groups."""

import itertools
import json
import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab.harness.api import Api
from lab.harness.estate import Lab
from lab.harness.programs import MiB, wait_until
from lab.harness.web import get, respond
from tests.system.conftest import scratch

INSIDE, OUTSIDE = "dev-a", "payroll"
SECRETS = re.compile("payroll|salaries|hr1")  # The other group, its volume and its host.
SIZE = 4 * MiB

OF_OPERATORS = {"see", "read", "clone", "bookmark", "rollback"}
# By name: the role, the grants, and the rights that those give inside.
HOLDERS = {
    "host": ("host", ["dev-*"], set()),
    "viewer": ("viewer", ["dev-*"], {"see"}),
    "reader": ("operator", ["dev-*:read"], {"see", "read"}),
    "cloner": ("operator", ["dev-*:clone"], {"see", "clone"}),
    "marker": ("operator", ["dev-*:bookmark"], {"see", "bookmark"}),
    "roller": ("operator", ["dev-*:rollback"], {"see", "bookmark", "rollback"}),
    "operator": ("operator", ["dev-*"], OF_OPERATORS),
    "admin": ("admin", ["dev-*"], OF_OPERATORS | {"manage"}),
}

# In order, with the right that each needs. G is the group, V its volume, N a new name and DIR a new folder.
IN_A_GROUP = [
    ("see", "group show G"),
    ("see", "status G"),
    ("see", "volume list G"),
    ("see", "bookmark list G"),
    ("see", "wait G --protected"),
    ("read", "restore G@first --to DIR"),
    ("read", "bisect G --good first --bad latest -- false"),
    ("read", "drill G -- true"),
    ("read", "rescue G --to DIR"),
    ("read", "verify G"),
    ("read", "check G"),
    ("bookmark", "bookmark create G N --pin"),
    ("bookmark", "bookmark pin G first"),
    ("clone", "bookmark create G for-host-N --at first"),
    ("rollback", "verify G --repair"),
    ("rollback", "rollback G@latest --yes"),
    ("manage", "bookmark unpin G first --yes"),
    ("manage", "bookmark delete G spare --yes"),
    ("manage", "group set G --max-stall 4s"),
    ("manage", f"volume resize G/V {2 * SIZE}"),
    ("manage", "group create G-new"),
    ("manage", "group delete G-new --yes"),
    ("manage", "invite N --groups G"),
]
# A timeline has no data, so each right but "see" opens it.
ABOUT_CHANGES = ["diff G@first G@latest", "history G"]
ALWAYS_REFUSED_OUTSIDE = [
    "serve G@first --listen unix:DIR",
    "volume move G/V hr1 --yes",
    "volume retire G/V --yes",
    "volume dismiss G/V",
    "rescue G --drop --yes",
    "group accept-loss G 1 --yes",
    "group delete G --yes",
    "token --groups G",
]
LISTS = ["status", "group list", "host list", "node list", "export", "report", "doctor"]
OF_THE_CLUSTER = [
    "audit",
    "gc",
    "check",
    "node drain node1",
    "node remove node1 --yes",
    f"group move {INSIDE} node1 node2",
    "give-up hr1 --yes",
    "credentials revoke hr1 --yes",
    "adopt --yes",
    "token --groups *",
]

numbers = itertools.count()


def enrol(lab, role, name, *grants):
    config = lab.dir / f"{name}.toml"
    limits = ("--groups", *grants) if grants else ()
    lab.varve("enrol", role, name, "--out", config, *limits, config=lab.root / "cluster.toml")
    return config


def words(lab, command, group):
    number = next(numbers)
    volume = "data" if group == INSIDE else "salaries"
    meanings = {"G": group, "V": volume, "N": f"n{number}", "DIR": str(lab.dir / f"out{number}")}
    return re.sub(r"\b(G|V|N|DIR)\b", lambda word: meanings[word[0]], command).split()


def assert_refused(lab, config, *command):
    result = lab.varve(*command, config=config, expect=None)
    assert result.returncode in (1, 2), (config.stem, command, result.stdout, result.stderr)
    assert re.search(
        "is limited to|has the role|do not allow|only an admin|no group|no volume", result.stderr
    ), (
        config.stem,
        command,
        result.stderr,
    )


def fill(host, volume):
    """Scattered writes, so that a read needs many parts of several packs."""
    client = host.client(volume)
    for page in random.sample(range(SIZE // 4096), 300):
        client.pwrite(random.randbytes(4096), page * 4096)
    client.shutdown()


@pytest.fixture(scope="module")
def lab(request):
    quick = {"store_latency": "1ms-5ms", "store_errors": 0}
    with scratch(request) as path, Lab(path, journal_size="256MiB", **quick) as lab:
        lab.hosts = {}
        for group, volume, host, grants in (INSIDE, "data", "dev1", ["dev-*"]), (
            OUTSIDE,
            "salaries",
            "hr1",
            [],
        ):
            lab.create_group(group)
            name = f"{group}/{volume}"
            lab.primary(name).write_bytes(random.randbytes(SIZE))
            lab.hosts[group] = lab.protect(name, config=enrol(lab, "host", host, *grants))
            lab.bookmark(group, "first")
            lab.bookmark(group, "spare")
            fill(lab.hosts[group], name)
            lab.wait(group, "shipped")
        lab.configs = {
            name: enrol(lab, role, f"a-{name}", *grants) for name, (role, grants, _) in HOLDERS.items()
        }
        yield lab


@pytest.mark.parametrize(("right", "command"), IN_A_GROUP, ids=[command for _, command in IN_A_GROUP])
def test_a_command_needs_its_right_in_its_group(lab, right, command):
    allowed = [name for name, (_, _, rights) in HOLDERS.items() if right in rights]
    refused = [(name, OUTSIDE) for name in HOLDERS] + [
        (name, INSIDE) for name in HOLDERS if name not in allowed
    ]
    with ThreadPoolExecutor(4) as pool:
        list(
            pool.map(
                lambda each: assert_refused(lab, lab.configs[each[0]], *words(lab, command, each[1])), refused
            )
        )
    for name in allowed:
        result = lab.varve(*words(lab, command, INSIDE), config=lab.configs[name], expect=None)
        assert result.returncode == 0 or "fails at --good as well" in result.stderr, (name, result.stderr)


@pytest.mark.parametrize("command", ABOUT_CHANGES)
def test_where_a_volume_changed_is_told_to_all_who_may_use_a_point(lab, command):
    for name, (_, _, rights) in HOLDERS.items():
        assert_refused(lab, lab.configs[name], *words(lab, command, OUTSIDE))
        if "read" in rights:
            lab.varve(*words(lab, command, INSIDE), config=lab.configs[name])
        elif rights <= {"see"}:
            assert_refused(lab, lab.configs[name], *words(lab, command, INSIDE))


@pytest.mark.parametrize("command", ALWAYS_REFUSED_OUTSIDE + OF_THE_CLUSTER)
def test_no_limited_identity_touches_another_group_or_the_cluster(lab, command):
    for config in lab.configs.values():
        assert_refused(lab, config, *words(lab, command, OUTSIDE))
    assert lab.group(OUTSIDE)["state"] == "protected"


@pytest.mark.parametrize("command", LISTS)
def test_a_list_has_only_the_callers_groups(lab, command):
    for name in ("viewer", "operator", "admin"):
        for form in ((), ("--json",)):
            result = lab.varve(*command.split(), *form, config=lab.configs[name])
            assert not SECRETS.search(result.stdout + result.stderr), (name, result.stdout)
            assert command in ("node list", "doctor") or INSIDE in result.stdout


def test_a_limited_administrator_lists_only_the_credentials_of_its_hosts(lab):
    names = {each["name"] for each in lab.json("credentials", "list", config=lab.configs["admin"])}
    assert "dev1" in names and not names & {"hr1", "host", "admin", "a-admin", "node1"}


def test_each_route_needs_its_right_in_its_group(lab):
    routes = {"": "see", "/bookmarks": "see", "/activity": "see", "/point?at=first": "see"}
    routes["/images/data?at=first"] = "read"
    for name, (role, grants, rights) in HOLDERS.items():
        if role == "host":
            continue
        own = lab.json("token", config=lab.configs[name])
        given = lab.json("token", "--role", role, "--groups", *grants)
        for token in (own["token"], given["token"]):
            for route, right in routes.items():
                assert get(lab, f"/api/v1/groups/{INSIDE}{route}", token)[0] == (
                    200 if right in rights else 403
                )
                hidden, absent = (
                    get(lab, f"/api/v1/groups/{other}{route}", token) for other in (OUTSIDE, "absent")
                )
                assert hidden[0] == 403 and hidden[1].replace(OUTSIDE.encode(), b"absent") == absent[1]
            for path in ("/metrics", "/api/v1/status?history", "/api/v1/hosts", "/api/v1/groups"):
                status, body = get(lab, path, token)
                assert status == 200 and INSIDE in body.decode() and not SECRETS.search(body.decode()), path
            assert get(lab, "/api/v1/audit", token)[0] == 403


def test_each_route_that_changes_a_group_needs_its_right_there(lab):
    lab.bookmark(INSIDE, "routed")
    for name, (role, _, rights) in HOLDERS.items():
        if role == "host":
            continue
        api = Api(lab, lab.json("token", config=lab.configs[name])["token"])
        for right, method, route, body in (
            ("bookmark", "POST", "/bookmarks", {"name": "planned"}),
            ("clone", "POST", "/bookmarks", {"name": "for-host-planned"}),
            ("bookmark", "PATCH", "/bookmarks/routed", {"pinned": True}),
            ("manage", "PATCH", "/bookmarks/routed", {"pinned": False}),
            ("manage", "DELETE", "/bookmarks/routed", None),
            ("rollback", "POST", "/rollback", {"at": "routed"}),
            ("manage", "PATCH", "", {"policy": {"max_stall": "3s"}}),
            ("manage", "DELETE", "", None),
        ):
            status, answer = api.send(method, f"groups/{INSIDE}{route}?dry_run=true", body)
            assert (status == 403) == (right not in rights) and status in (200, 403), (name, route, answer)
        assert api.send("POST", "groups", {"name": "sales"})[0] == 403


def test_no_described_route_reaches_another_group_or_its_jobs(lab):
    whole = Api(lab)
    job = whole.ended(whole("POST", f"groups/{OUTSIDE}/rollback", {"at": "latest"}, expect=202))
    limited = Api(lab, lab.json("token", config=lab.configs["admin"])["token"])
    assert not SECRETS.search(json.dumps(limited("GET", "jobs")))
    for path, operations in whole.description["paths"].items():
        if "{group}" in path or "{job}" in path:
            filled = re.sub(r"{\w+}", "first", path.replace("{group}", OUTSIDE).replace("{job}", job["id"]))
            for method in operations:
                assert respond(lab, filled, limited.token, method.upper())[0] in (403, 404), (method, path)


def test_a_token_has_no_more_than_its_maker(lab):
    reader = lab.configs["reader"]
    assert lab.json("token", "--groups", "dev-a*:read", config=reader)["groups"] == ["dev-a*:read"]
    assert lab.json("token", "--role", "viewer", "--groups", "dev-*", config=reader)["groups"] == ["dev-*"]
    for grant in ("dev-*", "dev-a:rollback", "dev*:read", "*-a:read"):
        assert_refused(lab, reader, "token", "--groups", grant)
    for grant in ("", "a/b", "a,b", "dev-*:", "dev-*:fly", "dev-*:protect", "dev-*:administer"):
        lab.varve("token", "--groups", grant, expect=2)
    assert lab.json("token")["groups"] is None


def test_a_limited_operator_reads_the_same_bytes_as_an_administrator(lab):
    fill(lab.hosts[INSIDE], f"{INSIDE}/data")  # These are still in the journals.
    lab.bookmark(INSIDE, "mixed")
    for point in ("first", "mixed"):
        expected = (lab.restore(f"{INSIDE}@{point}") / "data.img").read_bytes()
        lab.try_restore(
            f"{INSIDE}@{point}", to := lab.fresh_path("limited"), config=lab.configs["reader"], expect=0
        )
        assert (to / "data.img").read_bytes() == expected
    lab.varve(
        "restore", "--all", "--at", "first", "--to", to := lab.fresh_path("all"), config=lab.configs["reader"]
    )
    assert [path.name for path in to.iterdir() if path.is_dir()] == [INSIDE]
    assert any(each["name"] == "a-reader" and each["action"] == "read-history" for each in lab.json("audit"))


def test_a_limited_host_cannot_add_a_volume_to_another_group(lab):
    lab.create_group("dev-b")
    stranger = lab.protect(
        f"{OUTSIDE}/slip", "dev-b/v", config=enrol(lab, "host", "dev2", "dev-*"), wait=False
    )
    lab.wait("dev-b", "protected")
    wait_until(lambda: "is limited to dev-*" in stranger.log.read_text(), "the refusal")
    shown = lab.group(OUTSIDE)
    assert shown["state"] == "protected" and "slip" not in json.dumps(shown)
    lab.restore(lab.bookmark(OUTSIDE, "after-the-slip"))


def test_a_developer_clones_a_group_that_they_cannot_change(lab):
    developer = enrol(lab, "admin", "ada", "dev-*", f"{OUTSIDE}:clone")
    lab.varve("group", "create", "dev-copy", config=developer)
    lab.varve("bookmark", "create", OUTSIDE, "for-host-dev3", "--at", "first", config=developer)
    assert_refused(lab, developer, "rollback", f"{OUTSIDE}@first", "--yes")
    source = f"dev-copy={OUTSIDE}@for-host-dev3"
    host = enrol(lab, "host", "dev3", "dev-*", f"{OUTSIDE}:clone")
    lab.protect("dev-copy/salaries", config=host, holds=source, fill=True)
    lab.varve("wait", "dev-copy", "--filled", config=developer)
    lab.try_restore("dev-copy@latest", to := lab.fresh_path("clone"), config=developer, expect=0)
    assert (to / "salaries.img").read_bytes() == (
        lab.restore(f"{OUTSIDE}@first") / "salaries.img"
    ).read_bytes()

    lab.create_group("dev-denied")  # The failed volume will count against its group.
    lab.varve("bookmark", "create", OUTSIDE, "for-host-a-host", "--at", "first")
    result = lab.varve(
        *("protect", "--state", lab.fresh_path("state"), "--listen", f"unix:{lab.sockets}/refused", "--fill"),
        *("--from", f"dev-denied={OUTSIDE}@for-host-a-host", f"dev-denied/salaries={lab.fresh_path('disk')}"),
        config=lab.configs["host"],
        expect=None,
    )
    assert result.returncode != 0 and "is limited to dev-*" in result.stderr


def test_a_live_volume_is_not_moved_to_a_host_of_other_groups(lab):
    enrol(lab, "host", "hr2", OUTSIDE)
    for config in (lab.admin_config, lab.configs["admin"]):
        hidden, absent = (
            lab.varve("volume", "move", f"{INSIDE}/data", host, "--yes", config=config, expect=1).stderr
            for host in ("hr2", "nobody")
        )
        assert hidden.replace("hr2", "nobody") == absent
    assert lab.group(INSIDE)["state"] == "protected"


def test_a_renewal_keeps_the_limits(lab):
    config = enrol(lab, "operator", "rene", "dev-*:read")
    renewed = lab.json("credentials", "renew", config, config=lab.root / "cluster.toml")
    assert renewed["groups"] == ["dev-*:read"]
    assert_refused(lab, config, "group", "show", OUTSIDE)
