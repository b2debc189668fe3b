# A restore from the store missed a gap that arrived meanwhile

Found by the first group of model testers.

## How it showed

A gap around the moment reached the store while `restore --from-store` ran. The command exited with 0, 15 s later.

## Cause

`confirm` was made for each read of a server, so from the store it only starts a look in the background. A restore called it once, at its end, when no look had been made.
`diff` and a fill never called it.

## Options

Starting the background look at the beginning would still miss the last 10 s. So `confirm_at_end` waits for an answer from after the call, through the cluster too, and each
command that reads a moment calls it before it succeeds.

## Test and cost

`test_a_restore_from_the_store_fails_on_a_gap_that_arrives_meanwhile`. A command ends about three round trips to the store later.
