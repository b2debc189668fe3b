"""`varve export` and `varve apply`."""

import pytest

from lab.harness.programs import wait_until

ESTATE = """
[defaults]
keep_all = "24h"

[[group]]
name = "orders.eu"
keep = ["1h:7d", "1d:365d"]
copies = 3
bookmark_every = "6h"
bookmark_freeze = true

[[group]]
name = "mail"
keep = []
on_overload = "gap"
max_stall = "1.5s"
"""

AS_TYPED = """\ufeff# From an editor on Windows\r
[[group]]\r
\tname='mail'  # noisy\r
  keep-all = " 1 d "\r
  keep = "none"\r
  on-overload = "Gap"\r
  max_stall = '1500ms'\r
  copies = "2"\r
  bookmark_every = 0"""


@pytest.fixture
def file(folder):
    def write(text):
        (folder / "groups.toml").write_bytes(text.encode())
        return folder / "groups.toml"

    return write


def names(entries):
    return [entry["name"] for entry in entries]


def test_a_file_and_the_commands_make_equal_estates(make_lab, file):
    by_hand, by_file = make_lab(), make_lab()
    for flags in (
        "mail --keep none --on-overload gap --max-stall 1500ms",
        "orders.eu --keep 1h:7d --keep 1d:365d --copies 3 --bookmark-every 6h --bookmark-freeze",
    ):
        by_hand.varve("group", "create", *flags.split(), "--keep-all", "1d")
    exported = by_hand.varve("export").stdout

    assert names(by_file.json("apply", file(ESTATE), "--dry-run")["created"]) == ["mail", "orders.eu"]
    assert by_file.json("export") == []
    assert names(by_file.json("apply", file(ESTATE))["created"]) == ["mail", "orders.eu"]
    assert by_file.varve("export").stdout == exported

    for text in (ESTATE, exported, AS_TYPED, ""):
        again = by_file.json("apply", file(text))
        assert again["created"] == again["changed"] == []
    assert again["not_in_file"] == ["mail", "orders.eu"]
    assert by_file.varve("export").stdout == exported


def test_nothing_changes_while_a_loss_of_history_lacks_consent(lab, file):
    lab.varve("apply", file(ESTATE))
    before = lab.varve("export").stdout
    # Leaving a line out shortens retention too.
    shorter = file(ESTATE.replace('keep = ["1h:7d", "1d:365d"]', "") + '[[group]]\nname = "new"')
    assert "shortens the retention of orders.eu" in lab.varve("apply", shorter, expect=2).stderr
    shown = lab.varve("apply", shorter, "--dry-run", "--yes").stdout
    assert '~ orders.eu: keep = ["1h:30d"], was ["1h:7d", "1d:365d"]' in shown and "shortens" in shown
    assert lab.varve("export").stdout == before

    (changed,) = lab.json("apply", shorter, "--yes")["changed"]
    assert changed["shortens_retention"]
    assert lab.json("group", "show", "orders.eu")["policy"] == changed["policy"] != changed["was"]
    longer = file(shorter.read_text().replace("24h", "48h"))
    assert names(lab.json("apply", longer)["changed"]) == ["mail", "new", "orders.eu"]


def test_a_bad_file_changes_nothing_and_its_line_is_named(lab, file):
    good = '[[group]]\nname = "good"\n[[group]]\n'
    for rest, complaint in {
        'name = "b"\nkeepall = "1d"': ':5: "keepall" does not belong here; did you mean keep_all?',
        'name = "b"\nkeep_all = 72': ":5: '72' is not a duration",
        'name = "b"\nkeep_all = 72h': ":5: this is not valid TOML",
        'name = "b"\nkeep_all = "1d"\nkeep-all = "2d"': "keep_all is set twice",
        'name = "b"\nkeep = ["30d:1h"]': "keeps nothing",
        'name = "b"\nkeep = ""': ":5: ",
        'name = "b"\ncopies = 4294967298': ":5: ",
        'name = "b"\non_overload = "drop"': "neither slow nor gap",
        'name = "../b"': "not a valid group name",
        'name = "good"': ":4: good is listed twice",
        "a." * 400_000 + "a = 1": ":4: a line may have",
        "copies = 2": ":3: this group needs",
        'name = "b"\n[[groups]]': "did you mean group?",
    }.items():
        assert complaint in lab.varve("apply", file(good + rest), "--yes", expect=2).stderr
    assert "as many nodes" in lab.varve("apply", file(good + 'name = "b"\ncopies = 5'), expect=1).stderr
    assert lab.json("export") == []


def test_more_groups_than_warrants_are_all_made_and_audited(lab, file):
    wanted = [f"g{index:03}" for index in range(300)]
    lab.varve("apply", file("".join(f'[[group]]\nname = "{name}"\n' for name in wanted)))
    assert names(lab.json("export")) == wanted

    def audited():
        return {
            each["detail"][:4] for each in lab.json("audit", "-n", 1000) if each["action"] == "create-group"
        }

    wait_until(lambda: audited() == set(wanted), "the audit log")
