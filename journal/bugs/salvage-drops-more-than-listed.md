# A salvage drops more writes than was listed

**Found by** a model, by reading its own [salvage](node-reverted-with-its-memory-cuts-the-log-short.md#what-a-salvage-leaves). **State:** fixed.

## How it showed

A unit test has shown it for two damaged copies. The moments concerned are refused.

## Cause

A salvage must end on whole content, so it stops at the last whole moment. It took its records from the first silent copy that answered, and did not join two.

## Two damaged copies

A salvage now reads every silent copy of the epoch that answers. What the first lacks comes from the others, if its hash follows from the record before. `Salvage.TwoSilentCopiesMakeUpForEachOthersDamage` failed before that.

It does not wait for a copy that is still away, so that one's part is dropped.

| Option for that | Verdict |
| --- | --- |
| Wait for it | An operator who recovers meanwhile would lose the first copy's writes too |
| Salvage again when it returns | Nothing tells the first salvage's records from a host's new copy, so the volume seems to have a newer point. The placement would have to say how far each volume has come. Not built |
| Keep the first copy listed, and move the parting up to the salvage's moment | That needs no new field, but the parting has three more uses. It says whether other hosts have written since, it is the base if the gap grows back over that moment, and it is read for newer points. Moved, it would call a torn moment whole, or skip writes. Not built |

`KnownIssue.ADamagedCopyThatReturnsAfterTheSalvageAddsNothing` is expected to fail.

## Writes that end inside a copy or a rollback

Nothing was built. We argued that no design can keep them, since no disk ever held that content, and a second reader did not accept the argument. So it stays open, with no test.

## The rest

Salvage has given way to [strays](../strays.md), which need no whole content. Each copy stores what it can read whenever it returns. The tests are `Rescue.JoinsDamagedCopiesThatReturnFarApart` and `Rescue.GivesThemThoughTheyEndInsideACopy`.
