# A longer `--delete-after` does not keep the moments that a mirror already holds back

**Found by** a model tester. **State:** open. 0.4.0 is worse: it drops those moments at once.

## How it showed

Retention was shortened by mistake. While the mirror still restored the dropped bookmark, its delay was raised from 45 s to 30 days. Once the 45 s had passed, the restore exited with 5. With 30 days from the start it worked. Raising the delay is what an admin would do to gain time.

## Cause

By reading: `keep_catalogue` (`src/stored/catalogue/kept_catalogues.cc`) puts the *end* of the delay in the key, and `find_kept_catalogue` and `drop_kept_catalogues` go by that. Objects and deleted groups have the *start* on record, and go by the present delay (`src/node/mirror/sweep.cc`, `may_forget` in `service.cc`). So the objects stay, and the audit deletes the only catalogue that leads to them. A shorter delay should give the reverse, which was not run: a kept catalogue without its objects, and exit 6.

## How to avoid it

Put the start in the key, and add the note's present delay.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/longer-delay-does-not-keep-a-mirrors-dropped-moments.py` is expected to fail.
