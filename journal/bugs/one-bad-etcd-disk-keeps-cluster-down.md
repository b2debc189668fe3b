# One damaged member kept etcd down

Found by a model tester in the first check of the promises.

## How it showed

After a power cut, one member had 16 bad bytes in its log. It counted itself among the freshest, started, died, and did so for ever. The third member, which was sound, kept standing back for it.

## The cause

The rule starts a bare majority, and took it that a member which starts will run.

## The fix

| Option | Verdict |
| --- | --- |
| Verify the log's checksums before counting it | Misses damage to the database or a snapshot, and must agree with etcd on what is a torn tail |
| Count a member as silent once it has come back to wait twice | Built. It covers every reason for which etcd dies |

The others then need the nodes' word, as for any [silent member](late-etcd-member-loses-saved-writes.md). Once they have a quorum, the damaged one rejoins with an empty disk.

## Tests

`EtcdRule.AMemberThatKeepsDyingIsDoneWithoutUnlessItIsNeeded`.

## Cost

The cluster is back after about five failed starts, or 12 s under systemd.
