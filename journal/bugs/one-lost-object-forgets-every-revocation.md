# One lost object made etcd's recovery forget every revocation

Found by a model tester of the operator's tools. It takes two faults, any time apart. **State:** fixed in part.

## How it showed

The store lost the first list of revocations, which the second had superseded. After etcd was recovered, both revoked operators restored volumes again.

## Cause

The search for the newest list began at 1, and took the first missing number for the end. It had been built to need no listing, since listings are late. So one 404 stood for "nothing was ever revoked".

## Options

| Option | |
| --- | --- |
| Store each list twice | Two lost objects do the same |
| Let running nodes put missing numbers back | A read of every number each minute, and no help if the loss comes with etcd's |
| Look some numbers past a hole | Any bound is a guess |
| **Begin at what a listing shows, and search on from there** | A late listing is made up for by the search, and a hole by the listing |

The newest eight that are listed are read and merged, in case the newest is damaged. Reading all would cost each start of a node the square of the number of revocations.

## The newest list

That left one case: the newest list is lost together with etcd, and nothing remembers that it existed. So we took the first option after all, and added a copy that does not depend on the store.

Each list is stored twice, and a node stores it anew within a minute if either object goes. Each node also keeps the revocations on its disk, which a recovery of etcd leaves alone, and gives them to etcd when it starts.
That covers hosts and nodes too, whom we could not shut out on a doubt without stopping every application.

To forget a revocation now takes both objects, most of etcd's disks and every node's disk, under the same authority.

## Tests and cost

`RevocationArchive.ALostListHidesNoLaterOne` and `OutlastsTheLossOfTheNewestList`. One listing at each start of a node, which [at first had to succeed](failing-listings-stop-revocations.md). Twice the requests for each list, and one small file on each node.
