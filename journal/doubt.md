# No timer ends doubt

## The problem

In 0.1.0 slight doubt expired after 10 s, so that a host that died in a power cut would not block its group
([log-recovery.md](log-recovery.md)). We argued that a refusal would carry no information. That was wrong: it says that nobody knows.
With etcd down, every node put back on an older disk and the splitter dead, a restore exited with 0 and lacked 1 MiB of flushed
writes, through the cluster and from the store. The simulator had the same fault, and an excuse that skipped every restore from 5 s
before it until the last comparison had ended.

A second fault hid behind it. When the host came back and the leader recorded the gap, readers went on trusting the shipped
catalogue, for 35 s behind another group's backlog.

## Options

All but the chosen ones were only reasoned about.

| Question | Option | |
| --- | --- | --- |
| What ends a doubt when the host is gone? | A longer timer | Only moves the wrong answer |
| | `volume retire`, as for strong doubt | It makes a gap, so one dead host would cost the other hosts of its group all that they wrote since |
| | **A record that gives the host up** | The moments become restorable and stay marked. It ships like any record, so the store agrees |
| What may a crashed splitter say? It knows its flushed writes, but not its last 200 ms | Nothing until its comparison ends | No bookmark and no restore of the present for as long as it takes to read every volume, after each power cut |
| | A gap and a copy | The same, and far more traffic |
| | Vouch, and prove the moments when the comparison finds nothing | False: it misses a write that the primary lost too, or that was overwritten before its turn |
| | **Vouch, and leave the moments up to the comparison's end unproven for good** | Costs a warning on those moments |
| What is `latest`? | Refused, naming the nearest point | The one command of an emergency fails, and the store alone already gave the earlier moment |
| | **The last proven moment, with a warning** | After a host is given up it is the present, marked. Otherwise it would stay behind for as long as the dead volume is in the group |
| How does an open reader learn of a gap? | Poll the leader | Costs while idle, and the first read after a pause is stale |
| | The leader waits for readers' leases before it records a gap | Exact, but a reader could then hold up a host |
| | **Ask before a read, if the last answer is over 100 ms old** | One small call in 100 ms, and none while idle |

## What a lasting doubt would have blocked

Shipping and the journals never looked at doubt. Retention did: it kept every unsettled moment, so a dead host would have stopped the
store from being freed, as one in a `gap` group already did. It now thins as if the host will vouch, and also keeps the moment at which
a gap would begin.

A volume that was given up is still attached, because its host may only be cut off, and detaching it would fail a running application's
writes. So its next attachment is announced in etcd as a first one is. Otherwise old disks could hide that the host had come back.

A doubt that 0.1.0 let expire keeps its stored expiry. Its moments were served, and may be pinned, so they are unproven and not refused.

## In 0.4.0

One case was left: every journal forgets its last writes, and the host loses them too, unflushed. The host now [keeps every acknowledged write](never-roll-forward.md), so the start or the comparison finds it, and a gap opens
(`Blackout.AWriteThatEveryCopyLostIsKeptAndIsAGapThoughItWasNotFlushed`). If the host's disk ignores syncs as well, no disk has the write, and the moments are only marked as unproven.

## A second model's reading

The row is closed: the test asserts both the primary's bytes and the gap. What is left is accepted as a limit. If every disk that had a write forgets it, nothing differs from a history without it.
