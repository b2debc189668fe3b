# Getting data back: details

Rare cases and exact rules that [the manual's page](../../docs/recover.md) leaves out.

## Points

- If a group's only host is silent, `latest` is dated when that host was last heard.
- `-15m` is refused if the clocks cannot place some time since. With `--or-earlier`, such a stretch counts as no time at all, so it may go further back.
- A refusal's JSON gives the positions of the nearest points.
- A moment of a `--from` disk that has not passed its check is unproven only if a splitter before 0.6.0 served unchecked bytes of it.
- `--or-earlier` never gives a later or an unproven moment, and together with `--unproven` it exits with 2. If there is no earlier point, the refusal stays. In a restore of many groups, each takes its own point. `earlier` is also true for a `latest` that is held back.
- `--unproven` with `latest` or `-15m` exits with 2. It needs no `give-up`, and works from the store alone. Retention keeps unproven moments as any others.
- If a silent host's volumes are retired, moved or protected anew, or the bucket is adopted, `group show` lists its unproven moments among the gaps until you give it up.

`--or-earlier` applies where the command would exit with 4 or 5. The JSON has `earlier` or `unproven` as true when that option was used for the result.

## Commands

- A rollback refuses a `latest` that is not the present, unless you add `--or-earlier`.
- Data that does not compress is fetched in strips of 16 KiB. Most other data, a database's pages included, is fetched in whole frames.
- A resumed `restore --to` first checks what it had written.
- `restore --onto` names the moment and its warnings before it overwrites anything. It fetches more of history that was stored before 0.4.0, which has shorter checksums. With `--json`, `moved_bytes` is what was fetched.
- With `--json`, a restore's `protect.command` is the line that it prints, and `protect.arguments` has its options and volumes as a list.
- The rules for another disk apply once a volume's first copy has ended.
- `serve` reads ahead of sequential reads. With `--writable` it fetches the whole moment once reads have waited 64 times, and once for each 256 MiB of data.
- A drill by hand keeps the schedule. Nodes run nobody's commands, which is why a drill runs where you start it.

A node's restart empties its `node.upload_cache`. Give that cache all the disk that you can spare, since from the store most data comes in frames of about a megabyte.

In a restore of many groups, one may have a point of its own, as in `varve restore shop mail@before-upgrade --at -15m`.

The default `--cache` is 1 GiB, or 2 GiB for `restore`, and at most a quarter of the machine's or container's memory. A database's pages are stored as differences from older ones, so more may be needed.

For a service that was set up by hand, put the printed command's options in `OPTIONS` and its volumes in `VOLUMES`.

`bisect` tries only exact moments, unless you add `--unproven`. `--files` needs `nbdfuse`.

A last drill with `--every 0s` ends the schedule. A drill with `--from-store` fails if the kit's bucket lacks what the cluster has shipped. Without a cluster, its result is not recorded.
