# A paused node replaced a failed drill with an older one that had passed

Found by a model tester of the operator's tools.

## How it showed

A drill's result waited in a paused node's socket, and was recorded through another. The next drill failed. When the node went on, `status` said that a drill had just passed, in 2 of 2 runs.

## Cause

The request overwrote the result without a condition. We had given [warrants](paused-node-replays-an-old-command.md) only to what destroys history.

## Options

| Option | |
| --- | --- |
| Keep the result with the later time | Drills run on machines whose clocks need not agree |
| **A warrant, among [those that operators may take](interrupted-unpin-undoes-an-operators-pin.md)** | Built. Two more writes to etcd for each drill |

By reading, a host's announcement of its volumes can be replayed in the same way, until its next one. We have not tried that.

`Warrants.ALateDeletionOrDrillChangesNothing`.
