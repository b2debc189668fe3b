# A group shows as protected while its `latest` is held back

**Found by** a model, while it checked the tests that had changed. **State:** open.

## How it showed

After a splitter stops together with its nodes, `latest` lacks new saved writes until the whole primary is compared, while `status` says `protected`.

## Cause

Moments during that comparison are [refused](../exact-or-refused.md), but the group's state and `wait --protected` do not count that.

## What was tried

No fix has been tried.

## Test

None has been written.

## A comparison that outlasted a test

One of eight runs of the promise checker under AddressSanitizer, at a load of 250, ended with `wait --shipped` timing out. Everything had been killed, and a node was deafened 11 s later. Eight volumes were compared within 90 s. The ninth had not been after 277 s, with no line in any log. It had 4,281 overwritten ranges to check, most at a position of their own. We have not established whether it was slow or stuck.
