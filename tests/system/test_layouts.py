"""Stored layouts only grow at their ends, and scripts/layouts notices any other change."""

import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
SAMPLE = """
enum class Colour : uint8_t { kRed = 1, kGreen };
struct Inner {
  uint64_t first = 0;  // A comment; with {braces}.
  uint64_t second{};
  bool is_empty() const { return first == second; }
  Colour colour = Colour::kRed;
};
struct Outer {
  std::vector<Inner> inners;
};
Outer read(Bytes bytes) { return decode<Outer>(bytes); }
"""


def layouts(*arguments):
    return subprocess.run([ROOT / "scripts/layouts", *arguments], capture_output=True, text=True)


def test_no_stored_layout_has_changed():
    result = layouts()
    assert result.returncode == 0, result.stderr


@pytest.fixture
def edited(tmp_path):
    def run(old, new, *arguments):
        assert old in SAMPLE
        (tmp_path / "sample.cc").write_text(SAMPLE.replace(old, new))
        return layouts("--source", tmp_path, "--golden", tmp_path / "golden", *arguments)

    (tmp_path / "golden").write_text("")
    assert run("", "", "--record").returncode == 0
    return run


@pytest.mark.parametrize(
    "old, new",
    [
        ("first = 0;  // A comment; with {braces}.\n  uint64_t second{}", "second; uint64_t first"),
        ("uint64_t second{};", ""),
        ("Colour colour = Colour::kRed;", ""),
        ("uint64_t second", "int64_t second"),
        ("uint64_t second", "bool added; uint64_t second"),
        ("kRed = 1, kGreen", "kRed = 1, kBlue, kGreen"),
    ],
)
@pytest.mark.parametrize("arguments", [[], ["--record"]])
def test_a_change_that_would_misread_stored_data_fails(edited, old, new, arguments):
    result = edited(old, new, *arguments)
    assert result.returncode == 1 and "has become" in result.stderr


@pytest.mark.parametrize(
    "old, new",
    [
        ("Colour::kRed;", "Colour::kRed; bool added;"),
        ("uint64_t second", "Unused second"),
        ("uint64_t second", "uint64_t unused_second"),
        ("kGreen", "kUnusedGreen, kBlue"),
    ],
)
def test_a_layout_may_grow_and_retire_a_field(edited, old, new):
    assert edited(old, new).returncode == 0


def test_two_people_can_append_to_neighbouring_layouts(edited, tmp_path):
    base, ours, golden = tmp_path / "base", tmp_path / "ours", tmp_path / "golden"
    shutil.copy(golden, base)
    edited("Colour::kRed;", "Colour::kRed; bool one;", "--record")
    shutil.move(golden, ours)
    shutil.copy(base, golden)
    edited("inners;", "inners; bool other;", "--record")
    subprocess.run(["git", "merge-file", ours, base, golden], check=True)
    assert "bool one" in ours.read_text() and "bool other" in ours.read_text()
