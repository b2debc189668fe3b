"""What a user types is what runs."""

import json
import sys

import pytest


@pytest.fixture(scope="module")
def lab(shared_lab):
    shared_lab.create_group("ab")
    client = shared_lab.protect("ab/v").client("ab/v")
    shared_lab.bookmark("ab", "good")
    client.pwrite(b"bad", 0)
    shared_lab.wait("ab", "shipped")
    return shared_lab


def test_a_command_gets_its_words_as_they_were_typed(lab, folder):
    words = ["[ a,b ]", "[]", "[[x]]", "x]", "", "%%", "{}", "++", "--", "--json", "--at=", "-h", "status"]
    record = "import json, sys; json.dump(sys.argv[2:], open(sys.argv[1], 'w'))"
    for verb in (("drill", "ab"), ("bisect", "ab", "--good", "good", "--bad", "latest")):
        seen = folder / verb[0]
        lab.varve(*verb, "--", sys.executable, "-c", record, seen, *words, expect=None)
        assert json.loads(seen.read_text()) == words
    lab.varve("drill", "ab", "--", "sh", "-c", "[ ! -d / ]", expect=1)


def test_a_name_keeps_its_brackets(lab, folder):
    before = lab.group("ab")["policy"]
    assert "[ab]" in lab.varve("group", "set", "[ab]", "--max-stall", "9s", expect=1).stderr
    assert lab.group("ab")["policy"] == before
    assert '"[x]" is not expected' in lab.varve("gc", "[x]", expect=2).stderr
    lab.varve("restore", "ab@latest", "--to", folder / "[a,b]")
    assert (folder / "[a,b]/v.img").exists()


@pytest.mark.parametrize("empty", [("--at", ""), ("--at=", "--pin")])
def test_an_empty_value_is_not_an_option_left_out(lab, empty):
    assert "--at: the value is empty" in lab.varve("bookmark", "create", "ab", "now", *empty, expect=2).stderr
    assert [mark["name"] for mark in lab.json("bookmark", "list", "ab")] == ["good"]
    lab.varve("bookmark", "list", "ab", "--from-store", "", expect=2)
