# Rare cases of strays

The full rules behind [the design page](../../docs/design/strays.md), as they stand in release 0.6.0. That page defines the words.

## Sweeping a stream

| The record | Becomes |
| --- | --- |
| Is no write, zeroing or resize of an application | Dropped |
| Is of a session that still goes on in the released state, and has come that far | Dropped: its splitter has sent it again |
| Is later than the released state, or that state lacks what the leader had found out when the sweep began | Kept for the next sweep |
| Has a time that is an exact moment | Dropped: every splitter has vouched that the log lacks nothing |
| Has a time that an operator has dropped the strays of | Dropped |
| Is of an epoch that the placement does not know, and of a first copy in which no gap or doubt had begun | Dropped |
| Anything else | A stray |

Its leader's clock may have been ahead. So if the moment at which its epoch ended is not exact, a record with a later label counts, and is stored, as of that moment. For an epoch that the placement does not know, that is the first end beyond the record's position.

So an ordinary failover leaves none. A record that its disk cannot read is tried for ten minutes, and then counts as a hole.

A copy of a span may take the place of other writes, if a leader that had gone back ended that epoch. The node first moves those to a stream of their own, whose epoch no placement knows.

A start over makes a log forget writes of its open epoch. So the node that runs it reads them from the leader and stores them, before it replaces the catalogue (`node/collect/stray_upkeep.h`).

## Upkeep

| Who | Does |
| --- | --- |
| `status` | Warns of the keys in etcd whose times are not all exact |
| A collection | Enters the keys that only a listing shows, as after an adoption. Deletes the strays of deleted groups, and those whose times have all become exact |
| A pass over [locks](../../docs/design/locks.md) | Renews those of strays. A hidden one is garbage once etcd no longer lists it |
| A [mirror](../../docs/mirror.md) | Copies the strays that the first bucket lists, once a minute. It keeps them as long as it has their group, even if they are dropped |
| `check` | Nothing: no point needs them. A rescue verifies what it reads |
