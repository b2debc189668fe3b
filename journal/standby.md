# A standby at a second site

## The problem

After losing a site, 180 TB took 63 hours to restore, and failing back took as long again. The only way to a recovery time that does not grow with the data is to have the disks there already.

## A whole group after any crash

| Option | Verdict |
| --- | --- |
| Write in place, and fetch the rest after a crash | The crash may be the disaster, and the store may be out of reach |
| Two sets of disks, or snapshots | Twice the room, or a dependence on LVM or a file system's reflinks |
| An undo file | It reads each range before it writes it, and syncs for each batch. The disks are torn for the whole download |
| A redo file | Chosen. Each change is written twice, once in sequence. The disks are between moments only for the local copy |

First copies need no redo, since such a disk is part of no moment. Failing back was first meant to save the old bytes and then write in place. That would have left the old disks torn during the download, so it goes through the redo too.

## Keeping away from a splitter's disk

| Option | Verdict |
| --- | --- |
| Hold every disk's lock while the standby runs | One group of thousands could not fail over alone, and a restart forgets it |
| Learn it from the catalogue | A splitter writes long before it has shipped anything |
| A mark on the disk | A device has no room for one |
| A mark in the standby's folder, which `protect` sets | Chosen |

A splitter may be given a device's own path, and never see the folder. So the standby also notes each disk's time or count of writes. A stamp that differs only starts a comparison, and the content decides.

## Changes that leave no trace

A test wrote into an image without moving its stamp, as rot does, and the standby went on saying that it held its moment. Another machine's writes, and those during a killed step, look the same. So there is one rule: **the disks are read back within a set time, and the standby says when that last was.**

| Compared with | Verdict |
| --- | --- |
| A file of the standby's own sums | It needs no store and downloads nothing. But it is 2 GB for each terabyte, written at random beside each step, and must agree with the disks after any crash. A write of part of a block would have to read and verify the rest first |
| History, in one pass beside the steps | Each pack's sums are fetched once. But all that the steps write differs and needs a second look, and the moment may expire meanwhile |
| History, in slices between the steps | Chosen. The disks are at one moment while a slice is read, and it is the comparison that exists already. It downloads what has no sums: 87% of a restore for the database below, if the disk cache is empty |

| What differs | Verdict |
| --- | --- |
| Always mend it | A device that another machine has mounted after a disaster would have its writes undone, by a standby that used to be idle then |
| Always refuse | One flipped bit would stop a group until someone came |
| Mend a file whose stamp is as it was left, after saving, and refuse otherwise | Chosen. Nothing on a device tells rot from another machine's write |

`--once` reads everything by default, since its answer is what people act on. A failback's last catch-up, for which applications wait, must therefore give `--verify-within`.

No design can see a change that comes after the last read of that byte and leaves no trace: the standby's inputs are the same with it and without. It can only bound that time and state it. `protect --from` then checks each range before it is overwritten.

## Whether history still has the standby's moment

A lease would have the standby write the bucket. Without one its moment may expire, and it then [compares](restoring-what-differs.md). With the default retention that takes a stop of three days.

## Metrics

A port would need the cluster's certificates, which a standby does not have, or else be open to all. A file for the node exporter needs neither, and its age shows a standby that has died.

## The disk cache

Each step reads its span's segments again, and a database's new pages are differences from frames of earlier steps. Several standbys followed one PostgreSQL with 240 MB under pgbench, side by side, for two periods of 40 s.

| Standby | Downloaded, of what was uploaded |
| --- | --- |
| The defaults | 1.09 and 1.07 times |
| No disk cache, and 2 GiB of memory, in which the database fits | 1.56 and 1.69 |
| The disk cache, and 64 MiB of memory | 1.09 and 1.07 |
| Neither, in an earlier run | It wrote 1 MB/s, and fell minutes behind |
| The defaults, just restarted | 12.7 and 1.26 |

Generated rows in 200 groups hid this: 1.09 without the cache, and 1.02 with it. A cache that outlasts a restart would need its index on disk, and was not built.

## Failing back misses its target on a database

With 0.8% to 0.9% of PostgreSQL's volumes changed, it downloaded 30% of a full restore at 321 MB, and 81% at 791 MB. With 4.5%, which included two seconds of unshipped pgbench, it was 78%. The target was 3% for 1%.
The guess that the share would fall with the database's size was wrong: changes are scattered, and a frame holds about a thousand pages.

| Idea, not built | Why |
| --- | --- |
| Take a page's base from the disk at the same address, and let the checksum judge | A standby would make thousands of wrong guesses a second, and 32 bits would pass one within weeks |
| Take bases from the disk by an exact map of pieces | A page's base is usually an older version than the disk has, and one miss fetches the whole frame. A page with an unshipped write has no local source at all |
| Store databases in strips | It changes what the reducer stores, and costs ratio |

### The cause was the missing sums

All three ideas blame the changed pages' frames and bases. That was wrong. Running the standby again, onto disks that were by then identical, downloaded just as much.
A page that is rewritten leaves the rest of an older, longer piece, which only block sums can check. A database's packs shrink too well to afford them, so those rests are fetched, and they lie in nearly every frame.

`bench.second_site --scale 20 --seconds 10 --unshipped 0`, in which 0.8% differs and a restore downloads about 92 MB. One run each:

| Block sums | Written, of the data | Downloaded, of a restore | Onto identical disks | Ratio of `pg` |
| --- | --- | --- | --- | --- |
| Where they are affordable, as now | 39.9% | 88.8% | 87.5% | 44.72 |
| Always for pieces over 16 KiB (`kPackPerSumOfLong = 0`) | 1.16% | 83.5% | 83.5% | 44.46 |
| Always for all (`kPackPerSumOfAll = 0`) | 0.81% | 6.8% | 4.9% | 42.76 |

The second row shows that a third of a percent, scattered, is enough to download most frames. The third comes near the target of 2.5%, and would make a standby's passes as much cheaper.
It costs PostgreSQL another 4.4% of its ratio every day, and no data could then shrink more than about 500 times, not even a second copy. That was not measured on copies of images, so the budgets stay. It is the first thing to weigh next.

## Tests

Three planted bugs each leave out one ordering of a step: the redo's sync, the note before the writes, and the disks' sync. The simulator caught them in 6, 8 and 9 of 24 seeds.

Reading the code again found what no test had. A standby that met an unknown disk in use only tried again, so it would have overwritten a live primary at its splitter's next restart. It now notes such a disk, and leaves it alone.

A model tester cut an image to 0 bytes, and `--status`, `--release` and `recover --test` all vouched for it: they read the note, and only a step compared stamps. Now one function says what disks hold, and it compares them.
A device's count is lost in a reboot. Refusing then would stop a failover that has no store to compare with, so that gives a warning.
The tester also had two groups follow `--onto` one file, each overwriting the other. That is refused within one `DIR`. Across two, only the stamps show it, afterwards.

After a bucket was lost and protection started over, the standby took its moment for expired, and overwrote the only earlier one with nothing saved. A moment from before the group's first point now counts as lost, like one in a gap.
And after a failback, a reboot started the old `protect --from`, which released the standby before anything was checked. A position that the disks are past now releases nothing. A bookmark or `latest` cannot be judged without the store, so the runbook also disables that service.

One run of the restore's test downloaded 5.5 MB, where 40 others took 1.2 to 1.7. That is one frame more. Some packs of random data were 5 KB smaller than the rest, as they would be with one frame that is not in strips. That cause was not confirmed. The test's volume now has a seed.
