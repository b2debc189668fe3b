# A group that was made under slow clocks gave later writes

Found by a model tester of the core.

## How it showed

All clocks stepped 10 s back, a group was created, and the clocks stepped forward again. A time in between restored with a write made 5 s after it. Older groups refused that time.

## Cause

A node remembered only steps forward for the logs that it would open. A step back was left to show as a log that is ahead of the clock, which an empty or idle one is not.

## The fix

It remembers its last step of either direction, and tells a log whose last record is older. Counting each group's creation as [an upset](clocks-wrong-in-two-steps-mislabel-history.md) was the other option, but any step in a group's first day would then refuse all of its times.
That left a group whose first leader did not see the step, which [the store's clock](clocks-wrong-across-a-restart-mislabel-history.md#the-second-fix-witnesses-from-outside) now shows (`StoreClock.ShowsThatAGroupWasMadeUnderWrongClocks`).

## Test and cost

`Log.AGroupThatIsMadeUnderWrongClocksIsToldOfTheirStep`. It costs nothing.
