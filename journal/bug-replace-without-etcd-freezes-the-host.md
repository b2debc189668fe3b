# A replacement gave up volumes that nobody could start again

The first check by model testers found it. Without etcd's quorum, the old splitter detached, and neither could attach. With a read-only state directory both exited.

The successor had checked only that the leader answers. Now the old one, just before it pauses its clients, makes a checkpoint of each volume and has each group's leader make a transaction in etcd. If either fails it refuses, and serves on.

Not detaching at all would need no etcd, and would close the moment between the check and the attachment. But the detach is what proves a `gap` group's moments across a handover. So a fault in that moment still makes clients wait. A replacement takes
one checkpoint and one round trip longer, while requests go on.

`test_nothing_is_replaced_while_etcd_has_no_quorum` and `test_nothing_is_replaced_while_the_state_cannot_be_saved` show it.
