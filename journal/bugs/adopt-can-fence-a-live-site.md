# `adopt` can fence a living site

**Found by** a model tester, in [the roll call's entry](../roll-call.md). **State:** open.

## How it showed

The first site's nodes are paused while `adopt`, without `--fence`, asks whether the bucket's owner lives. A cut from the store for those 7 s does the same. The living site is fenced for good, and its saved writes never ship.

## Cause

Silence counts as the owner's death, and a fence cannot be lifted.

## What was tried

Only some nodes looked for the question, drawn by chance, so a healthy cluster could miss it. Now every node looks.

The rest has no fix that we can see. A site that is paused or cut off for the whole wait leaves the bucket just as a dead one does, and `adopt --yes` must take a dead site's bucket. So any wait leaves a longer pause. Letting the old owner lift the fence afterwards would take the bucket from an adopter that has acknowledged writes. Nobody else has checked this argument yet.

## Test

`tests/known_issues/hangs/adopt-can-fence-a-live-site.py` is expected to fail.
