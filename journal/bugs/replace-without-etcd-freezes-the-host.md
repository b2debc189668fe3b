# A replacement gave up volumes that nobody could start again

The first check by model testers found it. Without etcd's quorum, the old splitter detached, and neither could attach. With a read-only state directory both exited.

The successor had checked only that the leader answers. Now the old one, just before it pauses its clients, makes a checkpoint of each volume and has each group's leader make a transaction in etcd. If either fails it refuses, and serves on.

It costs one checkpoint and one round trip, while requests go on. That left the moment between the check and the attachment: a failure of etcd there made every request wait until it was back.

An attachment needs etcd only so that a log which loses it, and ends at the clean stop before, still doubts its later moments.

| Option | |
| --- | --- |
| Do not detach | The detach is what proves a `gap` group's moments across a handover |
| Tell etcd of the attachment during the check | A refused replacement would leave a count that the log never reaches, and each recovery would doubt it |
| **Let a recovery treat a stop for a successor as it treats an attached volume** | Built. The detach already says so. The successor then needs etcd no more than a restart after a crash does |

If no successor ever comes, and every copy of the log then restarts, later moments wait for that host, as they do after a crash. No format changes.

`test_nothing_is_replaced_while_etcd_has_no_quorum` and `test_nothing_is_replaced_while_the_state_cannot_be_saved` show the checks. `Replacement.TheSuccessorServesWithoutEtcd` fails without the rest, and
`Replacement.ALogThatLosesTheSuccessorGivesNoMomentWithoutItsWrites` without its rule for recoveries. On the real programs, requests went on through outages at 59 delays into a replacement.
