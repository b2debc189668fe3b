"""The longest wait of a write when a node is killed, when a rack is, and when all nodes restart.

    /usr/bin/python3 -m bench.losses [--groups 1000] [--lose node rack all]

The estate and the judging of its restores are those of bench.storm, with ample cores. Lost nodes are started
again before the next loss. All files are in memory, unless --scratch is given.
"""

import math
import sys
import time
from pathlib import Path

from bench.common import Scorecard, parser_for, scratch_lab
from bench.storm import count_wrong_restores, kill, put_in_racks, say, start_load, time_until_protected
from lab.harness.points import SECOND, Point

LIMITS = {"node": 0.5, "rack": 1, "all": 5}


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--lose", nargs="+", choices=LIMITS, default=list(LIMITS))
    parser.add_argument("--nodes", type=int, default=12, help="in three racks (12)")
    parser.add_argument("--groups", type=int, default=200, help="(200)")
    parser.add_argument("--volumes", type=int, default=2, help="in each group (2)")
    parser.add_argument("--hosts", type=int, default=20, help="(20)")
    parser.add_argument("--rate", default="5MB/s", help="of all hosts (5MB/s)")
    parser.add_argument("--calm", type=float, default=3, help="seconds before and after each loss (3)")
    parser.add_argument("--patience", type=float, default=180, help="seconds to wait for recovery (180)")
    args = parser.parse_args()
    score = Scorecard()
    groups = [f"g{number}" for number in range(args.groups)]
    settings = ["node.disk_cache=0", "node.upload_cache=0"]
    options = {"nodes": args.nodes, "journal_size": "128MiB", "set": settings}
    with scratch_lab(args.scratch or Path("/dev/shm"), (), **options) as lab:
        racks = put_in_racks(lab)
        victims = {"node": racks[0][-1:], "rack": racks[-1], "all": lab.names("node")}
        load, busiest = start_load(lab, groups, args)
        spells, kills = [], []
        with load:
            for loss in args.lose:
                time.sleep(args.calm)
                began = time.time_ns()
                say(f"lost: {loss}")
                kills.append(kill(lab, victims[loss]))
                time.sleep(0 if loss == "all" else args.calm)
                lab.start_together(*victims[loss])
                if time_until_protected(lab, len(groups), args.patience) == math.inf:
                    sys.exit("MISSED: the groups were not all protected again")
                spells.append((loss, began, time.time_ns()))
            load.finish()
        writes = load.writes()
        for loss, began, ended in spells:
            met = writes[(writes["ended"] > began) & (writes["sent"] < ended)]
            longest = float((met["ended"] - met["sent"]).max(initial=0)) / SECOND
            score.add(f"longest wait, with this lost: {loss}", longest, "s", most=LIMITS[loss])
        moments = [Point.at(group, began + SECOND) for _, began, _ in spells for group in busiest[:3]]
        score.add_errors("wrong restores", count_wrong_restores(lab, groups, moments, load, kills))
    return int(score.missed)


if __name__ == "__main__":
    sys.exit(main())
