# Rescuing writes: details

Rare cases and exact rules that [the manual's page](../../docs/rescue.md) leaves out.

- A `history` layer leaves out what a splitter only copied. There is one while a gap, a first copy or an unproven stretch has not ended.
- Strays arise when a write was lost on every copy and the journals had later ones, when a node returns with writes after the log went on without them or after `adopt`, and when the cluster starts over on an emptied bucket.
- They appear within about half a minute of their node's return, once the store works. `--from-store` lacks those that the store does not list yet.
- Deleting the group deletes them. So does a collection, if their moments have turned out to be exact, as after a host and a node have crashed together.
- A layer's `.ranges` file is written last.
