# A rejecting firewall fools etcd's barrier

**Found by** the model that built [the barrier](../etcd-barrier.md#the-barrier), by reading. **State:** open.

## How it showed

One of five members of etcd is paused, behind a firewall that rejects. Another restarts, and cannot tell its disk from an old copy. It takes the refused connections for the first one's death, and keeps its id. So the paused one could still use a vote that this disk has forgotten, which allows two leaders in one term. This shows the first step, and no loss.

## Cause

Each other member must answer a read or refuse the connection, and a refusal counts as its death.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/rejecting-firewall-fools-the-barrier.py` is the case of the first step, and is expected to fail.
