"""A real browser on the console of a case's lab."""

import contextlib
import json
import pathlib
import sys
import types

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2]))

from lab.harness.web import Console, open_browser  # noqa: E402


@contextlib.contextmanager
def open_console(lab):
    with open_browser(lab.dir / "browser") as browser:
        yield Console(types.SimpleNamespace(process=lab.processes().get), browser)


def log_in(lab, console, group):
    console.enter("token", json.loads(lab.varve("token", "--json").stdout)["token"])
    console.click(f"//td//a[.='{group}']")


def answer(console):
    console.wait(lambda: console.find("#answer").text not in ("", "Looking…"), "an answer")
    return console.find("#answer").text


def pick(console, point):
    console.enter("point", point)
    return answer(console)
