# The leads that testers left

Model testers and reviewers listed what they had seen once, only read, or never explained. Of those of 0.5.0, [some were tried](#tried-leads-of-050), and [the rest are untried](#untried-leads-of-050). This is what became of those of 0.2.0 that could be a loss or a wrong answer.

| Lead | On the real programs |
| --- | --- |
| A group that is made again is called deleted | Shown, with two more behind it: [open](bugs/node-without-etcd-calls-a-remade-group-deleted.md) |
| A kill between the renames of `restore --to` | [Shown and fixed](bugs/restore-killed-while-naming-cannot-go-on.md) |
| `--onto` cuts a file that has two names | [Shown and fixed](bugs/restore-onto-two-names-of-a-file-cuts-it.md) |
| A volume that is retired in a handover is added again | Shown in five tries of six, and no bug. The successor's command line names the volume, and the manual says that the next start adds it anew. The client kept its disk each time |
| A freeze outlives a killed splitter | [Shown and fixed](bugs/freeze-outlives-its-crashed-splitter.md) |
| A finished fill cuts a grown file | [Shown and fixed](bugs/finished-fill-cuts-a-grown-volume.md) |
| A short answer without a length is taken as whole | [Shown and fixed](bugs/cut-body-without-a-length-is-called-damage.md) |
| A fenced cluster without etcd gives the adopter's catalogue | [Shown and fixed](bugs/fenced-cluster-without-etcd-restores-the-adopters-bytes.md) |
| etcd's recovery retires a volume that never shipped | [Shown and fixed](bugs/etcd-recovery-takes-an-added-volume-away.md) |
| Old journals open a false gap after `adopt` | [Shown and fixed](bugs/old-journal-opens-a-false-gap-after-adopt.md) |
| While the log's time stands still, a silent host goes unseen, and a dead rollback keeps clients out | [Both](bugs/dead-gap-host-goes-unseen-after-a-clock-correction.md) [shown and fixed](bugs/dead-rollback-keeps-clients-out-while-time-stands-still.md) |
| A leader that is reverted with its memory has its older log believed | [Shown, and fixed in part](bugs/node-reverted-with-its-memory-cuts-the-log-short.md) |
| The limit of 20,000 gaps | Not tried, but for the unit tests of merging them |

## An epoch that vanished

In seed 1312 of `66565bc5`, all nodes went back with their memory, and later lost their last 19 ms in a blackout. The next epoch then lacked all 3 s of the one before, and went on from writes that had been shipped before the first fault.
A gap opened, so nothing wrong was served. We suspected `drop_other_logs`, wrongly: the journals had no record of that epoch when they answered the seal.

It was the simulator's fault. A node that has gone back runs on its double's disk, but the blackout saved and put back the node's own, which had lain idle since the first fault. So it gave every node a disk that was 3 s old. It now takes the disk in use.

## A paused old splitter that was gone

`test_old_splitters_that_are_slow...[b]` failed in one run of eight. In the second attempt, the paused splitter of 0.3.0 ended without a word. Its successor logs before it ends one, and had not.
Other labs were running, so one may have killed a process id that had been reused. That is a guess.

## Tried leads of 0.5.0

Model testers tried these on the real programs at `bbe55064`.

| Lead | What became of it |
| --- | --- |
| A read of an unchecked range waits for ever once its volume is retired and its cluster gone | [Shown](bugs/read-waits-for-ever-once-protection-has-ended.md) |
| A late `checked` dates unchecked use by its arrival | Seen twice, but those moments were unproven. A vouch has the same fault: [shown](bugs/way-back-follows-a-lone-read-of-a-wrong-disk.md) |
| A move ends a wait for a silent splitter. A move and a deletion hold the old host's writes | [Both](bugs/move-ends-a-wait-for-a-dead-splitter.md) [shown](bugs/move-then-deletion-holds-the-old-hosts-writes.md) |
| A volume that returns to a host with an old note "differed from its history" | Not reproduced in two runs, with and without `--from` |
| After a crash while frozen, no thaw runs if none of that group's primaries opens | Shown. It runs once the primary is back. The splitter makes freezers only for volumes that it has opened. It has no case |
| The time that `wait --shipped` prints is refused, in a bypass or for a silent lone host | [Shown](bugs/wait-shipped-names-a-refused-time.md) |
| One stale read marks etcd as gone back | [Shown](bugs/rotten-mark-shuts-etcd-off-for-good.md), through rot |
| Sealing moves the revision that `require_not_outrun` takes for a leader's check | Not shown in one run, with a snapshot of 0.4.0 and the store down for 25 s. A race with the leader's check is not ruled out |
| `--as-of` uncovers an old catalogue's `-copy`, and gives an earlier `latest` | Not shown. Of 108 restores on MinIO, 44 were right, and 64 exited with 6. No copy was forced to outlive its successors |
| `adopt --as-of` fails when it is run again after it has adopted | Seen three times of three: exit 1, "only a cluster that has no groups". An unanswered label was not tried |
| A repeated `adopt` skips the question for silent nodes | [Shown](bugs/repeated-adopt-drops-silent-nodes-writes.md) |
| One `--accept-loss` covers several losses, and names only one | Seen twice. With the newest catalogue damaged, silent nodes are not named, and their write is dropped. The consent does say "any point after" |
| Two renewals at once write the same list | [Shown](bugs/renewals-at-once-escape-a-revocation.md) |
| After the switch, the old process beside an etcd member admits a revoked node | [Shown](bugs/upgraded-cluster-admits-a-revoked-node-to-etcd.md) |
| A mirror whose first bucket has a junk label, or refuses its keys, exits | Seen once each, at its start. One that runs outlives a junk label. Its locks were not measured |
| A delayed standby prints a `--from` that is refused | [Shown](bugs/standby-prints-a-protect-that-is-refused.md) |
| A gap may begin where a doubt did, and so before its bypass | [Shown](bugs/gap-of-a-bypass-begins-at-the-outage.md) |
| The last three fixes had not been tried | Each had a hole: `86c34b3a` [one](bugs/hosts-stale-clock-lifts-the-refusal-of-a-step.md), `ce99b6ac` [a loss](bugs/adopter-deletes-a-kept-version-of-a-pack.md) and [an outage](bugs/rebuilt-pack-hides-the-mirrors-fuller-one.md), and `aa697439` [one](bugs/way-back-follows-a-lone-read-of-a-wrong-disk.md) |
| etcd's seals had not been tried with rot | [One more bug](bugs/node-seals-a-damaged-value.md) |

Five more were mended without such a try: [a bookmark on a doubtful moment](bugs/bookmark-on-a-doubtful-moment-says-nothing.md), [a group that is made before or during an adoption](bugs/group-made-before-an-adoption-bars-it.md),
[the loser of two adoptions](bugs/loser-of-two-adoptions-is-not-fenced.md), the manual's silence on upgrading a second site, and a mirror's audit whose trouble was cleared. The last two have no test.

These found nothing:

| What was run | How much |
| --- | --- |
| Power cuts that drop unsynced data, on one to three machines with a node and a member each | 46 cuts. All 263 bookmarks were listed, and 25 of them and `latest` were exact. The host and the store kept their power |
| A whole upgrade from 0.4.0 under load, with a collection beside the sealing | One run without kills: 3,312 writes, a longest wait of 1.4 s, and 13 exact points. A standby and a mirror of 0.4.0 then fail with a clear message, and 0.5.0 goes on from their disks |
| Checks, fills and clones under kills, replacements, bypasses and faults of nodes and the store | Six runs of 70 s, with 8,716 requests. Two had under 50 |
| A fill or a clone whose volume is retired, or whose group is deleted or made again, and then a kill | Four runs |
| A grant that is withdrawn in a fill, and given again | Two runs |
| `recover` three times over, with the splitter killed between | Two runs. Data beyond 256 MiB of zeros was not tried |
| Another machine's write to a standby's device, after its moment has expired | One run. It was saved |
| `mount` in an outage of the store of 140 s | One run. Reads waited, and were then right |
| A late shrink | Six pauses of the splitter. A client connected as it woke, so this shows little |

### The fixes that followed

Another model tester tried those up to `8d973ab1`. It found [a read that names no way on](bugs/waiting-read-names-no-way-on.md), which a fix had caused, and [an older hang](bugs/dead-fills-passes-block-a-node.md). These held:

| Fixes | What was run |
| --- | --- |
| Reads of unchecked disks | 24 kills, stops and replacements in a check under writes. An outage, a bypass and the named consent, in both kinds of group |
| A device's fill that is cut short | 25 kills. Those runs ended in that hang, so their last bytes were not fully compared |
| Replacements | Six under load, and two beside a client that reads no answers |
| Revocations and etcd's marks | Twice five rounds of kills and a wipe, with 669 bookmarks |
| Writes in one call | 74,000 unaligned requests, on files and devices |
| Silences, and `wait --shipped` | Eight kinds of stop, in both kinds of group |
| Adoption, and `standby --release` | 32 first groups at once, four adoptions in a row, and six kinds of config |

These it only read, or tried only through their own cases: `e1f8add2`, `fba83e47`, `aed2552e`, `659cf832`, `84ffe6b6`, `f93ed002`, `21661d1a`, `681a21e4`, `6285d32d`, `5d39543f`, `644583f8`, `afa98105`, `e34d79d7`, `797fa086` and `356183fd`.
No tester has tried `dee8d335`, or any later fix.

## Untried leads of 0.5.0

Model testers met these at `7a430f0c`, or on the fixes that followed it. None has a case, and those from `7a430f0c` were not tried again after the fixes.

### Seen

| Part | Lead | Times |
| --- | --- | --- |
| Hosts | `--replace` without a volume is refused within a second of that volume's move: "belongs to another host" | 2 |
| | A moved volume's splitter keeps its primary open, and goes on logging that it saves its state | Not counted |
| | After `volume retire` of a silent host's volume, `wait --protected` fails and `status` says `no-splitter`, until that splitter restarts without it | 1 |
| | An upgrade's reload adds a retired volume again if it is still served, since the command line names it | 1 |
| Moments | A thinned position exits with 4, and not 5, if its last change lies in a gap | 1 |
| | After a surviving host's failover, or the loss of etcd, earlier points warn that the primary is suspect, though nothing else wrote it | 1 |
| Second site | A standby's `--once` had not read a sparse volume of 4 TiB back after 80 s. It saves its note for each slice, holes too | 1 |
| Clocks | After a step back, `group show` lists as restorable the one instant between two readings' refusals. Nobody restored it | 5 |
| Grants | After a point was given again, the last 17 KB of the fill took about 24 s | 2 |
| `status` | It said `protected` while a group's bookmarks in etcd could not be decoded | 1 |
| Speed | At a load over 100, with no fault left, `mirror --once` took 126 s, 138 s and over 200 s, in one run for 333 MB. `verify` moved at 28 to 53 KB/s on nodes without scratch space. Neither is traced | 3 each |

The second checker left these, each seen once and not traced:

- `check --read-data` took over 400 s, at a load of 220.
- One damaged pack kept a comparison from ending, so 5.5 minutes of two `slow` groups stayed unproven.
- A volume was retired as both nodes restarted, and that downtime became a gap, though its splitter ran.
- A pin that succeeded 2.5 s before etcd lost all its disks was forgotten, and its moment thinned.
- A position that was named as nearest under `--unproven` lay in a gap 7 s later, amid losses of every copy.

### By reading

| Part | Lead |
| --- | --- |
| Late records | These are like the four that were fixed: a late detach through `protect --replace`; a dead splitter's late record that ends the wait after another host's `--from`; a volume that is refused after its attachment, and so is not held |
| Checks | A clone's fetch that is tried again after its fill has ended and lost its pin would wait for ever, since `OriginDisk::fetch` never looks whether its range has arrived. A lone read sets `found_loss`, and only a copy clears it, so it can stay for a later gap. `go_alone_if_log_is_silent` gives a suspended host no time after it wakes |
| Grants | A point that is given to a host again has no pin, so it can expire under the running fill |
| Names | A name under `localhost` ignores an entry of `/etc/hosts` that gives it another loopback address |
| Replacements | `giving.cc` waits inside a loop over the primaries, from which a volume may be removed meanwhile |
| etcd | If two of three members are damaged, one that is known to be still starts, and can pass its rot to the third. A single member that is listed under two addresses never gives two votes, so no mark is noted and no old value sealed |
| Rollback | One that begins during the recopy after an outside write is refused as not fully protected. It could wait for that copy |
| `mount` | It says nothing of a LUKS or LVM partition beside one that it can mount |
| Renewals | With no config file and the cluster down, `take_turn_at` opens an empty path, so `credentials renew` is refused or only warns. `--config` avoids it |
| Pins | A fill's or a rollback's pin that has not reached the bucket is lost with etcd, and nothing pins it again. With 4,096 retained bookmarks, `protect --from` cannot make its pin |
| `status` | In an outage of the store, `not-shipping` hides `degraded`, which is the runbook's signal for restarting the next node |
| Mirror | A running mirror exits if the first bucket's label is another cluster's |
| Standby | Nothing bounds what it saves of a device, at each step from an expired moment |

### Not run

The testers did not run `attach`, systemd, LVM, QEMU's reconnects, or hundreds of groups.

## Ideas that are not built

- Let each write say how far its host's intents are synced, and the log's last time that it had heard. The first narrows [a recent clone](which-disk.md#what-is-left) to one batch, and the second closes [a bypass's first seconds](bypass.md#what-is-left). Both change stored layouts.
- Tracing opens a frame again in each round in which another writer's copies lead to it (the second round opened 93 of 308 MiB in one collection).
- The second mark repeats the whole proof that absent bases are not needed (25 s of a simulated collection of 90 s).
- The splitter reports a disk that was only touched, or replaced by its own copy, as differing. A second `varve recover` then needs a `rollback GROUP@latest`. Comparing first would spare that.
- Block sums for every piece take a database's failback from 89% of a restore to 6.8%, and a standby's pass from 87% to 4.9%, for 4.4% of PostgreSQL's ratio. Copies of images are not measured: [standby.md](standby.md#the-cause-was-the-missing-sums).
- A mirror follows a shortened retention at once, though its objects stay for the delay. Keeping its older catalogues readable would make that delay a defence.
- A running cluster refuses a mirror whose closed spans are behind. Taking etcd back to the mirror's catalogues would spare the new cluster. A move also needs each node restarted.
- A mirror's audit reads every pack's directory, and was run with ten groups and 336 MB at most.
- The first second of a load has a p99 of 34 to 89 ms, before writes are saved. Untried: opening the links for large frames beforehand.
- Intents add 19,000 requests a second to a shared disk at 600 MB/s. Untried: one list for all of a host's volumes.
- pgbench on QEMU's splitter fails in mkfs.ext4 with "Invalid argument".
- A rollback of one write takes 3 s (0.3 s in 0.2.0), and `group delete` 2 s (0.07 s in 0.3.0). Neither is traced. `mirror --once` with nothing new takes 15 s for 7 groups.
- At a load of 300 on 32 cores, a splitter of 32 stalled volumes peaked at 136 MB, where its test allows 128.
- On a very busy host, commits fell to a third or a quarter, and the peers' far less. Polling is a suspect: [commit-roofline.md](commit-roofline.md#the-last-set-for-040).
- One burst took 81 s and not 52, with a lag of at most 23 s. `status` may have known no lag for 25 s: [burst-benchmark.md](burst-benchmark.md#the-last-set-for-040).
