"""Fails if two files define a type of the same name: they would link silently, and share templates."""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

NAMESPACE = re.compile(r"namespace ?([\w:]*) \{")
DEFINITION = re.compile(r"(?:class|struct|enum class) (\w+)(?: final)?(?: :.*)? \{")


def types_in(path: Path) -> Iterator[str]:
    namespaces: list[str] = []
    for line in path.read_text().splitlines():
        if opened := NAMESPACE.fullmatch(line):
            namespaces.append(opened[1] or str(path))
        elif line.startswith("}  // namespace"):
            namespaces = namespaces[:-1]
        elif defined := DEFINITION.match(line):
            yield "::".join([*namespaces, defined[1]])


def main() -> int:
    homes: dict[str, list[str]] = defaultdict(list)
    for folder in ("src", "lab", "tests/world"):
        for path in [*Path(folder).rglob("*.h"), *Path(folder).rglob("*.cc")]:
            for name in types_in(path):
                homes[name].append(str(path))
    clashes = {name: paths for name, paths in homes.items() if len(paths) > 1}
    for name, paths in clashes.items():
        print(f"{name} is defined in {' and '.join(paths)}")
    return int(bool(clashes))


if __name__ == "__main__":
    sys.exit(main())
