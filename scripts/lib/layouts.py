"""Checks that no stored layout has changed, except by growing at its end.

    scripts/layouts            fails if a recorded field or enumerator was reordered, removed or retyped
    scripts/layouts --record   then records what was appended, and forgets the layouts that nothing reads

The codec is positional, so two fields of one type can change places and still decode. Only their names tell,
and C++20 cannot name a field, so this reads the source. A layout is a type that src/ decodes or loads from
etcd, one of WRITTEN_AS_BYTES, or a type inside one of those.

A field that is no longer used keeps its place, with the type `Unused` or with a name that begins "unused". An
enumerator does so with a name that begins "kUnused". To rename a field or a type, edit
tests/fixtures/layouts.txt. What is appended is guarded only once it is recorded, so record before a release.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
READS = re.compile(
    r"\b(?:decode|peek|load|load_all|read_slot|get_value|get_ledger_object|Mirror)<([\w:<>, ]+)>[( ]"
)
WRITTEN_AS_BYTES = {
    "node/journal/batch.cc": "BatchHeader EntryHeader",
    "node/journal/fixed.cc": "Envelope",
    "node/reduce/slice.cc": "Head",
    "host/splitter/dirty_map.cc": "Stored",
}
OPENING = re.compile(
    r"\b(struct|enum class) (?:\[\[[\w:]+\]\] )?(\w+)(?: : ([\w:]+))? \{|\busing (\w+) = ([^;]+);"
)
NOT_A_FIELD = re.compile(r"^(static|using|friend|template|struct|enum|class)\b|\boperator\b")

Layouts = dict[str, list[str]]


@dataclass(frozen=True)
class Definition:
    file: Path
    name: str
    members: tuple[str, ...]


def block(text: str, start: int) -> str:
    """What lies between the brace before `start` and its partner."""
    depth = 1
    for brace in re.compile("[{}]").finditer(text, start):
        depth += 1 if brace[0] == "{" else -1
        if depth == 0:
            return text[start : brace.start()]
    raise ValueError("unbalanced braces")


def fields(body: str) -> Iterator[str]:
    while (flat := re.sub(r"\{[^{}]*\}", "@", body)) != body:
        body = flat
    body = re.sub(r"\)[\w &]*@", ");", body)  # The body of a function ends its statement.
    for statement in body.split(";"):
        statement = " ".join(statement.split())
        declaration = re.split("[=@]", statement)[0].strip()
        if declaration and "(" not in declaration and not NOT_A_FIELD.search(statement):
            yield declaration


def enumerators(body: str) -> Iterator[str]:
    number = -1
    for item in filter(str.strip, body.split(",")):
        name, _, value = item.partition("=")
        number = int(value, 0) if value else number + 1
        yield f"{number} {name.strip()}"


@cache
def code_of(file: Path) -> str:
    return re.sub(r'"(?:\\.|[^"\\\n])*"|\'(?:\\.|[^\'\\])\'|//.*|/\*.*?\*/', "", file.read_text())


@cache
def definitions_in(file: Path, name: str) -> list[Definition]:
    found = []
    code = code_of(file)
    for match in OPENING.finditer(code) if name in code else ():
        if match[4] == name:
            found.append(Definition(file, name, ("= " + " ".join(match[5].split()),)))
        elif match[2] == name:
            members = (fields if match[1] == "struct" else enumerators)(block(code, match.end()))
            found.append(Definition(file, name, (*([f": {match[3]}"] if match[3] else []), *members)))
    return found


class Source:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    @cache
    def visible_from(self, file: Path) -> list[Path]:
        """The file and all that it includes, nearest first."""
        files = [file]
        for each in files:
            included = [self.directory / name for name in re.findall(r'#include "(.+)"', each.read_text())]
            files += [path for path in included if path not in files and path.exists()]
        return files

    def named_in(self, text: str, file: Path) -> Iterator[Definition]:
        for name in re.findall(r"\b[A-Z]\w+", text):
            yield from next(
                filter(None, (definitions_in(each, name) for each in self.visible_from(file))), []
            )[:1]

    def layouts(self) -> Layouts:
        files = sorted(path for path in self.directory.rglob("*") if path.suffix in (".h", ".cc"))
        reads = [(text, file) for file in files for text in READS.findall(code_of(file))]
        reads += [(names, self.directory / path) for path, names in WRITTEN_AS_BYTES.items()]
        pending = [each for text, file in reads if file.exists() for each in self.named_in(text, file)]
        seen: set[Definition] = set()
        while pending:
            if (definition := pending.pop()) not in seen:
                seen.add(definition)
                pending += self.named_in(" ".join(definition.members), definition.file)
        return {
            f"{each.name} in {each.file.relative_to(self.directory)}": list(each.members) for each in seen
        }


def keeps(recorded: str, present: str) -> bool:
    kind, _, name = present.rpartition(" ")
    is_retired = name.startswith(("unused", "kUnused")) and kind == recorded.rpartition(" ")[0]
    return present == recorded or is_retired or kind == "Unused"


def breaches(title: str, recorded: list[str], present: list[str]) -> list[str]:
    if any(member[0].isdigit() for member in recorded):  # An enumerator's place is its number.
        by_number = {member.split()[0]: member for member in present}
        present = [by_number.get(member.split()[0], "nothing") for member in recorded]
    padded = present + ["nothing"] * len(recorded)
    return [
        f"{title}: `{old}` has become `{new}`" for old, new in zip(recorded, padded) if not keeps(old, new)
    ]


def check(recorded: Layouts, present: Layouts, may_forget: bool) -> list[str]:
    problems = []
    for title, members in recorded.items():
        name = title.split()[0]
        moved = [other for other in present if other.split()[0] == name and other not in recorded]
        candidates = [title] if title in present else moved
        outcomes = [breaches(title, members, present[each]) for each in candidates]
        unread = [] if may_forget else [f"{title}: nothing reads it any more; if that is meant, use --record"]
        problems += sorted(outcomes or [unread], key=len)[0]
    return problems


def parse(text: str) -> Layouts:
    sections = [section.splitlines() for section in text.strip().split("\n\n") if section]
    return {title: [member.strip() for member in members] for title, *members in sections}


def render(layouts: Layouts) -> str:
    """A blank line and a title lie between any two layouts, so that git merges what is appended to each."""
    return "\n".join("\n  ".join([title, *layouts[title]]) + "\n" for title in sorted(layouts))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--record", action="store_true")
    parser.add_argument("--source", type=Path, default=ROOT / "src")
    parser.add_argument("--golden", type=Path, default=ROOT / "tests/fixtures/layouts.txt")
    arguments = parser.parse_args()
    present = Source(arguments.source).layouts()
    if problems := check(parse(arguments.golden.read_text()), present, may_forget=arguments.record):
        print(
            *problems, "Stored data would be misread. See scripts/layouts --help.", sep="\n", file=sys.stderr
        )
        return 1
    if arguments.record:
        arguments.golden.write_text(render(present))
    return 0


if __name__ == "__main__":
    sys.exit(main())
