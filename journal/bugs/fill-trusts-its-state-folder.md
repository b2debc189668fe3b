# A fill knew its target only by its path

Found by the first group of model testers.

## How it showed

A finished fill was run again on a blank file, and called it filled. A killed fill's path came to lead to another disk, which was overwritten unasked, and the client's flushed write was lost.

## Cause

The plan held paths, and a matching plan skipped the question.

## Options

| Option | |
| --- | --- |
| An identity alone | Many devices have none that outlasts a reboot, and a copied target would be stranded |
| Sample the moment's bytes | The volume's old disk has those too |
| A mark on the target | It has no room that is not the volume's |
| **An identity, and samples of what clients wrote** | Only the real target, or a copy of it, has those |

A file is known by inode and birth time, and a device by its boot and attachment. If that differs, one sample must match. A client's first write is sampled, and then one a second; up to 256 are kept.
With no client's write there is nothing to lose, so the fill asks as a new one does. A finished fill also samples the moment, and refuses its own target if every sample has become zeros.

All samples may have been overwritten, so a refusal could strand the right device after a reboot. A person at a terminal can overrule it. `--yes` cannot, since a service would always carry it.

## Test and cost

`test_it_goes_on_only_with_its_own_target`. One write a second also waits for the plan to be saved. Two later finds led to [sure samples](unfinished-fill-goes-on-over-a-wiped-target.md).

## A fill that 0.2.0 began

Its plan has no identity and no samples. If no client has written, it now asks as a new fill does. Otherwise no evidence exists. 0.2.0 noted where clients wrote but not what, and not how far it had copied, so the right target may hold any bytes at all:
its old ones, and the clients'. An inode's birth time would refuse a copied target, and devices have none. So they used to go on, with whatever disk the path led to. Now such a fill changes nothing until a person at a terminal says that this is its target, which strands no write. It has an identity from then on.

We also weighed passing a disk that differs from the moment in each changed range and nowhere else. An earlier copy of the target does that too, if clients rewrote those ranges, so it would be one more guess.

`test_an_earlier_estate_carries_on` shows that each such fixture asks, and then has its client's write.
