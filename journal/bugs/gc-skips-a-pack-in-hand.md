# `gc` left garbage in a pack that was already being hollowed

**Found by** a system test that failed only beside the whole suite. **State:** fixed.

`gc` left 12.2 MB where 8.1 were needed. One pack held exactly the image of a moment that had expired.

We first suspected the retention clock, a pin, and a stale sheet, and 28 runs with no delay of listings showed nothing. With the lab's delay of 30 s and slow writes it showed in 6 of 6 runs, and in none of 6 with `6edc5e47`.

A node drops a job for a pack that it is hollowing. That used to last milliseconds. Since [a pack's old version waits for a listing](../whose-bucket.md), it lasts as long as the store lists late, so `gc` met a routine collection's job, and waited only for that.

An ordered collection that finds jobs under way now goes round once more after they have ended. Waiting for them first would have kept `gc` from deleting anything while the uplink is busy.
`test_gc_frees_what_died_while_a_routine_collection_was_hollowing_the_pack` shows it.
