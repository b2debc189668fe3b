# The code's words

The words that [the manual's glossary](../../docs/glossary.md) leaves out, as of 0.6.0.

| Word | Meaning |
| --- | --- |
| Ahead | Of a primary: it may hold writes that never went to the log |
| Alone | Of a splitter in a `gap` group: it acknowledges writes without the cluster |
| Base, lean on | Stored bytes that a newer frame copies from; to need another pack for that |
| Borrow, lend | To fetch a frame from the store, to match against it; to give another node slices for that |
| Cause, symptom | Something that needs attention, such as a silent splitter, and one host, node or group that has it |
| Checkpoint | On a host: a reading of the known pages, saved in the note. In a timeline: the layers from which a span begins |
| Commit | Of a record: every copy has synced it. Of a catalogue: etcd has accepted it |
| Comparison, digest | The check of a primary against its history, and the checksum of one range that it uses |
| Copy | Of a log: one node's records of it. In a frame: a step that takes bytes from a base. The other bytes are *literals* |
| Effort | How much CPU the reducer spends on each byte, from 1 to 5 |
| Finisher | A splitter's second process, which ends the writes that a kill would leave in part |
| Fold, text, predictor | A run of compressed blocks, what they stand for, and what makes the same bits of that again |
| Keepers | The first two nodes by name. They survey the cluster by themselves, and remember since when each symptom was seen |
| Label, roster | The object that says which cluster owns a bucket; the one that lists its groups |
| Stamp | One of three objects by which a cluster tells its bucket from an empty one |
| Lane | Some whole groups of a batch, which the reducer matches beside the others |
| Lapse | The record with which a splitter opens a gap |
| Ledger, sheet, cell | What one collection leaves for the next; its summary of some spans; 128 bytes of a pack |
| Look, trace, sighting | A splitter's cheap check that nobody else writes a primary, what the kernel keeps about its changes, and what was seen of it at one position |
| Note, dirty map | What a splitter keeps on its host about a volume; the ranges in which history may differ from the primary |
| Order | Something that a command asks a splitter to do, such as a rollback or a comparison |
| Orphan | An object that was uploaded and never committed |
| Pin | A bookmark that is kept whatever its age, or a reader's hold on the objects that it needs |
| Refresh | To copy what a volume still needs of sparse old packs into new ones |
| Segment, layer, span | In a timeline: a run of changes; the extents at one moment, or those changed since another; a layer with the segments after it |
| Slice, mark, zone | A page or two in a node's disk cache; an anchor by which it is found; 256 KiB of slices, which leave together |
| Strip | 16 KiB of a frame that can be fetched and opened without the rest |
| Tick | A record with no write in it, which only moves a log's time on |
| Window, frame, pack | A stretch of a log that is shipped together, data that is compressed together, and one object of frames |
| Wire frame, link, path, channel | Many records or one answer on the data plane; a connection for those; all links from one process to one node; one attempt to send a volume's or an epoch's records |
| Writer | The random id under which one run of a node numbers its packs |

## Causes of warnings and refusals

A moment is [exact or refused](../../docs/recover.md#exact-or-refused). The JSON, the design pages and the code name some of the causes.

| Word | The moment | Because |
| --- | --- | --- |
| Unproven | Is refused | It has every write that the journals kept, but no splitter can vouch that there were no more, or etcd could not note it |
| Suspect | Has a warning | A primary may have held bytes that history lacks |
| Unconfirmed | Is refused by its time | A clock speaks against its time, and nothing has settled that |
| In doubt | Is refused | Every copy of its log has restarted. That lasts until each splitter vouches, or its host is given up |
| Unsettled | Is refused | It is of a `gap` group, and after its splitter's last vouch. That lasts until the next |
| Withheld | Is refused | A host never vouched for it and no longer can, or disputes it too late. Once that host is given up, it is unproven |
