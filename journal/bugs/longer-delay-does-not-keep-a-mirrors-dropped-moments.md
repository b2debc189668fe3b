# A longer `--delete-after` did not keep the moments that a mirror already held back

Found by a model tester. It came with `827561a3`, and was never released.

## How it showed

Retention was shortened by mistake, and the mirror's delay was then raised from 45 s to 30 days. Once the 45 s had passed, the dropped bookmark's restore exited with 5.

## Cause

A kept catalogue's key had the end of its delay. Objects and deleted groups have the start on record, and go by the present delay.

## The fix

The key has the start, and the audit adds the present delay. Readers take any kept catalogue that is still there.

## Tests and cost

`Mirror.ALongerDelayKeepsThePointsThatWereDroppedBefore`, and the case. A restore during the audit that ends a moment's delay may exit with 6, not 5.
