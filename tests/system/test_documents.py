"""The documents name only what exists."""

import re
from pathlib import Path

from lab.harness.programs import VARVE, run

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
MANUAL = [ROOT / "README.md", *ROOT.glob("docs/*.md")]


def test_each_test_that_a_promise_rests_on_exists():
    sources = "".join(path.read_text() for kind in ("cc", "py") for path in ROOT.glob(f"tests/**/*.{kind}"))
    tests = {".".join(names) for names in re.findall(r"^TEST(?:_F|_P)?\((\w+),\s+(\w+)\)", sources, re.M)}
    tests |= set(re.findall(r"^def (test_\w+)", sources, re.M))
    cited = set(re.findall(r"`(test_\w+|[A-Z]\w+\.[A-Z]\w+)`", (ROOT / "docs/promises.md").read_text()))
    assert cited and cited - tests == set()


def test_each_link_leads_somewhere():
    links = [
        (page, link) for page in PAGES for link in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text())
    ]
    assert (
        links and [f"{page.name}: {link}" for page, link in links if not (page.parent / link).exists()] == []
    )


def test_each_link_of_the_manual_to_a_section_finds_its_heading():
    def sections(page):
        headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
        return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}

    links = [
        (page.name, page.parent / (path or page.name), section)
        for page in MANUAL
        for path, section in re.findall(r"\]\((?!https?:)([^)#]*)#([^)]+)\)", page.read_text())
    ]
    assert links and [link for link in links if link[2] not in sections(link[1])] == []


def test_the_sizing_example_prints_what_the_page_says():
    command, printed = re.search(r"\$ varve (.*)\n([^`]*)```", (ROOT / "docs/sizing.md").read_text()).groups()
    assert run(VARVE, *command.split()).stdout == printed
