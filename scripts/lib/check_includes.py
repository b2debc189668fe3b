"""Fails unless each folder of src/ includes only from itself and from those before it in ORDER."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ORDER = """
    base net store format control config access journal log pack index reduce timeline catalogue history ship
    hosts collect nbd splitter etcd admin node web cli
""".split()


def complaints(source: Path) -> Iterator[str]:
    folder = source.parts[1]
    if folder not in ORDER:
        yield f"{source}: give src/{folder} its place in {__file__}"
        return
    allowed = ORDER[: ORDER.index(folder) + 1]
    for include in re.findall(r'^#include "(.+)"', source.read_text(), re.MULTILINE):
        if include.split("/")[0] not in allowed:
            yield f"{source}: src/{folder} may not include {include}"


if __name__ == "__main__":
    sources = sorted(path for path in Path("src").rglob("*") if path.suffix in (".h", ".cc"))
    sys.exit("\n".join(line for source in sources for line in complaints(source)) or None)
