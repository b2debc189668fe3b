"""Fails unless each folder of src/ includes only from itself and from those before it in ORDER.

A host and a node are separate processes: neither includes the other. What they share is in protocol/.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ORDER = """
    base/util base/runtime base/io
    clients/net clients/s3 clients/etcd
    stored/format stored/fold stored/text stored/pack stored/timeline stored/catalogue
    config protocol history history/standby
    host/nbd host/device host/splitter host/vm host/service
    node/access node/journal node/catalogue node/log node/link node/index node/reduce node/history node/ship
    node/hosts node/lock node/collect node/mirror node/etcd node/admin node/control node/web node/wiring
    cli
""".split()


def complaints(source: Path) -> Iterator[str]:
    folder = source.parent.relative_to("src").as_posix()
    if folder not in ORDER:
        yield f"{source}: give src/{folder} its place in {__file__}"
        return
    allowed = ORDER[: ORDER.index(folder) + 1]
    if folder.startswith("node/"):
        allowed = [each for each in allowed if not each.startswith("host/")]
    for include in re.findall(r'^#include "(.+)"', source.read_text(), re.MULTILINE):
        if Path(include).parent.as_posix() not in allowed:
            yield f"{source}: src/{folder} may not include {include}"


if __name__ == "__main__":
    sources = sorted(path for path in Path("src").rglob("*") if path.suffix in (".h", ".cc"))
    sys.exit("\n".join(line for source in sources for line in complaints(source)) or None)
