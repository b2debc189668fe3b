"""One patch reaches many groups, on several nodes, at the same time. How often is it uploaded?

    /usr/bin/python3 -m bench.streams.patch FILE

The first megabytes of FILE go to each group's volume, at another offset in each, all groups in step.
The uploaded bytes are set beside those of one group alone, and every group is restored and compared.
"""

import os
import shutil
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.common import MB, Scorecard, parser_for, scratch_lab
from bench.streams.replay import replay
from lab.harness.estate import Lab
from lab.harness.programs import MiB

WRITE_SIZE = 128 * 1024
SHIFT = 4096


def uploads(lab: Lab) -> tuple[int, int]:
    """The bytes that the store has received, and those of packs among them."""
    packs = sum(node["shipped_pack_bytes"] for node in lab.json("status")["nodes"])
    return lab.status()["store"]["uploaded_bytes"], packs


def uploaded_for(patch: memoryview, count: int, args: Namespace) -> list[int]:
    offsets = {f"g{index}": index * SHIFT for index in range(count)}
    with scratch_lab(args.scratch, nodes=args.nodes, journal_size="2GiB") as lab, ThreadPoolExecutor(
        16
    ) as pool:
        list(pool.map(lab.create_group, offsets))
        host = lab.protect(*(f"{group}/os" for group in offsets), size=len(patch) + 16 * MiB)
        list(pool.map(lambda group: lab.wait(group, "shipped"), offsets))
        before = uploads(lab)
        writes = (
            (f"{group}/os", offset + at, patch[at : at + WRITE_SIZE])
            for at in range(0, len(patch), WRITE_SIZE)
            for group, offset in offsets.items()
        )
        replay(writes, {volume: host.uri(volume) for volume in host.volumes}, args.rate * MB)
        list(pool.map(lambda group: lab.bookmark(group, "patched"), offsets))
        list(pool.map(lambda group: lab.wait(group, "shipped"), offsets))
        uploaded = [after - earlier for after, earlier in zip(uploads(lab), before)]

        def compare(group: str) -> None:
            restored = lab.restore(f"{group}@patched", from_store=True)
            with (restored / "os.img").open("rb") as image:
                if os.pread(image.fileno(), len(patch), offsets[group]) != patch.tobytes():
                    raise AssertionError(f"{group} was restored wrongly")
            shutil.rmtree(restored)

        list(pool.map(compare, offsets))
    return uploaded


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--size", type=int, default=32, help="of the patch, in MiB (32)")
    parser.add_argument("--groups", type=int, default=100, help="(100)")
    parser.add_argument("--nodes", type=int, default=4, help="(4)")
    parser.add_argument("--rate", type=int, default=200, help="MB/s in all (200)")
    args = parser.parse_args()

    with args.file.open("rb") as file:
        patch = memoryview(file.read(args.size * MiB))
    (once, packs_once), (in_all, packs) = (uploaded_for(patch, count, args) for count in (1, args.groups))
    score = Scorecard()
    score.add("uploaded for one group", once / MB, "MB")
    score.add(f"uploaded for {args.groups} groups, beside that", in_all / once, "times")
    score.add("  of packs alone", packs / packs_once, "times", most=1.2)
    score.add("host bytes per uploaded byte", args.groups * len(patch) / in_all, ": 1")
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
