# One lost object made etcd's recovery forget every revocation

Found by a model tester of the operator's tools. It takes two faults, any time apart.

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

## What is left

If the newest list is lost together with etcd, the revocations that only it had are forgotten. While a node runs, it stores that list again within about a minute.
The lists are not among the objects whose Object Lock is renewed: that set is also what `adopt --as-of` takes back, and a revocation must never be.

## Test and cost

`RevocationArchive.ALostListHidesNoLaterOne`. One listing at each start of a node, which [at first had to succeed](failing-listings-stop-revocations.md).

`KnownIssue.OneLostObjectForgetsEveryRevocation` shows what is left, and is expected to fail.
