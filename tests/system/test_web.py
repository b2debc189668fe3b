"""The HTTP API, the metrics, and the console in a real browser."""

import json
import random
import re
import socket
import time
from functools import partial
from pathlib import Path

import nbd
import pytest
from selenium.webdriver.common.by import By

from lab.harness.programs import MiB, run, wait_until
from lab.harness.prometheus import MONITORING, Prometheus
from lab.harness.web import Console, get, open_browser

PLAIN = b"orders and invoices ".ljust(32) * (8 * MiB // 32)
HOSTILE = "<img src=x onerror=document.title='owned'>"


@pytest.fixture(scope="module")
def lab(shared_lab):
    """The volume g/v holds plain text at the bookmark `good`, and is then encrypted."""
    shared_lab.create_group("g")
    client = nbd.NBD()
    client.connect_uri(shared_lab.protect("g/v", size=len(PLAIN)).uri("g/v"))
    for offset in range(0, len(PLAIN), MiB // 16):
        client.pwrite(PLAIN[offset : offset + MiB // 16], offset)
    shared_lab.bookmark("g", "good")
    for offset in range(0, len(PLAIN), MiB // 16):
        client.pwrite(random.randbytes(MiB // 16), offset)
    shared_lab.wait("g", "shipped")
    shared_lab.varve("drill", "g", "--", "true")
    return shared_lab


def token(lab, role="admin", *arguments):
    return lab.varve("token", "--role", role, *arguments).stdout.strip()


def test_everything_but_the_login_page_needs_a_good_token(lab):
    revoked = lab.json("token")
    lab.varve("credentials", "revoke", revoked["id"], "--yes")
    expired = token(lab, "admin", "--valid=1ms")
    for path in ("/metrics", "/api/v1/status", "/api/v1/groups/g/images/v?at=good"):
        assert [get(lab, path, bad)[0] for bad in ("", "guess", expired, revoked["token"])] == [401] * 4
        assert get(lab, path, Authorization="Bearer ")[0] == 401
    assert get(lab, "/")[0] == 200


def test_roles_and_refusals(lab):
    viewer = token(lab, "viewer")
    for path, status in {
        "groups/g": 200,
        "groups/g/bookmarks": 200,
        "groups/g/point?at=good": 200,
        "trend": 200,
        "groups/g/images/v?at=good": 403,
        "audit": 403,
        "groups/nope": 404,
        "groups/..%2f..": 400,
        "groups/g/point?at=2001-01-01T00:00:00Z": 410,
    }.items():
        assert get(lab, f"/api/v1/{path}", viewer)[0] == status, path


def test_an_image_downloads_whole_or_in_ranges_and_is_audited(lab):
    operator, path = token(lab, "operator"), "/api/v1/groups/g/images/v?at="
    assert get(lab, path + "good", operator) == (200, PLAIN)
    assert get(lab, path + "good", operator, Range="bytes=5-99") == (206, PLAIN[5:100])
    assert get(lab, path + "good", operator, Range=f"bytes={len(PLAIN)}-")[0] == 416
    assert get(lab, path + "latest", operator, Range="bytes=5-99")[0] == 400
    entries = json.loads(get(lab, "/api/v1/audit", token(lab))[1])
    assert len([entry for entry in entries if entry["detail"].startswith("download g/v@")]) == 1


def test_a_download_has_its_holes_and_its_moment_after_thinning(lab):
    lab.create_group("holes", keep_all="1s", keep="none")
    client = lab.protect("holes/v", size=8 * MiB + 3).client("holes/v")
    for offset in (5, 3 * MiB + 1, 3 * MiB + 9000):
        client.pwrite(random.randbytes(5000), offset)
    expected = client.pread(8 * MiB + 3, 0)
    lab.bookmark("holes", "a", "--pin")
    client.pwrite(random.randbytes(4 * MiB), 0)
    operator, path = token(lab, "operator"), "/api/v1/groups/holes/images/v?at=a"
    assert get(lab, path, operator) == (200, expected)
    time.sleep(1.1)
    lab.wait("holes", "shipped")
    lab.varve("gc")
    assert get(lab, path, operator) == (200, expected)
    assert get(lab, path, operator, Range=f"bytes=7-{3 * MiB + 99}") == (206, expected[7 : 3 * MiB + 100])


def test_malformed_and_idle_connections_do_not_stop_the_server(lab):
    idle = [socket.create_connection(("127.0.0.1", lab.process("node3")["ports"][1])) for _ in range(20)]
    idle[0].sendall(b"GET / HTTP/1.1\r\n\r\n")
    with pytest.raises(OSError):
        get(lab, "/" + "a" * 20000)
    assert get(lab, "/api/v1/status", token(lab))[0] == 200


def test_promtool_accepts_the_metrics_and_the_rules_use_real_ones(lab, folder):
    metrics = get(lab, "/metrics", token(lab, "viewer"))[1].decode()
    (folder / "metrics").write_text(metrics)
    run("sh", "-c", "promtool check metrics < metrics", cwd=folder)
    run("promtool", "test", "rules", MONITORING / "alerts_test.yml")
    assert 'varve_group_lag_known{group="g"} 1' in metrics
    used = re.findall(r"varve_\w+", "".join(path.read_text() for path in MONITORING.iterdir()))
    # test_attention.py sees these.
    only_in_trouble = {"varve_group_full_in_seconds", "varve_attention_since_timestamp_seconds"}
    assert set(used) - set(re.findall(r"varve_\w+", metrics)) <= only_in_trouble
    causes = "|".join(re.findall(r'cause=~"(.*?)"', (MONITORING / "alerts.yml").read_text())).split("|")
    assert set(causes) <= set(re.findall(r'varve_attention{cause="(.*?)"', metrics))


def test_prometheus_scrapes_two_nodes_and_every_panel_has_data(lab, folder):
    with Prometheus(lab, folder, token(lab, "viewer"), "2s") as prometheus:
        for panel in json.loads((MONITORING / "dashboard.json").read_text())["panels"]:
            query = panel["targets"][0]["expr"].replace("$__rate_interval", "1m")
            series = wait_until(partial(prometheus.ask, query), panel["title"])
            assert all("instance" not in each["metric"] for each in series), panel["title"]
        wait_until(lambda: prometheus.ask("sum(up) == 2"), "both nodes")


@pytest.fixture
def browser(folder):
    with open_browser(folder) as driver:
        yield driver


def test_the_console(lab, browser):
    console = Console(lab, browser)
    see, click, enter = console.see, console.click, console.enter
    enter("token", "wrong")
    see("unknown, expired or revoked")
    enter("token", token(lab))
    see("3 of 3")
    click("//a[.='g']")
    click("//button[.='good']")
    position = lab.json("restore", "g@good", "--to", lab.fresh_path("x"))["position"]
    see(f"varve restore g@position:{position} ", "#answer")
    see(" --to ./g-20", "#answer")
    click("//button[.='Pick the moment before']")
    see("can be restored", "#answer")
    enter("point", "2001-01-01T00:00:00Z")
    see("nearest", "#answer")
    click("//*[@class='timeline']")
    console.wait(lambda: not console.find("#point").get_attribute("value").startswith("2001"))

    enter("point", HOSTILE)
    see(HOSTILE, "#answer")
    config = lab.process("node1")["config"]
    lab.kill("node1")
    Path(config).write_text(Path(config).read_text().replace("[node]", f'[node]\nzone = "{HOSTILE}"'))
    lab.start("node1")
    click("//a[.='Overview']")
    see(HOSTILE)
    click("//a[.='Audit log']")
    see("create-group")
    assert browser.title == "Varve" and not browser.find_elements(By.TAG_NAME, "img")
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []

    click("//button[.='Log out']")
    see("Log in")
    browser.refresh()
    see("Log in")
