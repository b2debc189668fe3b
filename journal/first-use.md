# What a first deployment and a large estate showed

The tests all began from a lab, with a few groups. So the product was deployed from its packages and manual alone, under
systemd, on eight fresh machines: three nodes, a host and a store; a node destroyed and replaced; the site destroyed; three new
nodes adopting the bucket. Then every feature was timed with 405 groups, by `bench.features`.

## The deployment

Every restore matched its checksum. Writes waited 1.1 s when the leader's machine vanished, and at most 0.2 s through a rolling
restart of the nodes and of etcd. What went wrong was what a person is told:

| Seen | Change |
| --- | --- |
| With only the kit, nothing listed the groups or their bookmarks | `group list`, `group show` and `bookmark list` take `--from-store` |
| The manual restored `latest` after `adopt`, which is inside the gap | `adopt` prints the commands, with times. Letting `latest` mean the newest point before a gap was rejected: it would quietly give old data |
| A dead etcd member showed nowhere until the quorum went | It is in `status`, the console, a metric and an alert |
| Copied as `cluster create` said, the configs could not be read by the service | It prints the `install` line |
| "The credentials of db7 do not allow log.status" | The message names the roles that may |
| A space after the store's URL was taken for a prefix | Settings are trimmed |

A second deployment, the same way, followed those fixes. Its restores matched too, and writes waited 1.1 s.

| Seen | Change |
| --- | --- |
| A moment after the leader's machine vanished, `status` said `protected`, and two seconds later `doctor` said `degraded` | `doctor` was right. The new leader took its old writes for whole until it had waited for the dead copy's answer. A rolling upgrade goes on at that word, so they now count as short of copies until they are seen not to be |
| With the site gone, the host's log said nothing, though any write would have hung | The splitter warns after 5 s |
| `status` sat silent for 15 s, and a failed `restore` did not mention the kit | They say that no node answers after 2 s, and `restore` names `--from-store` |
| The manual did not say what a host that survives the site should do | It does |

A third, from the packages of `027693f`, met nothing new. The leader's machine was replaced by an empty one under load: writes
waited 0.42 s, and the group showed as `degraded` for 2 s. The volume's checksum matched through the cluster, from the kit alone
after the site was destroyed, after `adopt`, and after the surviving host had been copied again.

## The dashboard

Neither Debian nor conda-forge had Grafana, so the dashboard has never been drawn. Instead a test runs each panel's query on a
real Prometheus, and the file was type-checked once against Grafana's own schema (`@grafana/grafana-foundation-sdk` 0.0.21).
That found two required fields missing, `overrides` and `annotations`.

## Unpinning

Unpinning can lose a point, and the other commands that can do so refuse to run in a script without `--yes`. But scripts use
`bookmark unpin G NAME` as it stands, and most unpins lose nothing. So it works out whether the pin is all that keeps the moment.
If so it asks at a terminal, and in a script it warns, and says that pinning again before the next collection undoes it.

## The large estate

Single runs, on eight cores.

| Before | Cause | Change |
| --- | --- | --- |
| `node drain` had not ended after 300 s | A log that was handed over still counted as followed. And old records stay until their group ships, which an idle group does seldom: every two hours, by arithmetic, with 4,000 bookmarks among 405 groups | The count is renewed, and the command asks every group to ship |
| `rollback` of 1,000 volumes had not ended after 300 s | Each call that took over 250 ms searched for a new leader by itself, ten times a second on each node | A group's calls share one search |
| `check` took 36 s, and `gc` 41 s | Eight groups at a time, each waiting for a few round trips | Catalogues are read 32 or 64 at once, and eight short timelines share the slot of a long one |
| `verify` of 1,000 volumes took 20 s | One at a time | Four at a time |

Rolling back a few volumes at a time would also have ended the storm. It was rejected, since a volume that waits its turn loses
its reservation, and a client could then connect to a group that is half rolled back.

That first pass also gave two figures that could not be repeated. On the same code, `rollback` and `verify` of the thousand volumes
later took 275 s and 144 s, against 28 s and 15 s. Each volume opened the group's history by itself, and the nodes' cache of it
lived only while some volume was being read. [Getting data back](getting-data-back.md) has the cure.

### Protecting a thousand volumes

`protect` took 5.8 s to serve 1,000 new volumes. The guess was the leader, which wrote each attachment to etcd and committed it
before it began the next. Attaching all that wait in one step changed nothing: 5.5 s. The guess was half right. A second queue of
the same length stood beside it in the splitter, where one lock covered each save of a state file and its two syncs. Putting the
state folder in memory showed the one without the other.

| Seconds until it serves, in alternating runs | State on ext4 | State in memory |
| --- | --- | --- |
| One attachment at a time | 5.8 | 4.9, 5.2, 4.9 |
| Attachments together | 6.5, 5.9 | 0.4 |
| And a lock for each of 256 shares of the file names | 3.7, 3.4 | 0.5, 0.4, 0.4 |

What is left is ext4 creating thousands of files in one folder, under that folder's own lock; waiting for it doubles the system
time. One state file for all volumes would end that, and was rejected: a volume's note is what a person deletes or carries along
when one volume changes.

### Adopting 406 groups

`adopt --yes` took 37 s, and `group list --from-store` 9.3 s. Finding a catalogue is about 15 requests, nearly all for keys that
should not exist, and 6,000 requests of 175 ms through the client's limit of 128 for metadata are 8 s. `adopt` paid that three
times: to show what it would take, to refuse damage before it fences, and after the fence. The limit is now 480, and `--yes` skips
the first: 13 s and 3.1 s. Fewer probes were rejected, since they are what finds a catalogue whose neighbours are lost.

The figures now are in [the manual](../docs/performance/features.md).
