# A power cut was taken for an outside change

The simulator found it in one seed, once a model had ended the judge's excuse for any host that had ever been meddled with. It was a fault of the simulated disk, and no bug of Varve.

## How it showed

`scripts/simulate --seed 1311 -vv`, at the commit "Narrow the simulator's excuse for an unseen outside write". The volume is a device, in a `gap` group with a retention of seconds.

| Second | |
| --- | --- |
| 4.8 | Another program writes 28 bytes without a trace, over a write that is not flushed yet |
| 5.2 | The splitter is killed. Its next start finds a change, and copies the volume |
| 5.56 | Four more writes are acknowledged, and not flushed |
| 5.58 | The host and two nodes lose power |
| 11.0 | The start says that the primary was changed again. It is kept as it is, without saved writes |

## Cause

We printed the evidence. Eleven sampled pages differed from the last checkpoint, and the log explained ten. The other, at 81920, was the one with those 28 bytes, and nobody had written it since.

`SimPrimary` put a write without a trace into its cache and onto its disk at once, and left older edits in the queue for the next sync. That sync put the older write over the 28 bytes, on the disk alone.
The cache went on showing them, so the copy and the checkpoint took them, and the power cut took them away. A page that had been synced and read back had changed, and the splitter was right to object.

Our first guess was wrong: that `ForeignBytes::read` took an inexact version of a thinned page. That search did not even run at the second start.

## Options

| | Why not, or why |
| --- | --- |
| Excuse it in the judge | The disk would go on changing by itself |
| Queue the write like any other | The device would count it, and a power cut could lose it |
| **Write back the queue, up to the last edit under that write, before it** | Built. A kernel may write back at any time. Runs without such an overlap stay as they were |

A real disk that a second machine writes under this one's cache can differ from that cache too. That is an outside change, and is treated as one.

## Test

`ForeignBytes.ThatWereCopiedAreNotFoundAgainAfterAPowerCut` fails with the old disk. It and the seed pass with the new one, and the product is unchanged.
