"""Calendar tiers, wherever a policy is set or shown. The unit tests have what they keep."""

import random

from lab.harness.api import Api
from lab.harness.programs import KiB, MiB


def test_a_calendar_tier_is_set_and_shown_everywhere(shared_lab):
    lab, api = shared_lab, Api(shared_lab)
    made = lab.varve("group", "create", "books", "--keep", "month:7y", "--time-zone", "Europe/Berlin")
    words = "the last point of each month for 7y, in Europe/Berlin"
    assert words in made.stdout and words in lab.varve("group", "show", "books").stdout
    policy = api("GET", "groups/books")["policy"]
    assert (policy["keep"][0]["calendar"], policy["time_zone"]) == ("month", "Europe/Berlin")

    (file := lab.dir / "groups.toml").write_text(exported := lab.varve("export").stdout)
    assert 'keep = ["month:7y"]\ntime_zone = "Europe/Berlin"' in exported
    assert lab.json("apply", file)["changed"] == []
    file.write_text(exported.replace("month:7y", "year:7y"))
    assert lab.json("apply", file, "--dry-run")["changed"][0]["shortens_retention"]
    shorter = api("PATCH", "groups/books", {"policy": {"keep": ["month:5y"]}}, expect=428)
    assert words in shorter["losses"][0]

    longer = {"keep": ["day:3mo", "month:10y"], "time_zone": "Asia/Tokyo"}
    assert api("PATCH", "groups/books", {"policy": longer})["policy"]["time_zone"] == "Asia/Tokyo"
    api("PATCH", "groups/books", {"policy": {"time_zone": "Asia/Tokio"}}, expect=400)
    for flag in ("--time-zone=Berlin", "--keep=monthly:7y", "--keep=month:7m", "--keep=day:2d"):
        lab.varve("group", "set", "books", flag, "--yes", expect=2)
    assert lab.group("books")["policy"]["time_zone"] == "Asia/Tokyo"


def test_a_plan_measures_what_changes(make_lab):
    lab = make_lab()
    lab.create_group("g")
    lab.primary("g/v").write_bytes(bytes(MiB))
    host = lab.protect("g/v")
    plan = ("plan", "--rate=10MB/s", "--reduction=2", "--uplink=1GB/s", "--data=1TB", "--keep=month:7y")
    host.client("g/v").pwrite(random.randbytes(64 * KiB), 0)
    lab.wait("g", "shipped")
    busy = lab.json(*plan, "--measure")
    # A few seconds are scaled up to a month, as far as the volumes' size.
    assert [each["bytes"] for each in busy["changes"]] == [10**12]
    assert lab.json(*plan, "--measure", "--changes=1mo:10GB")["store_size"] < busy["store_size"] / 10
