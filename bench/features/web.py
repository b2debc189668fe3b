"""The HTTP API's routes, and the console's pages."""

import json
from functools import partial
from typing import Any

from selenium.webdriver.common.by import By

from bench.features.contents import content_of
from bench.features.estate import PATIENCE, Estate
from bench.features.queries import names, right_answers
from bench.features.stopwatch import Check
from lab.harness.programs import wait_until
from lab.harness.web import get, open_browser


def time_routes(estate: Estate, token: str) -> None:
    def fetch(path: str) -> bytes:
        status, body = get(estate.lab, path, token)
        assert status == 200, body
        return body

    def ask(route: str) -> Any:
        return json.loads(fetch(f"/api/v1/{route}"))

    def is_good(group: str, image: bytes) -> bool:
        (path := estate.roomy / "download").write_bytes(image)
        content = content_of(path)
        path.unlink()
        return content == estate.good[group]["v"]

    as_for = right_answers(estate)
    (good,) = (mark["time"] for mark in estate.ask("bookmark list long") if mark["name"] == "good")
    routes: dict[str, Check] = {
        "status": as_for["status"],
        "status?history": lambda got: as_for["status"](got)
        and all(g["restorable"] or g["unknown"] for g in got["groups"]),
        "hosts": as_for["host list"],
        "trend": lambda got: got and [sample["time"] for sample in got] == sorted(names(got, "time")),
        "audit": as_for["audit"],
        "session": lambda got: got["role"] == "admin",
        "groups/wide": as_for["group show wide"],
        "groups/marks/bookmarks": as_for["bookmark list marks"],
        "groups/long/activity": as_for["history long"],
        "groups/wide/activity": as_for["history wide"],
        "groups/long/point?at=good": lambda got: got["time"] == good,
    }
    for route, is_right in routes.items():
        estate.watch.repeat(f"GET {route}", partial(ask, route), is_right)
    for group in ("full", "long"):
        route = f"groups/{group}/images/v?at=good"
        estate.watch.repeat(f"GET {route}", partial(fetch, f"/api/v1/{route}"), partial(is_good, group))
    estate.watch.repeat(
        "GET /metrics",
        partial(fetch, "/metrics"),
        lambda got: got.count(b"\nvarve_group_available{") == len(estate.groups),
    )


def time_the_console(estate: Estate, token: str) -> None:
    url = estate.lab.process("node3")["url"]
    with open_browser(estate.lab.fresh_path("browser")) as browser:

        def find(selector: str) -> None:
            wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, selector), selector, PATIENCE, 0.01)

        def show(page: str, last_drawn: str) -> None:
            browser.get("about:blank")
            browser.get(f"{url}/#/{page}")
            find(last_drawn)

        def says(text: str, _: None) -> bool:
            return text in browser.find_element(By.TAG_NAME, "body").get_attribute("innerText")

        show("", "#token")
        browser.find_element(By.ID, "token").send_keys(token + "\n")
        find("#log-out")
        for page, last_drawn, text in (
            ("", ".series", "node3"),
            ("audit", "tbody", "issue-token"),
            ("group/marks", "path.bookmark", "marks"),
            ("group/long", "rect.writes", "long"),
            ("group/wide", "rect.writes", "wide"),
        ):
            name = f"console {page or 'overview'}"
            estate.watch.repeat(name, partial(show, page, last_drawn), partial(says, text))


def time_the_web(estate: Estate) -> None:
    token = estate.ask("token --role admin")["token"]
    time_routes(estate, token)
    if estate.watch.wants("console"):
        time_the_console(estate, token)
