"""A command that overwrites says with what, and what is wrong with it, before it asks."""

import os

from lab.harness.programs import MiB


def test_the_question_names_the_moment_and_its_warnings(lab, folder):
    lab.create_group("g", on_overload="gap")
    host = lab.protect("g/v", size=MiB)
    host.client("g/v").pwrite(b"saved", 0)
    host.kill()
    held_back = lab.json("restore", "g@latest", "--to", folder / "out")
    (target := folder / "target").write_bytes(newer := os.urandom(MiB))
    fill = ("--listen", f"unix:{folder}/s", "--state", folder / "state", "--fill")
    for command in (("restore", "g@latest", "--onto"), ("serve", "g@latest", *fill)):
        refusal = lab.varve(*command, f"v={target}", expect=2).stderr
        question = refusal[refusal.index("This overwrites") :]
        assert f"{target} with g@{held_back['time']}" in question and held_back["warnings"][0] in question
    assert target.read_bytes() == newer
    assert f"varve rollback g@{held_back['time']}" in lab.varve("rollback", "g@latest", expect=4).stderr
