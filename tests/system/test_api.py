"""The HTTP API changes the estate by the same rules as the command line. Jobs outlive callers and nodes."""

import functools
import http.server
import json
import os
import re
import time
from pathlib import Path

import pytest

from lab.harness.api import Api
from lab.harness.programs import MiB, wait_until
from lab.harness.web import open_browser, respond, serve_https

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def api(shared_lab):
    return Api(shared_lab)


def damage(lab, group, size=MiB):
    """Returns what the bookmark `good` holds, and what the volume holds now."""
    lab.primary(f"{group}/v").write_bytes(good := os.urandom(size))
    host = lab.protect(f"{group}/v")
    lab.bookmark(group, "good")
    client = host.client(f"{group}/v")
    client.pwrite(bad := os.urandom(size), 0)
    client.shutdown()
    wait_until(lambda: lab.json("volume", "list", group)[0]["clients"] == 0, "the client to be gone")
    lab.wait(group, "shipped")
    return good, bad


def test_the_description_has_every_route_and_each_answers_as_it_says(shared_lab, api):
    shared_lab.create_group("all")
    damage(shared_lab, "all")
    job = api.ended(api("POST", "groups/all/rollback", {"at": "good"}, expect=202))
    names = {"group": "all", "volume": "v", "bookmark": "good", "job": job["id"]}
    examples = {"name": "new", "at": "good", "pinned": True, "policy": {}, "host": "new"}
    described = set()
    for pattern, operations in api.description["paths"].items():
        path = pattern.format(**names)
        status, head, _ = respond(shared_lab, path, api.token, "PUT")
        assert status == 405 and set(head["allow"].lower().split(", ")) == set(operations), pattern
        for method, operation in operations.items():
            method, query = method.upper(), [
                each for each in operation["parameters"] if each["in"] == "query"
            ]
            described.add(f"{method} {re.sub(r'{[a-z]+}', '*', pattern)}")
            words = [f"{each['name']}={examples[each['name']]}" for each in query if each["required"]]
            words += ["dry_run=true" for each in query if each["name"] == "dry_run"]
            fields = operation.get("requestBody", {}).get("content", {}).get("application/json", {})
            body = {name: examples[name] for name in fields["schema"]["required"]} if fields else None
            status, answer = api.send(method, f"{path}?{'&'.join(words)}", body)
            assert status < 300 or operation["operationId"] == "cancelJob", (pattern, answer)
            assert (respond(shared_lab, path, "", method)[0] == 401) == ("security" not in operation), pattern
    assert [each["pinned"] for each in api("GET", "groups/all/bookmarks") if each["name"] == "good"] == [
        False
    ]
    assert "new" not in {group["name"] for group in api("GET", "groups")}

    listed = re.findall(r"^\| `([A-Z]+) (/[^`?]*)", (ROOT / "docs/api.md").read_text(), re.M)
    assert {f"{method} {re.sub(r'[A-Z]+', '*', path)}" for method, path in listed} == described


def test_groups_policies_and_bookmarks(shared_lab, api):
    lab, group = shared_lab, {"name": "shop", "policy": {"keep_all": "48h", "keep": ["1d:30d"], "copies": 3}}
    assert api("POST", "groups", group, expect=201)["policy"] == lab.group("shop")["policy"]
    assert lab.group("shop")["policy"]["keep_all_seconds"] == 48 * 3600
    api("POST", "groups", group, expect=409)
    assert api("PATCH", "groups/shop", {"policy": {"copies": 2}})["policy"]["keep_all_seconds"] == 48 * 3600

    shorter, shortest = ({"policy": {"keep_all": time}} for time in ("2h", "1h"))
    plan = api("PATCH", "groups/shop", shorter, expect=428)
    assert plan["confirm"] == api("PATCH", "groups/shop?dry_run=true", shorter)["confirm"]
    api("PATCH", f"groups/shop?confirm={plan['confirm']}", shortest, expect=409)
    lab.varve("group", "set", "shop", "--max-stall", "9s")
    api("PATCH", f"groups/shop?confirm={plan['confirm']}", shorter, expect=409)
    assert lab.group("shop")["policy"]["keep_all_seconds"] == 48 * 3600
    plan = api("PATCH", "groups/shop", shorter, expect=428)
    for _ in range(2):
        assert (
            api("PATCH", f"groups/shop?confirm={plan['confirm']}", shorter)["policy"]["keep_all_seconds"]
            == 7200
        )

    host = lab.protect("shop/v")
    new = {"name": "b", "pinned": True}
    made = [api("POST", "groups/shop/bookmarks", new, key="one", expect=201) for _ in range(2)]
    assert made[0]["time"] == made[1]["time"] == lab.json("bookmark", "list", "shop")[0]["time"]
    api("POST", "groups/shop/bookmarks", new, key="two", expect=409)
    assert (
        api("POST", "groups/shop/bookmarks", {"name": "c", "at": "b"}, expect=201)["time"] == made[0]["time"]
    )
    assert not api("PATCH", "groups/shop/bookmarks/b", {"pinned": False})["pinned"]
    for _ in range(2):
        api("DELETE", "groups/shop/bookmarks/b", key="three")
    api("DELETE", "groups/shop/bookmarks/b", expect=404)
    host.stop()

    delete = f"groups/shop?confirm={api('DELETE', 'groups/shop', expect=428)['confirm']}"
    api("DELETE", delete)
    api("POST", "groups", {"name": "shop"}, expect=201)
    api("DELETE", delete, expect=409)
    assert api("GET", "groups/shop")["name"] == "shop"
    done = {(each["name"], each["action"]) for each in lab.json("audit") if "shop" in each["detail"]}
    actions = (
        "create-group",
        "set-policy",
        "create-bookmark",
        "unpin-bookmark",
        "delete-bookmark",
        "delete-group",
    )
    assert done == {("admin", action) for action in actions}


def test_a_rollback_is_a_job_that_acts_once_and_can_be_undone(shared_lab, api):
    lab = shared_lab
    lab.create_group("back")
    good, bad = damage(lab, "back")
    rollback = functools.partial(api, "POST", "groups/back/rollback")
    job = api.ended(rollback({"at": "good"}, key="first", expect=202))
    assert job["state"] == "succeeded" and lab.primary("back/v").read_bytes() == good
    assert lab.json("job", "wait", job["id"]) == job and job in lab.json("job", "list")

    plan = api("POST", "groups/back/rollback?dry_run=true", {"at": job["undo"]})
    undo = functools.partial(
        api, "POST", f"groups/back/rollback?confirm={plan['confirm']}", {"at": job["undo"]}
    )
    assert api.ended(undo(expect=202))["result"]["time"] == plan["time"]
    assert "another rollback" in api.ended(undo(expect=202))["error"]
    assert rollback({"at": "good"}, key="first", expect=202)["id"] == job["id"]
    rollback({"at": "latest"}, key="first", expect=409)
    assert lab.primary("back/v").read_bytes() == bad


def test_the_command_line_and_the_api_refuse_the_same_acts(shared_lab, api):
    lab = shared_lab
    lab.create_group("rules", keep_all="1s", keep="none")
    lab.create_group("part")
    host = lab.protect("rules/v", size=MiB)
    lab.protect("part/v", "part/old", size=MiB)
    lab.bookmark("rules", "kept", "--pin")
    lab.bookmark("part", "whole")
    lab.varve("volume", "retire", "part/old", "--yes")
    time.sleep(2)
    host.client("rules/v").pwrite(b"later", 0)
    lab.wait("rules", "shipped")
    before = lab.varve("export").stdout, lab.json("bookmark", "list", "rules")
    rules, part, future = "groups/rules", "groups/part", "2099-01-01T00:00:00Z"

    def expect_same(command, method, path, body, status):
        said = lab.json(*command.split(), expect=None)
        answer = api(method, path, body, expect=status)
        if status == 202:
            answer = api.ended(answer)
        assert said["exit_code"] == answer["exit_code"] != 0, command
        words = re.sub(r"\d", "", answer["error"].splitlines()[0][:60])
        assert words in re.sub(r"\d", "", said["error"]), command

    for row in (
        ("group create rules", "POST", "groups", {"name": "rules"}, 409),
        ("group create big --copies 4", "POST", "groups", {"name": "big", "policy": {"copies": 4}}, 409),
        ("group set part --copies 1", "PATCH", part, {"policy": {"copies": 1}}, 400),
        ("group set part --keep 1m:84m", "PATCH", part, {"policy": {"keep": ["1m:84m"]}}, 400),
        ("group set part --keep none", "PATCH", part, {"policy": {"keep": []}}, 428),
        ("group delete part", "DELETE", part, None, 428),
        ("bookmark create rules kept", "POST", f"{rules}/bookmarks", {"name": "kept"}, 409),
        ("bookmark create rules latest", "POST", f"{rules}/bookmarks", {"name": "latest"}, 400),
        ("bookmark unpin rules kept", "PATCH", f"{rules}/bookmarks/kept", {"pinned": False}, 428),
        ("bookmark delete rules kept", "DELETE", f"{rules}/bookmarks/kept", None, 409),
        (f"rollback rules@{future}", "POST", f"{rules}/rollback", {"at": future}, 410),
        (
            "rollback rules@latest --unproven",
            "POST",
            f"{rules}/rollback",
            {"at": "latest", "unproven": True},
            400,
        ),
        ("rollback part@whole", "POST", f"{part}/rollback", {"at": "whole"}, 428),
    ):
        expect_same(*row)
    client = host.client("rules/v")
    expect_same("rollback rules@kept", "POST", f"{rules}/rollback", {"at": "kept"}, 202)
    client.shutdown()
    host.stop()
    expect_same("rollback rules@kept", "POST", f"{rules}/rollback", {"at": "kept"}, 503)
    assert (lab.varve("export").stdout, lab.json("bookmark", "list", "rules")) == before
    assert lab.primary("rules/v").read_bytes().startswith(b"later")


def test_a_host_joins_with_an_invitation_of_the_api(shared_lab, api, folder):
    limited = Api(shared_lab, shared_lab.json("token", "--role", "admin", "--groups", "dev-*")["token"])
    limited("POST", "invitations", {"host": "db1", "groups": ["prod"]}, expect=403)
    invited = limited("POST", "invitations", {"host": "db1", "valid": "10m"}, expect=201)
    joined = shared_lab.json("join", invited["token"], "-o", folder / "host.toml")
    assert (joined["name"], joined["groups"]) == ("db1", invited["groups"]) and invited["groups"] == ["dev-*"]


def test_bad_requests_change_nothing(shared_lab, api):
    for path, body, status, words in (
        ("groups", "{", 400, "JSON"),
        ("groups", "[" * 60000, 400, "nested"),
        ("groups", "{}", 400, "name"),
        ("groups", '{"name": 1}', 400, "string"),
        ("groups", '{"name": "../x"}', 400, "name"),
        ("groups", '{"name": "x", "polcy": {}}', 400, "policy"),
        ("groups", '{"name": "x", "policy": {"keepall": "1h"}}', 400, "keep_all"),
        ("groups", '{"name": "x", "policy": {"keep_all": null}}', 400, "keep_all"),
        ("groups", '{"name": "x", "policy": {"copies": [2, 3]}}', 400, "copies"),
        ("groups?dryrun=true", '{"name": "x"}', 400, "dry_run"),
        ("groups?dry_run", '{"name": "x"}', 400, "true or false"),
        ("groups", json.dumps({"name": "x", "policy": "x" * MiB}), 413, "too large"),
        ("groups/x/rollback", '{"at": "2027-01-01T00:00:00"}', 400, "zone"),
        ("groups/x/rollback?confirm=zz", '{"at": "b"}', 400, "confirm"),
        ("groups/x/rollback?confirm=82", '{"at": "b"}', 400, "confirm"),
        ("groups/x/rollback", '{"at": "b"}', 404, "no group"),
        ("invitations", '{"host": "h", "groups": [1]}', 400, "string[]"),
        ("invitations", '{"host": "h", "groups": []}', 400, "empty"),
        ("jobs/1/cancel", "", 400, "id"),
        ("jobs/0123456789abcdef/cancel", "", 404, "no job"),
        ("status", "{}", 405, "GET"),
    ):
        answer = respond(shared_lab, f"/api/v1/{path}", api.token, "POST", body)
        assert answer[0] == status and words in json.loads(answer[2])["error"], (path, body[:60], answer)
    api("GET", "groups/x", expect=404)


def test_another_origin_cannot_use_the_consoles_cookie(shared_lab, api, folder):
    lab = shared_lab
    own = f"https://127.0.0.1:{lab.process('node3')['ports'][1]}"
    cookie = respond(lab, "/api/v1/session", api.token)[1]["set-cookie"].partition(";")[0]
    for headers, status in (
        ({}, 403),
        ({"Origin": "null"}, 403),
        ({"Origin": "https://127.0.0.1"}, 403),
        ({"Origin": own, "Sec-Fetch-Site": "same-site"}, 403),
        ({"Origin": own}, 200),
    ):
        path = "/api/v1/groups?dry_run=true"
        assert respond(lab, path, "", "POST", '{"name": "f"}', Cookie=cookie, **headers)[0] == status, headers

    (folder / "pages").mkdir()
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=folder / "pages")
    send = """const [url, options, done] = arguments;
        fetch(url, {credentials: "include", ...options}).then(() => done(), () => done())"""

    def create(name, mode):
        options = {"method": "POST", "mode": mode, "body": json.dumps({"name": name})}
        browser.execute_async_script(send, f"{own}/api/v1/groups", options)

    with serve_https(handler, folder) as other, open_browser(folder) as browser:
        browser.get(own)
        login = {"headers": {"Authorization": f"Bearer {api.token}"}}
        browser.execute_async_script(send, f"{own}/api/v1/session", login)
        create("wanted", "cors")
        # Another port of a node's machine is the same site, so SameSite does not hold the cookie back.
        browser.get(f"https://127.0.0.1:{other.server_port}")
        for mode in ("no-cors", "cors"):
            create("forged", mode)
    api("GET", "groups/wanted")
    api("GET", "groups/forged", expect=404)


def test_a_job_outlives_its_caller_and_its_node_and_a_signal_cancels_it(make_lab):
    lab = make_lab(set="node.upload_cache=0", store_latency="2ms-10ms", store_errors=0)
    lab.create_group("g")
    good, bad = damage(lab, "g", 8 * MiB)
    lab.set_store(bandwidth="200KB/s")

    def running():
        return next((job for job in lab.json("job", "list") if job["state"] == "running"), None)

    command = lab.start_varve("rollback", "g@good")
    job = wait_until(running, "the job")
    assert command.stop() == 1 and "cancelled" in command.log.read_text()
    assert lab.json("job", "show", job["id"])["state"] == "cancelled"
    assert lab.primary("g/v").read_bytes() == bad

    lab.varve(
        "enrol", "operator", "leaver", "--out", lab.dir / "leaver.toml", config=lab.root / "cluster.toml"
    )
    leaver = Api(lab, lab.json("token", config=lab.dir / "leaver.toml")["token"])
    job = leaver("POST", "groups/g/rollback", {"at": "good"}, expect=202)
    lab.varve("credentials", "revoke", "leaver", "--yes")
    assert "revocation of leaver" in lab.varve("job", "wait", job["id"], expect=1).stderr
    assert lab.primary("g/v").read_bytes() == bad

    command = lab.start_varve("rollback", "g@good")
    job = wait_until(running, "the job")
    command.kill()
    lab.kill(job["node"])
    wait_until(lambda: running()["node"] != job["node"], "another node to take over")
    lab.set_store(bandwidth="400MB/s")
    undo = lab.json("job", "wait", job["id"])["undo"]
    assert lab.primary("g/v").read_bytes() == good
    assert (lab.restore(f"g@{undo}") / "v.img").read_bytes() == bad
    assert "succeeded already" in lab.varve("job", "cancel", job["id"], expect=1).stderr
    actions = [each["action"] for each in lab.json("audit") if each["name"] == "admin"]
    assert actions.count("begin-rollback") == 1 and {"start-job", "resume-job", "cancel-job"} <= set(actions)
