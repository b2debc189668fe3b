"""A lab's HTTP API, and a real browser for its console."""

import http.client
import http.server
import os
import shutil
import ssl
import threading
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import ElementNotInteractableException, StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.wait import WebDriverWait

from lab.harness.estate import Lab
from lab.harness.programs import run


def authority(lab: Lab) -> str:
    return str(tomllib.loads(lab.admin_config.read_text())["tls"]["ca"])


def get(lab: Lab, path: str, bearer: str = "", **headers: str) -> tuple[int, bytes]:
    status, _, body = respond(lab, path, bearer, "GET", None, **headers)
    return status, body


def respond(
    lab: Lab, path: str, bearer: str, method: str = "GET", body: str | None = None, **headers: str
) -> tuple[int, http.client.HTTPMessage, bytes]:
    """The status, the headers and the body, from node3."""
    trust = ssl.create_default_context(cadata=authority(lab))
    port = lab.process("node3")["ports"][1]
    with closing(http.client.HTTPSConnection("127.0.0.1", port, context=trust)) as connection:
        connection.request(
            method, path, body, ({"Authorization": f"Bearer {bearer}"} if bearer else {}) | headers
        )
        response = connection.getresponse()
        return response.status, response.headers, response.read()


@contextmanager
def serve_https(
    handler: Callable[..., http.server.BaseHTTPRequestHandler], folder: Path
) -> Iterator[http.server.HTTPServer]:
    """A server on a free port of loopback. Its certificate signs itself, and is server.pem in `folder`."""
    certificate, key = folder / "server.pem", folder / "server.key"
    name = ("-subj", "/CN=server", "-addext", "subjectAltName=IP:127.0.0.1")
    run(
        "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *name, "-out", certificate, "-keyout", key
    )
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        # A browser opens connections that it never uses, which must not hold up the others.
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def open_browser(profile: Path) -> webdriver.Chrome:
    """Headless Chromium that reaches only loopback. It is a context manager."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for flag in (
        *("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking"),
        *("disable-component-update", "disable-sync", "no-proxy-server", "disable-dev-shm-usage"),
        *("host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "window-size=1300,1100"),
        *(f"user-data-dir={profile}", *["no-sandbox"] * (os.geteuid() == 0)),
    ):
        options.add_argument(f"--{flag}")  # type: ignore[no-untyped-call]
    options.ignore_local_proxy_environment_variables()
    return webdriver.Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)


class Console:
    """Node3's console. Each step waits until the page allows it."""

    def __init__(self, lab: Lab, browser: webdriver.Chrome) -> None:
        self.browser, self.url = browser, lab.process("node3")["url"]
        self.open("")

    def open(self, page: str) -> None:
        self.browser.get(f"{self.url}/{page}")

    def wait(self, holds: Callable[[], object], what: str = "") -> None:
        redrawn = [StaleElementReferenceException, ElementNotInteractableException]
        WebDriverWait(self.browser, 60, 0.1, ignored_exceptions=redrawn).until(lambda _: holds(), what)

    def find(self, selector: str) -> WebElement:
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def see(self, text: str, selector: str = "body") -> None:
        self.wait(lambda: text in self.find(selector).text, text)

    def click(self, xpath: str) -> None:
        def click() -> bool:
            self.browser.find_element(By.XPATH, xpath).click()
            return True

        self.wait(click, xpath)

    def enter(self, field: str, text: str) -> None:
        self.wait(lambda: self.find(f"#{field}").is_displayed(), field)
        self.find(f"#{field}").clear()
        self.find(f"#{field}").send_keys(text + "\n")
