# `gc` failed when a paused node's collection overtook it

Found by the simulator, in one of 10,000 seeds.

## How it showed

With no fault left, `gc` exited with 3: "another collection has overtaken this one". No data was at risk.

## Cause

A node was paused for 12 s inside a collection, and lost its turn. Another began the `gc`. The first woke, went on, and saved its ledger. The second then rightly refused to sweep, and gave up.

## The fix

An ordered collection that is overtaken begins again from the new ledger, up to four times in all. A routine one is followed by the next within seconds anyway.
Stopping a collection that has lost its turn would make this rarer, but it can pause again just before it saves.

## Test and cost

`Ledger.AnOrderedCollectionThatIsOvertakenBeginsAgain`. Such a `gc` takes one more collection's time.
