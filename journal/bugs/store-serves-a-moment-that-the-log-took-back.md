# The store served a moment that the log had already taken back

Found by the simulator: seed 4947 at `aa796c99`. It had been listed as "every node goes back at once", untraced.

## How it showed

All three nodes went back by 12 ms, with their memory. One volume had lost two saved writes. The leader took writes of two other volumes, and only then heard of that loss. It opened the right gap, from before all three, as record 423. Two seconds later a standby took record 421, in which the volumes were as they never had been together.

## Cause

The nodes' going back was only the trigger. A catalogue has the state after its last record, and a batch had ended at 421. So the store called that moment exact for two seconds, while the log had committed its gap long before.

Any record that reaches back does the same behind a backlog: an outside write, a bypass, a lost write, a verdict on the clocks. In a burst that lasts as long as the lag, and for good if the site is lost meanwhile.

Our first guess, and a design review's, was that the leader had shipped before it heard of the loss. Printing each record beside each commit showed otherwise. That race exists too, and is [open](every-copy-reverted-is-called-exact.md).

## Options

| Option | |
| --- | --- |
| Commit nothing until the record that takes a moment back is in the draft | A draft holds its records in memory, so a long backlog would never ship |
| A new field of the catalogue, as etcd's note has | Each reader of a catalogue must remember to apply it: restores, the standby, adoption, thinning, the mirror |
| **Add the stretches to the state that is committed** | Every reader has them. No layout changes |

That state is also where a replay begins, so only verdicts that stand are added, and each is closed at the prefix's end. The record itself then merges with its stretch, or is a snapshot and replaces it. A doubt that a vouch may still end is not added: the prefix has its own.

## Test and cost

`Prefix.TheStoreRefusesAMomentOnceTheLogHasTakenItBack`, which needs no node to go back. The seed passes with the fix switched on from its 19th second. Each commit makes one binary search for each of the group's stretches.
