# One `serve` or `mount` stopped all of its group's expiry

Found by a model tester in the first check of 0.2.0.

## How it showed

While one moment was served, 110 MiB of later writes stayed in the bucket long after they had expired.

## Cause

A pin's timeline was marked with the group's sheets. So no sheet could be made again while any pin existed, and each went on naming all that had been retained when it was made.

## The fix

The group's sheets now follow its retention, pins or not. A sheet records which retention it was made from, so it is known whether it holds for a pin. A pin for which one does not gets sheets of its own in the ledger, starting from those that still hold.
Walking the pin's timeline in each collection would have been simpler, and would read three days of a busy group's history every hour for as long as a mount lasts.

A pin still keeps all that was retained when it was made, and not only the served moment.

## Test and cost

`Ledger.APinKeepsItsOwnHistoryAndNothingThatIsWrittenLater`. The planted bug and the model's bug are now that a later sheet is taken for a pin. A pin that outlasts a thinning costs one walk of its timeline, from the first sheet that does not hold.
A sheet has one more field.
