# Healing, and collecting past what is lost

## The problem

At first only packs were healed, and only from the primary. A lost timeline object spoiled every later point for good and stopped
all collection. A pack without its directory stopped sweeping for as long as any point needed it, which with a pinned bookmark is
for ever. All three were known, and were written in the manual. Unless it says otherwise, an option below was only reasoned about.

## A lost timeline object

| | |
| --- | --- |
| Open a gap and copy the volumes again | A gap is refused for good, so an object that is put back an hour later would not bring its points back. |
| Cut the spoiled spans out | The same, and one wrong 404 would destroy history. |
| Store every timeline object twice | Doubles a cost that every write pays, for a rare fault. |
| Make a lost layer again from older segments | Exact, and needs no host. But it works only within `keep_all`, and not for segments, so the other way is needed anyway. Not built. |
| A checkpoint at once, with unreadable pieces for what is unknown | Built. No reader had to change, and the healing of packs does the rest. But the points until the copy ends stay spoiled even if the object is put back. |
| **Copy first, then checkpoint** | Built, and preferred. The leader sees from the later changes that nothing is unknown any more, so it keeps no state and trusts no order. Nothing is spoiled for good. |

The open span lives in the catalogue, and cannot close while a segment is lost, so waiting has a limit: 16 GiB to copy, four spans'
worth of segments, or 64 layers. Past it the first of the two takes over. They are one function.

On a lab with two 40 MiB volumes, one flipped bit in a leaf cost 9 MB of copying. A lost segment cost the whole volume that it
changed, since its reference says no more than that.

A wrong guess: that a point is safe if all its writes lie before the lost segment. A reader knows only where each segment ends, so
any time after the last change of the one before needs it. The report had that right, and two new tests had it wrong.

## Marking past it

Treating a lost block as empty lets older extents show through, whose packs may be rightly gone, so they would be reported as
lost too. Treating it as "everything older is needed" rests promise 4 on knowing every older id, which takes a listing. So the walk
is exact: it names what a reader can reach, and the span after a damaged one is walked in full, because a walk otherwise leaves out
what the span before has shown. `loss_test` loses each object of four small timelines in turn, and checks both bounds.

## What a lost pack copies from

| | |
| --- | --- |
| Sweep nothing | As it was. At 13 TB a day, it fills any budget. |
| Sweep as if it had no bases | Putting it back would then be useless. |
| A second copy of the directory in the pack | No help when the object is missing. |
| Its bases in the timeline as well | More bytes for every commit, and another format. |
| **Hold what is older, for a week** | Built. It costs at most a week of expiry, and newer garbage goes as usual. |

The hold ages by at most two hours for each collection, so a clock that jumps does not end it.

## From the journals

Journals are released as soon as the catalogue is published, so we first thought that they never have what a stored pack holds.
They do until the segment is reused. A piece names a place in the pack's content, which is just the hosts' bytes, so a pack can be
made again as plain frames without touching a timeline or a delta. That is all or nothing: half a pack would replace one whose
sound frames can still be read. Keeping released segments until their room is needed would stretch this from the last segment or so
to hours. It was not built at first, as journal files would then always grow to their full size, and restarts would read more.
The nodes' cache of recent uploads, made for quick rollbacks, gives that reach for 20 lines and covers timeline objects too, so it is
asked first.

## Found by reading, then shown by tests

- A lost `owners/0` stopped all shipping, and `adopt` said that the bucket was empty. The roster now proves whose bucket it is.
- On an old copy of etcd, a group that had been idle since the backup went on committing. The first proof now stops every group.
- A loss that only a mount's pin needed stopped collection: only a check could record it, and checks look at catalogues.
- A bookmark that was deleted and made again gave its old moment from the store for a few seconds.

The check of the promises then damaged a segment and a pack that only it named. One check put the segment back and stopped, with
the present still spoiled. Our own test had harmed packs and timelines one after the other. A check now goes round again for as
long as it has made something readable.

A check condemns a damaged pack only at its end, hours after it pinned the catalogues. A group that began to lean on the pack in
between was never named or healed, since the record said that all had been checked. Now a check that condemns goes round once more,
without reading all data. Our first test of that passed with the cure taken out: its client had changed nodes, and so begun a second check.

## Which points are spoiled

`group show` went by retention and gaps alone, and so called spoiled points restorable. A record of damage had a start for each group but,
for a pack, no end. The exact end is when the last byte that needs the pack was overwritten. Finding it takes a bisection of full scans
of the group's map, for each pack, so we use the moment of healing, and call the range "may be spoiled". Later checks keep that end, unless
some object has come back, which may show more that needs the pack.

## Sharing a check

On 405 groups, with 4.2 GB of history in one of them, three nodes, and a store 175 ms away. Two runs each, in seconds:

| | One node | Shared |
| --- | --- | --- |
| `check` | 15.1, 15.5 | 11.9, 11.7 |
| `check long --read-data` | 37.8, 38.9 | 20.7, 21.5 |
| `check --read-data` | 132, 127 | 34.3, 34.0 |
| `gc` | 24.7, 25.8 | 12.9, 13.2 |

None of it was CPU. Groups were read back one after another, though they share packs. A node took three marks at once, however short, and
a catalogue's survey is 15 requests. Sending findings back from the helpers would have needed the blame for bases, and its state, on every
node. Damage is rare, so a helper only says yes or no, and the checking node does that share again.

## Reading directories

One node read the directory of every needed pack, and again at each of up to five levels of bases once marks were coarse. A
summary of bases kept in the store would avoid the reads, but at the level of packs it would make every base wholly needed and stop
hollowing, and at the level of frames it is nearly the directories again. So the nodes share them, each is read once, and the first
request asks for 4 KiB in place of 32.

## After the roll forward went

Journals used to keep released records for hosts that might roll forward. Nobody had noticed that healing gained by that: a pack of unflushed writes could be stored again from the journals for much longer.
Without it, a pack of 8 MiB that rotted seconds after it was shipped, on a leader that had restarted, was healed only from the primary, and two seconds of points stayed spoiled. The release before healed it whole.
The nodes' cache of recent uploads still covers a leader that has not restarted. Keeping released segments until their room is needed brings the reach back, for flushed writes too.

## Released segments stay readable

| Option | |
| --- | --- |
| Trim later, as 0.3.0 did below a quarter full | Kept records count as used, so admission, throttling and recovery must all know of them |
| Keep the upload cache across restarts | It has one copy, on the node that may be the one that failed |
| **A second list in the manifest, of released segments** | Built. Only `salvage()` sees them, so `used()`, `capacity()` and recovery are as they were, and the manifest is saved no more often |

The rule: a released segment is free room that has not been overwritten yet. The oldest gives way when the journal has reached its size, when its disk is full (before that counts as a full disk), or when more than
64 segments and a quarter of the journal are released. So the reach is at least that of 0.3.0. Without that bound a journal of 600 GB would always hold 9,000 descriptors, and healing a pack would search as much of each timeline.

The costs: a lightly used journal's files now grow to that bound, and until then its writes go to new blocks, which sync more slowly unless they were primed. A start reads one table's head for each released segment.
Neither was timed. The manifest has one more field, so an earlier release refuses a journal that this one has opened.

The four `SalvageTest`s fail without it. Tests that restarted the nodes to put a pack beyond healing now also spoil the released segments.

## Two more ways to miss the journals

A model tester found both.

A check that had failed to rebuild a pack never tried again, since time was thought only to take writes away. But it may have run while the nodes that have them were down. Each check now tries.

A pack that had been hollowed or healed was not rebuilt at all, since a rebuild could only make version 1. It now takes the next version from the allotment that hollowing uses.

We guessed that one call would do. But hollowing dropped its allotment once the version was stored, as the store then showed it. If that version is lost, nothing says that its key was used, and it may come back.

| Where to find the last version | |
| --- | --- |
| The ledger | It may be stale or lost, and a check does not write it |
| A note in the bucket for each version | It is written within seconds of that version, so the two may well be away together |
| Keep each allotment | A key in etcd for each hollowed pack, and each collection lists them all |
| **One value in etcd for each 1,024 serials** | Built. A few bytes for each hollowed pack, and two more reads and a write for each hollowing. Not timed |

Four things had leant on the old version being 0:

| | Now |
| --- | --- |
| A collection keeps a lower version that is longer than a rebuilt one. But it read whichever version readers take, so it would have compared 2 with itself, and deleted 1 | It reads the lower one by its key |
| Replacing a version deleted all below it, unseen | It deletes the one that it read. The others wait for that comparison |
| A readable directory proved the pack's length | Only that of version 0 does. Otherwise the timelines are surveyed |
| The ledger heard of a rebuilt version only when it tried to hollow the old one | It also reads a pack's directory again when a listing shows a later version |

The `RebuildVersions` tests lose or spoil a hollowed and a healed pack, bring old versions back, and watch that no key is written twice.

What is left:

- Healing and hollowing shared seven versions, and an upload that failed used one up. [The last is now healing's](upkeep.md#failed-uploads-and-the-last-version).
- Only segments say where a write lay in a pack. Once thinning has dropped them, the journals are of no use, whether the pack was hollowed or not. This is by reading.
- If an earlier release or cluster hollowed the pack and every version is lost, only the note is left, so the rebuild takes version 7. That key was used only if all seven were. Either content then serves every point.
- A pack may be rebuilt without its end, once a timeline object has been lost for two checks. If both come back, readers still take the higher version, unless the lower is 0. A check rebuilds it again if it can, and `gc` names both.

## A lost version that comes back

A model tester lost a pack of deltas, which was healed as version 1. `gc` rightly deleted the base that only version 0 leaned on. Then version 0 came back. Readers prefer it, so restores exited with 6, though version 1 was whole.

| Option | |
| --- | --- |
| Prefer the highest version | Seven more requests for each pack of every read |
| Keep the bases of a lost version | Its directory is lost with it, so nothing names them |
| **Before a reader calls data damaged, it tries the pack's other versions** | Built, in `other_versions.cc`. A read that succeeds makes the same requests as before |

The error names the base, which has no other version. So the reader goes up from the blamed pack to the nearest that lean on it and have one, and reads again with caches of its own. Each version is tried once, and pieces are verified as ever.
If none serves, or the store fails meanwhile, the first error stands.

What is left:

- The choice is not remembered. While both versions are stored, each such read first fails and then asks for eight keys of each suspect pack, as does a read of real damage. Second tries run one at a time. Not timed.
- Not every combination of versions is tried. A read may still fail if it reaches a sound pack that leans on the blamed one, and whose other version is damaged.
- What reads only directories, or borrows bases for new deltas, still takes version 0.

If the healed version is shorter, `gc` keeps both, and advised deleting it. It may be the only readable one, so the advice is now to move one aside and check.

## A base that came back

Seed 747 at `afd72f6f` ended with a check that found damage. Two packs had been away, and were rebuilt, and one was then hollowed. When the old objects returned, a piece of a third pack failed its checksum.
By reading, it copied from a returned version, which leant on the hollowed bytes. Nothing was lost, but the reader tried other versions only of the blamed pack and of those above it.
It now tries the bases too (`PackReaderTest.TriesOtherVersionsOfABaseThatGivesWrongBytes`), and that seed passes.

That search also swaps a sound base on its way for an older version, and never goes back. If that one is damaged, a whole point was still refused (`ReadsPastAnOldVersionThatCopiesFromAHollowedBase`).
Collections keep all that the newest versions need, so **data is damaged only if it also fails with the newest version of every pack that the read reaches**. That try comes last, and asks for eight more keys of each such pack. Not timed.

## Looking at every base was too slow

After the two mends above, the long checks of promises ran out of their 1,700 s on a crowded machine. In one, `check --read-data` of a damaged store of 268 MB seems to have taken seven minutes, and in the other a collection took five.
Each read of a rotten pack was walking its bases three times, and asking for eight versions of each. A base can be at fault only if every object opened and the piece is still wrong, so only that error leads there now.
We inferred this cause from the logs and the code.
With one fault and the release build, that check then took 297 s where it had taken 373, once each. A check of a store that lacks packs still took about four minutes, so this was not all of it.

We then timed its steps. A check of a damaged store of 172 MB took 154 s, in two rounds. Each spent 31 s on reading back, where a sound store takes 3 s, and 28 s on one rebuild. Neither was the search for versions.
After a failure the check asked for the packs' directories one at a time, to see which pieces it spoils, and a rebuild read the timeline one span at a time. Both now go side by side.
`Damage.ACheckThatMeetsItTakesNoRoundTripForEachPack`, with 150 packs, went from 308 round trips to 141. The two were measured only together, and the real check was not timed again.
