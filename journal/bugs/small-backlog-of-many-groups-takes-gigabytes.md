# Shipping a small backlog of many groups took gigabytes

Found by a model tester.

## How it showed

Thirty groups wrote 512 bytes at a time. Shipping 100 MiB of that from the journal took 2.3 GB on a node with a cache of 768 MiB.

## Cause

A read goes across up to 32 KiB of other groups' records. Each payload was a slice that kept its whole read alive, while every budget counts only payloads.

## Fix

`Segment::read` copies a stream's records together as each read arrives, unless they are three quarters of a large read. Copying in the shipper would have left other readers as they were,
and one call could still have held 64 times what it returned. The cost is one copy of at most 192 KiB for each read. Large writes are not copied.

Each group still reads across the others' records, which is cheaper than a request for each of its own.

## Test

`Proportion.RecordsKeepNoOtherStreamsBytesAlive`.
