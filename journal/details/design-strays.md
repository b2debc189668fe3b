# Rare cases of strays

The full rules behind [the design page](../../docs/design/strays.md), as they stand in release 0.6.0. That page defines the words.

## Sweeping a stream

A node skips a stream that a span needs, or that is listed as a silent copy. In the others, the first row that fits decides.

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

The node uploads up to 8 MiB of strays, confirms that the cluster's own bucket has the object, enters its key in etcd, and only then trims the journal. After a crash, the next sweep arrives at the same key.
While the store is down, the records stay in the journal. Each copy stores what it can read, and a rescue joins them by time, position and hash.

## Upkeep

| Who | Does |
| --- | --- |
| `status` | Warns of the keys in etcd whose times are not all exact |
| A collection | Enters the keys that only a listing shows, as after an adoption. Deletes the strays of deleted groups, and those whose times have all become exact |
| A pass over [locks](../../docs/design/locks.md) | Renews those of strays. A hidden one is garbage once etcd no longer lists it |
| A [mirror](../../docs/mirror.md) | Copies the strays that the first bucket lists, once a minute. It keeps them as long as it has their group, even if they are dropped |
| `check` | Nothing: no point needs them. A rescue verifies what it reads |

## An epoch's end

| Field | Says |
| --- | --- |
| `shared` | Up to here, every copy has the log's records. That is the end if every copy was heard, and otherwise what etcd had noted |
| `last` | The last record that the log took. A copy that has this very record has the log up to it |
| `resumed`, `time` | The position and the time of the snapshot that opened the next epoch |

A leader trims its copies only up to `shared`, so only the node itself drops the rest. When a log loses a record, every end is moved to before it.
