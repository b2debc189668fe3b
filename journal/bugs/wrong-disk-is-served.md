# A wrong disk is served until its check ends

**Found by** a model tester, in [the design's entry](../first-write.md). **State:** fixed.

## How it showed

`protect --from` is given a disk that differs from the point past its first 64 MiB. It is served before the check has come that far, so the application reads bytes that the point never had.

## Cause

A read did not wait for the check of its range, and a disk that had failed its check was served on.

## The first fix

A read of a pending range first compares it with the point's bytes. A disk that fails its check gets no more clients until a rollback, a `--supersede` or another disk. [The decision](../checked-reads.md) has the options and the cost.

Two ways through were left at first, and [are closed](../checked-reads.md#without-the-cluster-or-the-map): a volume that went on alone, and a check that had lost its map.

A second model rejected that as incomplete: a `--supersede` that was left on the command line, and was later than the point, still freed reads while the cluster was away.

## The fix

The note has the time at which the check began, and no earlier `--supersede` counts. A wrong disk is no longer withheld, but [reads as its point](../checked-reads.md#one-rule-for-every-disk).

## Tests

`WrongDisk.OnlyAConsentThatIsLaterThanItsCheckServesIt`, the rest of `tests/unit/splitter/wrong_disk_test.cc`, and `tests/known_issues/fixed/wrong-disk-is-served.py`. The simulator's mover fails a seed in which a client reads a wrong disk's flaw without consent.
