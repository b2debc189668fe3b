# A mirror's kept moments are hard to reach

**Found by** a model, by reading its own [fix](mirror-follows-a-shortened-retention.md). **State:** the loss is fixed, and the rest is open.

## How it showed

Retention was shortened by mistake, and the mirror kept the dropped moments for its delay. A move to that mirror, or its adoption, ended them without a word. They are also not listed, or found by position.

## Cause

They are in catalogues that the mirror keeps aside, which only some readers consult, and no cluster's collection.

## Fix

The mirror marks the catalogue that it keeps before a change of policy. If that one has moments which its own policy would still retain, `adopt` names the group, and wants `--accept-loss`.

| Option | |
| --- | --- |
| Pin the kept timelines in the new cluster | There is one for nearly every commit of the delay, and pins are in etcd |
| Ask whenever a catalogue is kept | Ordinary expiry keeps some all the time, so every move would ask, and the question would mean nothing |
| **Ask only for what a change of policy has dropped** | One listing for each group, and a few reads for each such change |

## Test

`Mirror.NoClusterTakesItUnaskedWhileItKeepsWhatAShorterRetentionDropped`.

## What is left

Those moments restore only by time or bookmark. A list would have to read every kept catalogue: one range from the oldest would claim moments that a lagging mirror never had.
