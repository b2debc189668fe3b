# A pack that is healed twice can lose an older version

**Found by** a model, [by reading](../upkeep.md#failed-uploads-and-the-last-version).

## How it showed

By reading, a pack's last version rots, and is healed again while a store that lists late runs without its disk. An older, damaged version can then be deleted, though it may have had the only sound copy of a part.

## Cause

A late listing may show the earlier upload of the last version. So it does not prove that the later one is on the same disk as a lower version that is then deleted.

## The fix

| Option | |
| --- | --- |
| Never delete below a last version that was stored twice | Readers and checks take the damaged version first. Each check would heal it again, for ever |
| Look for an earlier upload first | That request may meet the wrong disk too |
| **Give each upload of the last version a size of its own** | Built. A listing shows sizes |

etcd counts those uploads, and each is padded until its size, modulo 1,024, is its number. Healing and collection delete a lower version only when the listing shows that size.

## Tests and cost

`RebuildVersions.AnEarlierUploadOfTheLastDoesNotPassForALaterOne` reproduced the deletion. Up to about 1 KB for a pack's last version. An upload by 0.4.0 has the same size by chance once in 1,024.
