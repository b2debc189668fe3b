# A repeated jump of the clocks lifted a refusal for good

Found by a model tester of the core.

## How it showed

The clocks ran 15 s ahead, were mended, and jumped again. A time of the first spell then restored without a saved write. After a restart had mended the clocks, it stayed so.

## Cause

[The fix before](second-clock-jump-unrefuses-wrong-times.md) took the second jump for the undoing of the correction, and brought the refusal back only at an exact fourth step.

## The fix

Such a refusal is no longer lifted. [The rule](clocks-wrong-in-two-steps-mislabel-history.md) has the options, the test and the cost. `Log.ABadStepLiftsNoRefusalOfTheCorrectionThatItUndoes` shows it on whole logs.
It replaces a test that demanded the lifting, for clocks that a restart had left right. A log cannot tell the two apart.
