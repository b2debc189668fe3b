# `adopt` failed if the store refused to send the label

Found by a model tester of the operator's tools.

## How it showed

The site was lost, and the bucket's oldest object, its label, was answered with 403 InvalidObjectState. Restores from the kit worked, and `adopt` exited with 1.

## Cause and fix

The adoption had a test of its own for "this label is unreadable", which knew only of damage. It now uses the one that running clusters use.
As before, a label is done without only if a roster or a catalogue shows that its era is the last.

## Test and cost

`Adoption.DoesWithoutALabelThatTheStoreRefuses`. It costs nothing.
