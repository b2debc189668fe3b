"""The console when things go wrong, and with what people really type."""

import os
import re
import time
from datetime import datetime, timedelta, timezone

import pytest
from selenium.webdriver.common.by import By

from lab.harness.programs import MiB, wait_until
from lab.harness.web import Console, open_browser


@pytest.fixture
def console(lab, folder):
    lab.create_group("g")
    with open_browser(folder / "browser") as browser:
        yield Console(lab, browser)
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


def token(lab, *arguments):
    return lab.json("token", *arguments)


def test_a_frozen_or_dead_node_shows_and_logging_out_lasts(lab, console):
    console.enter("token", "nicht gültig")
    console.see("not a token", "#problem")
    console.enter("token", f" “{token(lab)['token']}”")
    console.see("Updated", "#age")
    lab.pause("node3")
    console.see("slow to answer. What is shown is from 20", "#problem")
    lab.resume("node3")
    console.wait(lambda: not console.find("#problem").is_displayed())
    console.open("#/group/nothing")
    console.see("there is no group nothing", "#problem")
    assert not console.find("#point").is_displayed()

    lab.kill("node3")
    console.see("does not answer", "#problem")
    console.click("//button[.='Log out']")
    console.see("Log in")
    console.browser.get("about:blank")
    lab.start("node3")
    console.open("")
    console.see("Log in")
    console.wait(lambda: console.browser.get_cookies() == [])


def test_a_long_paste_a_logout_elsewhere_and_a_dead_nodes_count_are_told_truly(lab, console):
    console.wait(lambda: console.find("#token").is_displayed())
    console.browser.execute_script("arguments[0].value = arguments[1]", console.find("#token"), "a" * 9000)
    console.find("#token").send_keys("\n")
    console.see("not a token", "#problem")
    console.enter("token", token(lab)["token"])
    console.see("Reduction of ")
    lab.kill("node1")
    console.see("Reduction\nunknown")
    console.browser.execute_script("fetch('/api/v1/session', {method: 'DELETE'})")
    console.see("You were logged out", "#problem")


def download(console, folder):
    downloads = {"behavior": "allow", "downloadPath": str(folder / "downloads")}
    console.browser.execute_cdp_cmd("Browser.setDownloadBehavior", downloads)
    console.click("//button[.='Download the image']")
    (file,) = wait_until(lambda: list(folder.glob("downloads/g-v-*.img")), "the download")
    return file.read_bytes()


def test_picking_stepping_and_downloading(lab, console, folder):
    image = os.urandom(MiB)
    lab.primary("g/v").write_bytes(image)
    state = lab.fresh_path("host")
    lab.protect("g/v", state=state).stop()
    lab.primary("g/v").write_bytes(image := image[::-1])
    time.sleep(3)
    host = lab.protect("g/v", state=state)
    lab.wait("g", "shipped")
    (gap,) = lab.group("g")["gaps"]
    browser, first = console.browser, token(lab)
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Kolkata"})
    downloads = {"behavior": "allow", "downloadPath": str(folder / "downloads")}
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", downloads)
    console.enter("token", first["token"])

    console.wait(lambda: browser.execute_script("arguments[0].focus()", console.find("td a")) is None)
    drawn = console.find("td a")
    lab.create_group("a")
    console.wait(
        lambda: len(browser.find_elements(By.CSS_SELECTOR, "td a")) == 2 and console.find("td a") != drawn
    )
    assert browser.switch_to.active_element.text == "g"
    console.click("//a[.='Hosts']")
    console.see("g/v")
    console.click("//td//a[.='g/v']")

    inside = datetime.fromisoformat(gap["from"]) + timedelta(seconds=0.5)
    console.enter("point", inside.astimezone(timezone(timedelta(hours=5.5))).strftime("%Y-%m-%d %H:%M:%S.%f"))
    console.see("protection lapsed", "#answer")
    console.click("//button[.='+1 s']")
    console.wait(lambda: console.find("#point").get_attribute("value").endswith("Z"))
    console.click(f"(//*[@id='answer']//button[.='{gap['to']}'])[1]")
    stamp = gap["to"].replace(":", "")
    console.see(f"--to ./g-{stamp}", "#answer")

    lab.varve("credentials", "revoke", first["id"], "--yes")
    console.see("expired or was revoked", "#problem")
    console.enter("token", token(lab, "--role", "viewer")["token"])
    console.see(f"{gap['to']} can be restored", "#answer")
    assert "rollback" not in console.find("#answer").text and "Download" not in console.find("#answer").text
    console.click("//button[.='Log out']")
    console.wait(lambda: browser.get_cookies() == [])
    console.enter("token", token(lab, "--role", "operator")["token"])
    console.click("//button[.='Download the image']")
    file = folder / "downloads" / f"g-v-{stamp}.img"
    wait_until(file.exists, "the download")
    assert file.read_bytes() == image

    host.stop()
    lab.varve("group", "delete", "g", "--yes")
    console.click("//button[.='Download the image']")
    console.see("cannot be downloaded now", "#answer")

    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Europe/Berlin"})
    console.enter("point", "2026-10-25 02:30")
    console.see("is ambiguous", "#answer")


def test_a_time_means_the_same_however_it_is_typed_or_copied(lab, console):
    lab.create_group("other")
    lab.protect("g/v")
    time.sleep(1)
    marked = lab.json("bookmark", "create", "g", "mark")["time"]
    browser = console.browser
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Kolkata"})
    console.enter("token", token(lab)["token"])
    console.click("//td//a[.='g']")
    moment = datetime.fromisoformat(marked).replace(microsecond=500_000) - timedelta(seconds=0.5)
    for index, form in enumerate(("%Y-%m-%d %H:%M:%S,%f", "%Y-%m-%dt%H:%M:%S.%f")):
        wanted = moment + timedelta(microseconds=index + 1)
        console.enter("point", wanted.astimezone(timezone(timedelta(hours=5.5))).strftime(form))
        console.wait(
            lambda: re.search(
                wanted.strftime(r"%Y-%m-%dT%H:%M:%S.%f0*Z can be"), console.find("#answer").text
            )
        )
    console.enter(
        "point", browser.find_element(By.XPATH, "//td[button[.='mark']]/following-sibling::td").text
    )
    console.see(f"{marked} can be restored", "#answer")

    # An answer that comes once its page has gone changes no address.
    browser.execute_script(
        """const ask = window.fetch;
        window.fetch = async (url, options) => {
          if (!url.includes("/point")) return ask(url, options);
          await new Promise((go) => (window.letGo = go));
          const body = await (await ask(url, options)).json();
          setTimeout(() => (window.answered = true), 100);
          return { ok: true, json: async () => body };
        };"""
    )
    console.enter("point", "mark")
    browser.execute_script("location.hash = '#/group/other'")
    console.see("other", "#page h1")
    browser.execute_script("letGo()")
    console.wait(lambda: browser.execute_script("return window.answered"))
    assert browser.current_url.endswith("#/group/other")


def test_the_answer_follows_a_gap_that_swallows_its_moment(lab, console):
    host = lab.protect("g/v")
    host.stop()
    with lab.primary("g/v").open("r+b") as primary:
        primary.write(b"behind its back")
    time.sleep(1)
    console.enter("token", token(lab)["token"])
    console.click("//td//a[.='g']")
    console.enter("point", "latest")
    console.see("can be restored", "#answer")
    host.start()
    console.see("protection lapsed", "#answer")
    assert "can be restored." not in console.find("#answer").text


def test_a_bookmark_from_before_a_step_of_the_clocks_is_offered_by_its_position(lab, console, folder):
    step_clocks = lab.restart_nodes_with_one_clock(lead=10)
    lab.primary("g/v").write_bytes(image := os.urandom(MiB))
    lab.protect("g/v")
    its_time = lab.json("bookmark", "create", "g", "good", "--pin")["time"]
    step_clocks(0)
    wait_until(
        lambda: "stepped" in lab.try_restore(f"g@{its_time}", lab.fresh_path("x")).stderr,
        "the step",
        120,
        0.5,
    )
    console.enter("token", token(lab)["token"])
    console.click("//td//a[.='g']")
    console.enter("point", "good")
    position = lab.json("restore", "g@good", "--to", lab.fresh_path("x"))["position"]
    console.see(f"varve restore g@position:{position} ", "#answer")
    assert download(console, folder) == image


def test_a_download_is_of_the_moment_shown_though_its_bookmark_is_made_again(lab, console, folder):
    lab.primary("g/v").write_bytes(image := os.urandom(MiB))
    client = lab.protect("g/v").client("g/v")
    lab.bookmark("g", "good")
    console.enter("token", token(lab)["token"])
    console.click("//td//a[.='g']")
    console.enter("point", "good")
    console.see("can be restored", "#answer")
    client.pwrite(b"later" * 1024, 0)
    lab.varve("bookmark", "delete", "g", "good", "--yes")
    lab.bookmark("g", "good")
    assert download(console, folder) == image


def test_no_detail_of_a_group_looks_better_than_it_is(lab, console):
    host = lab.protect("g/v")
    lab.bookmark("g", "sound")
    lab.varve("verify", "g")
    lab.bookmark("g", "uncompared")
    host.stop()
    with lab.primary("g/v").open("r+b") as primary:
        primary.write(b"behind its back")
    time.sleep(1)
    lab.bookmark("g", "swallowed")
    console.enter("token", token(lab)["token"])
    console.click("//td//a[.='g']")
    console.see("no-splitter stopped")
    host.start()
    console.see("protected running")
    rows = r"swallowed .* UTC in a gap\nuncompared .* UTC with a warning\nsound .* UTC\n"
    console.wait(lambda: re.search(rows, console.find("body").text))

    lab.wait("g", "shipped")
    lab.set_store(errors=1)
    host.client("g/v").pwrite(b"not shipped", 0)
    console.wait(lambda: float(console.find("rect.unshipped").get_attribute("width")) > 0)


def test_a_download_that_meets_damage_is_explained_and_its_moment_refused(lab, console, folder):
    client = lab.protect("g/v", size=64 * MiB).client("g/v")
    client.pwrite(os.urandom(MiB), 63 * MiB)
    lab.bookmark("g", "mark")
    lab.wait("g", "shipped")
    (pack,) = (lab.data_dir("store") / "objects/varve/packs").iterdir()
    client.zero(MiB, 63 * MiB)
    lab.env["VARVE_NODE_UPLOAD_CACHE"] = "0"
    lab.forget_shipped_writes("g")
    content = bytearray(pack.read_bytes())
    content[len(content) // 2] ^= 1
    pack.write_bytes(content)

    console.browser.execute_cdp_cmd(
        "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(folder)}
    )
    console.enter("token", token(lab)["token"])
    console.click("//td//a[.='g']")
    console.enter("point", "mark")
    console.click("//button[.='Download the image']")
    console.see("damaged or missing", "#answer")
    assert "can be restored" not in console.find("#answer").text
    console.see("Stored objects are damaged")
