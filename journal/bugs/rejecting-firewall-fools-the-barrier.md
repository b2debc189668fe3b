# A rejecting firewall fools etcd's barrier

**Found by** the model that built [the barrier](../etcd-barrier.md#the-barrier), by reading. **State:** fixed.

## How it showed

One of five members of etcd is paused, behind a firewall that rejects. Another restarts, and cannot tell its disk from an old copy. It takes the refused connections for the first one's death, and keeps its id. So the paused one could still use a vote that this disk has forgotten, which allows two leaders in one term. This shows the first step, and no loss.

## Cause

Each other member must answer a read or refuse the connection, and a refusal counts as its death.

## Fix

A refusal no longer counts. Another member is no rival if it answers a read, or if it has itself said that it waits to start, which shows that its old process is gone. With three or four members the barrier took all the others, so nobody is asked.

Dropping the refusal alone would not do: after a power cut the last two of five are both silent, and each would wipe its disk for fear of the other. So a member now stays in the conference until it has chosen.

## Cost

One of five that restarts while another is stopped waits 5 s and joins anew, as it did beside one whose machine is off. Every restart takes 150 ms more, for its last answers to leave.

## Tests

`tests/known_issues/fixed/rejecting-firewall-fools-the-barrier.py`. `test_no_restart_changes_the_membership` shows that members which restart together keep their ids.
