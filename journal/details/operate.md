# Operating: rarer cases

[The manual's page](../../docs/operate.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Status and the report

| Cause | State | When | Alert |
| --- | --- | --- | --- |
| `bucket-emptied` | `not-shipping` | The bucket has lost two of the cluster's three stamps, or it lacks one or the label and half of its history, or has none | `VarveBucketLost` |
| `store-failing` | `not-shipping` | A node's calls to the store have failed or hung for 2 s, and a small write then fails or takes 5 s | `VarveStoreRefused` |

Some causes, such as a dead node, have no exact start. The first two nodes by name check the cluster every 10 s, and date such a cause from when they first saw it. While both are down, it shows the present time. They also keep the report's record.

A forecast uses the last half minute's rates. Groups that queue for a full uplink get one forecast. While nothing ships, no drain is forecast.

`group set` asks once before it shortens any retention, and changes nothing if a name matches no group. A page of the console fades when its node has been silent for 6 s.

| Column of the report | What it is |
| --- | --- |
| Verdict | `met`, or `missed` after a gap or a lag over `--lag-target` (5 minutes). `met-where-known` if the lag is unknown for part of the period. `partly-unprotected` or `unprotected` if for two samples in a row, or at present, a volume had no splitter, or the group had lost its volumes or its bucket, or was deleted |
| Worst lag | Of samples about 10 s apart. This column and the drills are kept by the hour, so they cover every hour that the period touches |
| Gaps | Each with its times, also history that was given up by starting over. Past 40 in a day, further gaps are joined to the last one |
| Stored | The group's share of the store at the last collection. It is an estimate: shared data and garbage are split in proportion |

In CSV, a name that a spreadsheet would read as a number or a date gets a leading `'`.

In the console, a time without a zone is read in the browser's zone.

## How a member of etcd starts

A member cannot tell its own disk from an old copy, so a start goes by this table.

| The other members | The member |
| --- | --- |
| Have a quorum | Has them commit an entry without it, so that they hold all that it may have forgotten. Then it catches up, on its own disk and under its own id. No membership changes |
| Have a quorum, but its disk is empty, damaged, another member's, or behind what the leader knows it had | Is wiped, and joins as a new member. So does one of five while another neither answers nor waits to start |
| Have none | Compares disks with the others that wait. A bare majority starts, the freshest first |
| Have none, and one is missing or frozen | The same, but the stalest of those that wait never starts. So it takes all of three members, or four of five |
| Have none, and one is invited or leaving | Starts only if that is safe both with and without that member. So two voters wait for an invited third |

A node that misses a change logs that etcd has forgotten changes, and `status` says so. From then on no node uses that etcd, and the way on is the same. Each node knows of the changes that it has made or read, and the bucket of those that were made while a member was away. If the store is down, the nodes go on, and find out when it is back.

Nodes believe only what two members say, so one damaged member gives no wrong answer. While just two run, a key on which they differ cannot be read. A member checks its database when it starts, and compares it with the others' then and every ten minutes. If it differs, the member stops, and its next start wipes it.

A member times its disk when it starts, and gives elections longer if that is slow.

The members drop old revisions every 30 s, and have a quota of 8 GB. If it fills, a node shrinks the database within a minute.

A second process beside each member keeps revoked nodes out. It wakes itself if it is stopped by a signal, and if it ends, the member gets SIGTERM. If etcd refuses a flag, is older than the cluster, or skips a minor release, `varve etcd` says so and changes nothing. Of the environment, etcd gets only `PATH`, `TZ`, `NOTIFY_SOCKET`, `GOMAXPROCS` and `ETCD_UNSUPPORTED_ARCH`.

A new member counts only from its first start, and waits if its joining could cost the quorum. If nodes fall silent while `adopt` runs, it stops before it takes their groups.

## Hosts

| State | Its splitter |
| --- | --- |
| `running`, `partly-running` | Serves all of its volumes, or some |
| `silent`, `stopped`, `revoked` | Is not heard, has stopped cleanly, or has no valid certificate |
| `failed` | Could not start its volumes, or gave them up |
| `not-protected` | Has volumes that are still starting, or whose protection has ended |
| `never-heard` | Has never run |
| `unknown` | Has groups with no leader |

## Alerts

| Alert | What to do |
| --- | --- |
| `VarveLagUnknown`, `VarveOneCopy`, `VarveNodeDown` | Start the nodes that are down, or remove those that are gone |
| `VarveDiskFailed` | Replace the disk, and restart the node |
| `VarveStoreRefused` | `varve doctor` on that node checks its keys |
| `VarveNotProtected` | `varve volume list` shows what is left of the first copy |
| `VarveDamage`, `VarveCollectionFailing` | `varve check` names the spoiled points, and `varve gc` says why it fails |
| `VarveDrillFailed`, `VarveDrillOverdue` | Run that `varve drill` by hand, and see that its service runs |
| `VarveCertificateExpiring` | [Renew it](../../docs/security.md#renewing-and-revoking), or revoke it if its holder is gone |

## Changing the members

- There are at most five members, and a sixth during a move. A removal is refused if it would leave no majority, or take a running member from three.
- If a member stays `leaving`, run the removal again. Keep its machine until then, since etcd may need it after a power cut.
- Running nodes follow the change. One that was off while every member moved, or has lost its disk since, needs `etcd.endpoints` from `cluster.toml`.

## Losing etcd

A group that the bucket never heard of comes back as `found-ID`, with the default policy. Create it again under its own name, and restore what you need from that one.
