"""Times each command, API call and console page, on a small and a large estate, and checks each answer.

usage: python3 -m bench.features [--sizes small,large] [--seed N] [--only PATTERN]

The store has the lab's default faults. A step that can be repeated gives the median of its runs.
"""

import argparse
import tempfile
from functools import partial
from pathlib import Path

from bench.common import parser_for, scratch_lab
from bench.features.changes import time_changes, time_new_machines
from bench.features.estate import SIZES, Estate, Size
from bench.features.hosts import time_hosts
from bench.features.queries import time_queries
from bench.features.reading import time_reading
from bench.features.second_site import time_a_disaster, time_copies
from bench.features.stopwatch import Stopwatch
from bench.features.web import time_the_web

# Those that change the estate come after those that expect it as it was built.
PARTS = (
    time_queries,
    time_the_web,
    time_reading,
    time_copies,
    time_hosts,
    time_new_machines,
    time_changes,
    time_a_disaster,
)


def measure(size: Size, options: argparse.Namespace) -> dict[str, float]:
    watch = Stopwatch(options.only, options.runs)
    new_lab = partial(scratch_lab, options.scratch, store_latency=options.store_latency)
    with tempfile.TemporaryDirectory(dir=options.sparse_in) as roomy, new_lab() as lab:
        estate = Estate(lab, new_lab, size, options.seed, Path(roomy), watch)
        print(estate.size, flush=True)
        estate.build()
        for time_part in PARTS:
            time_part(estate)
        if watch.failures:
            raise AssertionError("\n".join(watch.failures))
    return watch.seconds


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--sizes", default="small,large")
    parser.add_argument("--seed", type=int, default=1, help="draws the estate's figures and its data (1)")
    parser.add_argument("--runs", type=int, default=3, help="of each step, until they have taken 10 s (3)")
    parser.add_argument("--store-latency", default="50ms-300ms")
    parser.add_argument("--only", default="", help="time only the steps whose names match this")
    parser.add_argument(
        "--sparse-in", default="/dev/shm", help="takes sparse files of 64 TB, as ext4 does not"
    )
    options = parser.parse_args()
    results = {size: measure(SIZES[size], options) for size in options.sizes.split(",")}
    print(f"\n{'Seconds':<60}", *(f"{size:>8}" for size in results))
    for name in next(iter(results.values())):
        print(f"{name:<60}", *(f"{seconds[name]:8.2f}" for seconds in results.values()))


if __name__ == "__main__":
    main()
