# Backdated delete markers defeated `--as-of`

Found by a model, by reading its own [fix](backdated-versions-defeat-as-of.md). **State:** fixed in part.

## How it showed

On a store that lets a writer choose a date, a delete marker that was dated just after its object hid that from every `--as-of`. So did an empty version over a catalogue's copy, for `latest`.

## Cause

A version was passed over only if it did not authenticate, and a marker has nothing to authenticate.

## Fix

A marker's word is no longer taken. A reader that asks for a hidden key gets the authentic version under it, and `adopt --as-of` puts back each one that its check has asked for.

| Option | |
| --- | --- |
| Ignore every marker | An adoption of the past hides the catalogues that it gives up, and may use their numbers again. They would come back, and pass for the newest |
| Have that adoption store a signed list of what it hid | Adoptions by 0.4.0 have none, and the list could be hidden too |
| Put every hidden pack back | Each would have to be downloaded to be trusted: up to a whole period of garbage |
| **Believe a marker only over labels and catalogues that are older than the last owner's label** | The label's date is that of the first version with its bytes, so storing it again does not move it |

## Tests and cost

`HiddenHistory.BackdatedMarkersHideNothingThatThePastNeeds` and `WhatAnAdoptionOfThePastGaveUpStaysHiddenAndRaisesNoAlarm`, on a bucket in memory. A hidden version that is asked for is downloaded once more, and that includes the fuller version of a pack that was hollowed within the last period.

## What is left

Whoever also has the encryption key, on a store that lets them choose dates, can write a catalogue that no reader can tell from Varve's. A node has every secret that a signature could rest on, and such a store attests no order. `KnownIssue.BackdatedMarkersDefeatAsOf` shows it.

An object that is both unlisted and hidden cannot be locked, since nothing gives its version's id. The pass then fails, and says what to delete.
