# The hold on a lost object's bases ended by itself

Found by a model that reviewed the code. A model tester of the core showed the wrong clock.

## How it showed

A pack was away for a week. Collection then deleted its bases unasked, so it was useless when it came back. With one node's clock three hours ahead, each change of collector aged the hold by two hours, and the week was over in a minute.

## Cause

The hold had a timer, so that a loss would not keep garbage for ever. A timer is no evidence that an object is gone.

## The fix

A better clock would have mended only the second form. So the timer is gone. A hold ends when the object is back, when no point needs it, or with `gc --accept-loss`, which names the spoiled points and asks.
The request carries the ids that the operator was shown, so it covers no later loss.

Looking for the same mistake, we found two ways to fall out of a hold, which covered only the ids that were known when the loss was seen. The last objects of a process that has ended may be in no listing yet. An adopted
writer's objects may be away too. The hold now covers all ids of such writers.

## Test and cost

`Damage.ALostPackHoldsWhatIsOlderUntilItIsBackOrUnneededOrGivenUp` steps the clocks through 400 days and 100 collections. It used to assert that the base goes after a week.
Garbage from before a loss is now billed for as long as a point needs the lost object, or until someone accepts the loss. The record in etcd gains a field. A hold that 0.2.0 had ended begins again.
