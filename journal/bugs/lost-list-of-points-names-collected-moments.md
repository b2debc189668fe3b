# A list of points that is made again names collected moments

**Found by** a model, which [called it a limit](relisted-points-bring-back-collected-moments.md#the-limit). A model tester disputed that.

## How it showed

History is thinned and collected, and its policy then gains a finer tier. The store loses the list of thinned points, and the site is lost with its copy. The adopter makes that list again from today's policy, so it names moments that were collected, and `check` reports damage for good.

## Cause

The list is made again from today's policy, though it was the outcome of all earlier ones. The catalogue could carry those.

## The fix

The catalogue keeps the last thinning under each policy: its tiers, its time, and how far it reached. A lost list is worked out by applying those in turn (`stored/catalogue/thinnings.cc`). Policies of which no point is left become one entry.
A moment that only a passing pin kept, such as a volume's last clean one, cannot be worked out, and is left out as before.

## Tests and cost

`ThinnedPoints.AListThatIsLostWithItsCopyNamesNoMomentThatAnEarlierPolicyHasDropped`, and the case. About 40 bytes in each catalogue for each policy. History that 0.4.0 thinned is taken to have had the first policy that is noted.
