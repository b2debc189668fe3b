# What a first deployment and a large estate showed

The tests all began from a lab, with a few groups. So the product was deployed from its packages and manual alone, under
systemd, on eight fresh machines: three nodes, a host and a store; a node destroyed and replaced; the site destroyed; three new
nodes adopting the bucket. Then every feature was timed with 405 groups, by `bench/features.py`.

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

Work on a group still grows with the square of its volumes, since each volume's reader loads the group's whole state.
The figures now are in [the manual](../docs/performance/features.md).
