# `plan` ignores the nodes' cores

**Found by** the models that develop Varve. **State:** fixed.

## How it showed

For a burst of 3 GB/s on three nodes and a wide uplink, `varve plan` gave no backlog. A node of 8 cores ships about 70 MB/s of real databases and logs, so journals that were sized by it would have been far too small.

## Cause

It took the uplink for the only limit on shipping.

## Options

| Option | Why not |
| --- | --- |
| Take a number of cores | The one measured limit does not grow with them: half of the 8 were idle, since batches take turns at the cache |
| No limit unless one is given | The default would stay wrong, on the unsafe side |
| Refuse without a rate | Every command line in use would fail |

## Fix

The drain is the lesser of the uplink's and `--node-rate` times the nodes that ship, with one dead and at most one for each group. The default is the measured 70 MB/s. Without `--nodes`, the plan takes as few as keep up.

For the brief's estate at 4 to 1, the backlog is 2.68 TB by default. It was 1.68 TB, which now takes `--node-rate 150MB/s`.

## Tests

`Plan.TheNodesCoresLimitShippingAsTheUplinkDoes`, and the plan's part of `test_admin.py`. The other tests of the plan now give their nodes an ample rate, and assert what they did.

## Cost

Data that is cheaper to ship, and bigger nodes, are planned too generously until a rate is given. A plan with too few nodes exits with 1, and names both ways on.
