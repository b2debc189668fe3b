# An etcd member on an empty disk looks only for members that were removed

Found by a model tester.

## How it showed

Two of three members were moved with `etcd add` and `etcd remove`, while the third ran and followed. The third then lost its disk, and was started
"at the same address with the same config", as `docs/operate.md` says. After 60 s it still waited "for a majority of etcd's members", naming the two
that were removed. The others had a quorum, and listed it as `down`. The manual asks for a new config only if a member "was off while every member moved".
It showed in both runs. With one member moved, it joined at once.

## Cause

By reading: the present list of members is only in the data directory, so `remembered_members` in `src/node/etcd/member_list.cc` falls back to the config.
`Preparation::attempt` in `src/node/etcd/member.cc` asks only those addresses. The running members know where it listens, but never tell it their list.
Neither `etcd remove` nor `doctor` says that a config has become useless. A node on an empty disk has the same flaw once all members have moved (`node_client.cc`).

## Fix

Every 3 s, the process beside each running member sends the list to any member that waits, in the message that waiting members already exchange.
A node on an empty disk still needs new `etcd.endpoints` once every member has moved.

## Tests

`test_a_member_that_has_lost_its_disk_hears_where_the_others_have_moved`.
The first case is `tests/known_issues/fixed/emptied-etcd-member-seeks-only-removed-members.py`.
