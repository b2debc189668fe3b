# Rescuing writes: details

Rare cases and exact rules that [the manual's page](../../docs/rescue.md) leaves out.

- A `history` layer leaves out what a splitter only copied. There is one while a gap, a first copy or an unproven stretch has not ended.
- Strays arise when a write was lost on every copy and the journals had later ones, when a node returns with writes after the log went on without them or after `adopt`, and when the cluster starts over on an emptied bucket.
- They appear within about half a minute of their node's return, once the store works. `--from-store` lacks those that the store does not list yet.
- Deleting the group deletes them. So does a collection, if their moments have turned out to be exact, as after a host and a node have crashed together.
- A layer's `.ranges` file is written last.

## What it gives

| From | Which writes |
| --- | --- |
| `history` | The application's writes in the log since the last exact point. For a gap that has since closed, name a time inside it with `--until`, while [retention](../../docs/retention.md) still keeps every write of that time |
| `strays` | Writes that a node's journal had and the log has lost, as when the node returned after the log had gone on without them. The nodes store these in the bucket by themselves |

`--from-store KIT` needs no cluster, but lacks what was not shipped. If an object is damaged, everything else is still written, and the command exits with 6.

## Laying them over an image

| If | Then |
| --- | --- |
| The row says `what the disk held before` | The group had no point yet. For a clone, restore its `--from`. After [losing the bucket](../../docs/disaster.md#after-losing-the-bucket), use a standby's disk or an earlier restore |
| The volume was resized | `--json` gives its `size` after that layer. Give the image that size with `truncate` first |
| The volume was protected from an older disk meanwhile | A `history` layer after the strays has that disk's writes. Leave it out |
