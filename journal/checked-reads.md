# A disk that `--from` names gives its point's bytes, or nothing

The last part, [one rule for every disk](#one-rule-for-every-disk), is what holds today. The parts before it are the first design, which it replaced.

## The problem

A wrong disk [was served](bugs/wrong-disk-is-served.md) until the check reached the difference, and after that too. Its moments had to be refused from the first unchecked read, and a failed check [took back](bugs/failed-check-takes-back-exact-moments.md) those before it.

## Before a read

| Option | |
| --- | --- |
| Check all of the disk before serving | The start grows with the disk, which `--from` was built to avoid |
| Ask for the range's digests | They download less. But a pass waits behind other passes, and a range that begins inside a piece needs the data anyway |
| **Fetch the range's bytes, as a fill does, and compare them** | Built. One request, and exact. The range then leaves the map, so it is fetched once |

A standby's disk and a restored image stay exempt, so that a failover does not wait for the store.

The map alone was not enough. A range leaves it *before* its first write lands, so a write that failed, or that a crash cut short, left unchecked bytes that counted as the application's. Such ranges now have their old checksum compared first.
The step after a crash copies such ranges into history, and so does the same.

## After a difference

| Option | |
| --- | --- |
| Go on serving, as before | The application reads what is known to be wrong |
| Fail the volume | Tried first. It also ended a copy that was running, and so left writes of a gap on that disk alone |
| Overwrite what differs with the point's bytes | No outage. But the disk may be a lost site's primary, and what differs the only copy of its last writes |
| Serve what differs from history, for good | No outage and no gap. But every copy would have to come from the store, and the disk would never be whole |
| **Refuse clients, and let protection go on** | Built. The full copy ends, so a rollback can mend the disk and be undone. It needs one field in the note |

Writes are refused as well as reads. An application with a cache would otherwise go on committing inside the gap, and the rollback would drop that.

## What it costs

On a disk that nothing has verified, such as a restored device, the first read of a range waits for the store while the check runs, and through any outage of the store or the cluster. After a restart so does one of a range that has only been written.
A range that history has lost holds its first reader up for two minutes. A disk with one wrong byte stops its application. None of this was timed.

## Without the cluster, or the map

A read first waited for a dead cluster with no way on. [That was mended](bugs/bypass-frees-no-read-of-a-checked-disk.md) by letting a volume that goes on alone read unchecked, which a second reader called a wrong answer that nobody had consented to.
A `gap` policy and a bypass give up the protection of writes. Neither says that the disk is the right one.

| Option | |
| --- | --- |
| Take a bypass for the consent | It is what an operator runs first in any outage, and a script may run it |
| Refuse the bypass | Then writes wait too, and so do reads of what has been checked |
| A flag of `bypass` | A new option and message for a rare case, and a retired volume has no bypass |
| Let `--supersede` end the check | A wrong disk would never be found, and one that was left in a service's file would do that at any restart |
| **Wait, as a fill does, unless `--supersede` has taken the place of `--from`** | Built. It frees reads only while there is no cluster, and the check goes on afterwards. It needs no stored field |

The consent must be no older than the point. The time at which the check began would be stricter, but the note lacks it. So a `--supersede` from between the two, which stays when `--from` is taken off, counts too.

A check that has lost its map cannot tell the application's bytes from the disk's. The log's ranges do not give the map back, since they include what was copied unchecked. An old copy of the map would fail a sound disk at each range written since.
So the disk is withheld as after a difference. It is still copied, and a rollback or a consent ends that. The price is a stopped application on a sound disk, if the state directory was full at a restart during the check.

## One rule for every disk

That design left four bugs. A verified disk that had rotted [was read](bugs/standby-vouches-for-a-rotten-disk.md), and its moments [taken back](bugs/failed-check-takes-back-exact-moments.md). An old `--supersede` [freed reads](bugs/wrong-disk-is-served.md). And what a copy had taken unchecked [could stay unproven](bugs/interrupted-check-leaves-moments-unproven.md).
Each came from a way by which unchecked bytes could leave the disk, and each way had its own bookkeeping.

Now a pending range *is* the origin, for every reader, as in a fill. So nothing that the check finds can change what a client or history was given. The checksums of overwritten bytes are gone, and so are the verdict's gap, the withheld disk, the marks of verified images, and the patience after which damage let a read through.
Above, "serve what differs from history" was turned down since the disk would never be whole. That is still so, but it is the operator's to mend at leisure, and no reason to stop an application.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A write that a crash cut short leaves a range that cannot be compared | The origin's bytes are written there through the write path | A raw write, as a fill makes. It moves a file's time, and changes sampled pages, behind the log. The proof after a crash would take that for another program's write, or would have to be switched off during every check |
| The map is lost, or 0.5.0 began the check | The disk counts as unknown, and is compared whole with the log's end. A sound one goes on with no operator | A refusal, as of a half-filled disk, which would stop sound disks too. Going on with 0.5.0's map: it may have copied a wrong range, which history then has while clients get the origin's |
| The disk was changed while no splitter ran | The same | Going on. Pending ranges would hide half of what the other program wrote |
| Which `--supersede` gives a check up | One that is no earlier than its start, which the note now has | The point's time, which let an old option through |
| How `wait --checked` hears of a difference | It asks the splitter, once a second | A record in the log. Nothing that the log vouches for depends on it |
| The state directory takes no writes | A write to a pending range waits. It first failed, as in a fill, and a second reader objected | Keeping the entry in memory, as before. After a crash the range would be pending again, and would now read as the origin, which undoes an acknowledged write |

### What it costs

`bench.second_site` ran three times on each side, alternately, on a quiet machine of 32 cores.

| From losing the site until | Before this rule | With it |
| --- | --- | --- |
| The bucket is adopted | 15.2 to 16.0 s | 14.8 to 16.2 s |
| PostgreSQL has committed | 33.0, 33.2 and 34.0 s | 32.1, 33.3 and 34.0 s |

**Both miss the target of 30 s,** and an earlier release took 20 s. That they are equal does not show that the rule is free. The benchmark reaches the standby's images through links, and by reading, the first design did not know those as verified, and so checked their reads too.
So checked reads probably cost the 12 s. That was not traced, and checksums beside the standby's disks are not built.

A first write to a pending range takes three syncs of the state directory, where it took one and a read of the disk. A piece that a write has cut into is compared by downloading the rest of it.
