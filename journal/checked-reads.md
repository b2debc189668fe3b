# A disk that `--from` names gives its point's bytes, or nothing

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

## What is left

A verified disk that has rotted since [is read](bugs/standby-vouches-for-a-rotten-disk.md) until the check finds that.
