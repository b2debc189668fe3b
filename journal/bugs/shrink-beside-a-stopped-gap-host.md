# A shrink beside a stopped host of a `gap` group cuts what no point has

**Found by** a model tester of the operator's tools. **State:** fixed.

## How it showed

One host of a `gap` group was stopped, and its file was written. The other host wrote its volume's last MiB, and `volume resize` cut that off, saying that earlier points keep it. The stretch became a gap, so none did.

## Cause

[The first fix](shrink-in-a-gap-cuts-what-no-point-has.md) asked whether every volume was protected. That holds while a splitter has merely not vouched, although the present is refused then. It also asked only before its question.

## Fix

It waits up to 10 s until every splitter has spoken for the present, by the rule of `wait --protected`, and asks again after the answer.

The first try asked only whether the present is a point. The tester then showed the same loss in a `slow` group, where a stopped host holds no moment back, and its next start can still open a gap over it.

Comparing with the volume's last write would allow a shrink that is safe because that write came before the other host's stop. But that time leaves out what a resync has copied, so the plain rule stayed.

## Test

`test_not_while_another_host_of_the_group_is_away`.

## Cost

A shrink takes up to 2 s longer, and needs all of the group's splitters to run.
