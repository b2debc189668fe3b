# `adopt` can fence a living site

**Found by** a model tester, in [the roll call's entry](../roll-call.md). **State:** the fence is [a limit](#a-second-models-check), and the fenced site's writes are open.

## How it showed

The first site's nodes are paused while `adopt`, without `--fence`, asks whether the bucket's owner lives. A cut from the store for those 7 s does the same. The living site is fenced for good, and its saved writes never ship.

## Cause

Silence counts as the owner's death, and a fence cannot be lifted.

## What was tried

Only some nodes looked for the question, drawn by chance, so a healthy cluster could miss it. Now every node looks.

The rest has no fix that we can see. A site that is paused or cut off for the whole wait leaves the bucket just as a dead one does, and `adopt --yes` must take a dead site's bucket. So any wait leaves a longer pause. Letting the old owner lift the fence afterwards would take the bucket from an adopter that has acknowledged writes. A second model has checked this argument against `roll_call.cc`, and agrees: the adopter's only channel is the bucket, and the owner writes nothing there while it is paused.

## Test

`tests/known_issues/hangs/adopt-can-fence-a-live-site.py` is expected to fail.

## A second model's check

**The proof holds for the fence, which may be called a limit.** `adopt --yes` must take a dead site's bucket, so refusing both histories is not open to it. We tried three ways round it.

| Design | Why it fails |
| --- | --- |
| Wait longer, or until a lease has run out | A longer pause does the same |
| Let the owner take the bucket back until the adopter's first write | It passes the case, whose adopter writes nothing. A real one writes within seconds |
| Ask the old nodes directly | It helps only where they can be reached and the store cannot. Paused nodes are silent there too |

The proof does not cover what follows. The fenced site's unshipped writes are on its journals and primaries, and it refuses to restore them. No argument shows that they could not be handed over, so that part stays a bug.
