# Two rotten records lost writes that a copy had

Found by a model tester of 0.4.0.

## How it showed

A closed span was damaged in its middle on one node, and at its end on the other. Every record had a sound copy, yet a gap opened, and a pinned bookmark was lost.

## Cause

A holder shows that it has the right log by the span's last record. One that could not read that gave nothing, which was taken for damage of the record that was asked for.

## The fix

If no holder can give a record that way, it is read without that proof, and counts if its hashes lead on to the span's end, through whichever copy has each next record. If every copy's last record is damaged, what they all agree on counts.

Mending the last record first would be shorter. But it would plant the proof on a holder that may have another log.

## Tests and cost

`RottenCopies.*`. It costs requests only after every holder has failed.
