# A stale job stored a pack's version twice

**Found by** the simulator's seed 5033, at `226456cf` with the commits that added strays. **State:** fixed, though the seed cannot be replayed.

## How it showed

The first hollowed version of a pack was written twice, differently. The seed passes at `377c0a49`, the nearest commit that was kept, where it takes another course.

## Cause

We read every way to a version's key, and found one by which a cluster uses it twice. etcd remembers a pack's versions only until the pack is deleted. A job to hollow it may outlive that, on a node that is paused or goes back to a snapshot. If the pack's first upload is then delivered once more, the job finds the pack, is given version 1 again, and stores other bytes there.
The pack is dead by then, so no point was at risk. A unit test takes that way, and stores that version twice. That the seed took it too is an inference.

| Way | Why it uses no key twice |
| --- | --- |
| Two hollowings, or one that goes back | Each claims its version after fixing its content |
| The upkeep node | It stores only the content whose checksum the claim's owner names |
| A rebuild | Its content is fixed before its version is allotted, and that is never given back |

An adopter knows nothing of the old cluster's allotments, so a late upload of that cluster may meet one of its own. The seed has no adoption, and either content serves every adopted point.

## Fix

Before a collection forgets any version, it moves a key in etcd. Each job has that key's revision from before its collection read the roots, and claims a version only while that stands.
That voids all waiting jobs, so while there are any, forgetting is put off: until 50,000 packs have gathered, or one's writer has nothing left.

| Other option | |
| --- | --- |
| Remember the versions for good | About six bytes in etcd for each pack that was ever hollowed |
| Let jobs expire | A node that goes back takes its clock along |
| Excuse a dead pack in the judge | It would rest on the product's word for what is dead |

## Test and cost

`Allotment.AJobThatOutlivesItsPackStoresNoVersionAgain` fails without it. Each job reads one more key of etcd, and each collection lists the allotments once more.
