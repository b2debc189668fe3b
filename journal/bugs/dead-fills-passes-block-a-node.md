# A dead splitter's passes hold up its successor's fill

Found by a model tester. Open.

A splitter was killed and restarted 25 times during a fill. The fill then stood still for the 200 s that were watched, with no warning, and another restart did not help. With one kill it ends at once.

By reading, `HistoryService::digest_volume` drops a dead splitter's passes only if they have a session, and a pass over an origin has none. They stay for five minutes, and a node has room for 32.

[The case](../../tests/known_issues/hangs/dead-fills-passes-block-a-node.py) shows it.
