# A rollback overwrote the only copy of the present

Found by a model tester of the operator's tools.

## How it showed

The pack with a volume's newest writes was lost. A rollback overwrote the primary, exited with 0, and pinned a bookmark that could not be restored.

## Cause

"The state before is pinned" rested on the log having the writes, and nothing asked whether the store still had them. The first fix, that of [the foreign bytes](rollback-keeps-foreign-bytes.md),
refused only for damage that a comparison had already found.

## Options

| Option | Verdict |
| --- | --- |
| `verify` before every rollback | It reads terabytes to undo a minute, and refuses for damage that the rollback does not touch |
| Ask whether the packs exist | It misses rot, and the bases of deltas |
| Send what will be overwritten to history again | It uploads all of it, uncopied, and an attacker's encrypted bytes would be stored twice |
| Check while the splitters keep clients away | Their promise lasts a minute |
| **Read back what differs from the target, and then only what has changed since** | Built (`history/undo_check.h`) |

The command first has the splitters promise and releases them, so that a connected client is refused at once and not after an hour of reading. It then reads, through the nodes but past their caches of uploads.
Under the real promise it looks again, which costs one call unless a volume has been written meanwhile. Damage is refused with 6, and `verify --repair` is the way on. It does not repair by itself: that would also take another program's bytes into history unasked.

The first sketch read unshipped writes from the journals. But a leader that has a lost pack in its cache stores a new write as a copy of it, so such a write is whole until it is shipped, and lost then. The check therefore ships first.
Our first test of that passed for the wrong reason: a leader with a cold cache meets the 404, and stores the write as it came.

During an unfinished rollback nothing can repair the state before, and in an outage nothing can be read. A refusal alone would wedge both, so `--no-undo-check` skips the check. `--yes` does not, since scripts pass it already.

## Tests

`UndoCheck.*`, and `test_a_rollback_does_not_overwrite_what_the_store_has_lost`, which fails on the release before.

## Cost

A rollback needs the store, waits for the backlog to ship, and downloads what it overwrites, with the bases of any deltas. For 32 MiB of random data changed in 128 MiB, on the lab's default store and an unoptimised build, two runs each:

| | Time | Download |
| --- | --- | --- |
| With the check | 3.1 s, 3.1 s | 34 MB |
| Without | 1.3 s, 1.5 s | 0 to 1 MB, since the old bytes were in a node's cache |

A database's pages were not measured. They can cost as much as their old bytes do when those are only in the store. An object that is lost after the check is lost as any other history would be.
