# Limits: exact conditions

What [the manual's page](../../docs/limits.md) leaves out or shortens, as of 0.6.0.

## Counts

| | Limit | Past it |
| --- | --- | --- |
| Pinned moments [before a changed primary](../../docs/primaries.md#undoing-the-change), in a group | 1,000 | Each new one ends the pin of the last |
| Gaps in a group | 2,000 | Each collection joins gaps that have only expired history between them |
| | 10,000 | It also joins the gaps that are closest together, never across a bookmark, and across a thinned point last |
| | 20,000 | The newest gap stays open until the next collection. Run `varve gc` |
| Unproven or suspect stretches in a group | As for gaps, of each kind | They are joined as gaps are. At 20,000 the two that are closest together are joined at once, with the moments between them |

## By design

- [Another program's write](../bugs/recopy-hides-an-outside-write.md#checked-by-a-model-reader) to a primary is no saved write, and gives the moments that lack it a warning only [if it is noticed](../../docs/primaries.md#how-a-change-is-noticed). One that no running splitter hears of, and that is overwritten, undone or copied before a comparison, gives none.
- A time is exact to within 3 ms and a write's own flight, which a stall can make long. So a [shorter pause](../bugs/exact-time-can-hold-later-writes.md#checked-by-a-model-reader) of a host and its log's leader can make a time give that write too early.
- If a splitter crashes amid such commits, its next start cannot tell another program's change from its own in the few MiB that were being written most. History takes that change with no gap, and the moment before stays pinned for seven days.
- Thinning frees little of a database's deltas, since a retained page needs the versions that it was made from. Measured, such a store held
  over twice what its points need.
- On a store without `UploadPartCopy`, or for packs of earlier releases, thinning first downloads what a period has overwritten of its point. Where the link is too slow for that, and there is no [upkeep node](../../docs/upkeep.md#a-node-beside-the-bucket), history stays longer than its policy asks.
- etcd keeps the name of each deleted group, in about 200 bytes.
- Each commit stores the group's whole list of bookmarks and volumes again, twice, in the store. Compressed, 4,000
  bookmarks are 72 KB and 1,000 volumes 19 KB, against under 1 KB for a usual group.
- A standby compares each device in full after a reboot. If its moment has expired too, it needs `--take-back --once`. Two standbys with different folders notice only afterwards that they share a disk.
- Requests to the store grow with the number of busy groups: 1,585 a second for 2,000.
- After a power cut, or with a state directory that takes no writes, the last 100 ms or so of writes count as under way. History follows another program's change to their ranges with no gap. Earlier moments keep those writes.
- The console's graphs cover one day, and are lost when the first two nodes have both restarted.

## What no design could mend

Each of these leaves exactly what a harmless history leaves, or is beyond any program. The links have the arguments, which a second model has checked.

| Situation | What happens | What to do |
| --- | --- | --- |
| The store keeps refusing one sound object while it sends others, [in the words that it uses for rot](../bugs/long-refusal-of-a-sound-object-fails-reads.md), as MinIO does while disks are away | `restore` and `verify` exit with 6 after 20 s, and reads of `serve` fail after 2 minutes | Run it again once the store is well |
| The store destroys an object that no node still has | The points that need it are refused with exit code 6. That can be a period's only point, if it was whole when it was thinned | Keep the bucket versioned, and put the object back |
| A journal from [before an earlier release's adoption](../bugs/old-journal-opens-a-false-gap-after-adopt.md#a-successor-comes-after-all-that-etcd-knows) returns. Its clocks ran ahead, its site had written more than the adopter, and its disk no longer shows which came first | It looks like an epoch that etcd has forgotten, so the first failover after the upgrade opens a gap | Empty such a disk before its node starts |
| An earlier release [spoiled a point while an object was away](../bugs/mend-spoils-points-though-the-object-returns.md#the-fourth-linking-old-checkpoints), and thinned the history before it | The point stays spoiled, even if the object returns | Restore another. `varve check` names the spoiled ones |
| The store loses both objects of [a group's newest catalogue](../bugs/lost-catalogue-while-deletes-fail.md), while the one before still has its `-copy`: the bucket allows no deletion or overwrite, or [that copy was put back](../bugs/returned-copy-hides-a-lost-catalogue.md) | `latest` from the store alone is one commit old, with no warning. A living cluster stores the catalogue again | Allow deletions. Run `varve gc` after putting objects back |
| A group that only 0.2.0 has shipped [loses all its catalogues](../bugs/group-without-catalogues-passes-check.md) | It looks like one that never began, so readers of the store alone skip it | Compare the restored groups with your own list |
| A host of a `gap` group [writes alone, and goes back](../judges.md#a-host-that-wrote-alone-and-went-back) to a snapshot from before that | Those writes are on no disk, so no gap records them. Their moments are refused without `--unproven` | Use `--on-overload slow` |
| A host is silent, and [may be dead or bypassed](../bypass.md#what-no-design-could-tell) | The moments of its silence are refused without `--unproven`. They stay so if it [returns after a reboot](../bugs/reverted-hosts-bypass-is-served.md) | Restore a moment from before the silence |
| A `slow` group's only splitter is silent without a clean stop, and [another joins](../bugs/dead-host-holds-a-newcomers-latest.md#a-second-models-check) while a volume stays with the first. Or its machine crashes, and [returns without one of its volumes](../bugs/dead-host-holds-a-newcomers-latest.md#checked-by-a-model-reader) | That volume may have been written in a bypass, so the group's later moments wait until it returns, or is retired and its host given up | Restore the other volumes with `--volume` |
| A `slow` group's splitter [starts while the cluster is down](../bugs/no-bypass-after-a-reboot.md#a-second-models-check), after a reboot or the end of all its service's processes | It looks like a snapshot from before its group gained another host, so it cannot be bypassed | Use the primaries directly, or choose `--on-overload gap --max-stall 24h` beforehand |
| A virtual machine [goes back with its memory](../bugs/reverted-hosts-bypass-is-served.md#a-second-models-check) to before its `slow` group gained another host, and is bypassed before it reaches a node | It takes itself for the only host, and the cluster takes it for dead. History has the other host's writes without its own | Reboot such a machine, or use `--on-overload gap` |
| A living site is paused, or cut from the store, for [the 7 s in which `adopt` asks](../bugs/adopt-can-fence-a-live-site.md#a-second-models-check) | It looks dead, and is fenced for good. That nothing hands over its unshipped writes is a [known issue](../../docs/known-issues.md#hangs-and-outages) | Make sure that the first site is lost. Never rehearse with `adopt` |
| A bucket [is put back](../bugs/rolled-back-bucket-is-not-detected.md#a-second-models-check), and keeps no later versions | It is just as it was then, so the kit's `latest` is old, with no warning | Use [Object Lock](../../docs/object-lock.md). A cluster, a standby or a mirror that saw more notices it |
| Every journal and the host's own disk [forget writes that they had synced](../doubt.md) | It looks like a power cut, if neither etcd nor the state directory knew of them. Later moments lack them, with no warning, even one that was restored with them while etcd was down, if the store was down too, or [is when it is restored again](../bugs/moment-served-without-etcd-can-change.md#checked-by-a-model-reader) | Use disks that honour a sync |
| A host loses power together with its nodes, amid commits that [wait for one sync](../primary-beside-the-journals.md#what-one-sync-cannot-tell) | A write that only the primary has may have been under way, or acknowledged and dropped by every journal: the disks are the same. So that host's downtime is unproven from the log's last record, up to 2 s sooner than after any other reboot. No gap opens | Restore the moment before, which has the same bytes, or one from after the start |
| [Every copy of a log goes back](../bugs/every-copy-reverted-is-called-exact.md#checked-by-a-model-reader) with its memory. No other machine has heard from them since the snapshot, or has a clock that shows it | It looks like a stall beside a host's death. Later moments lack the writes since, with no warning, until their splitter is heard | Take nodes' snapshots without their memory |
| You say `start-without-missing` [beside an old etcd disk](../bugs/etcd-override-is-unchecked-without-the-node.md#checked-by-a-model-reader). Its lost changes are on no disk that returns, and could not have reached the store | It looks like a power cut and one dead machine, so they are lost in silence | If any member's disk may be old, go on as after [losing etcd](../../docs/operate.md#losing-etcd) |
| A gap is found while the store is down, and [the site is then lost](../bugs/kit-restore-serves-a-gap-with-no-warning.md#checked-by-a-model-reader) | The bucket never learns of it, so the kit restores the shipped moments inside it, with no warning | After such a loss, prefer a moment from before any trouble with a host |
| A host loses power, or a splitter is killed together with its finisher, [in the midst of a write](../bugs/kill-tears-an-unacknowledged-write.md#checked-by-a-model-reader) that is not yet acknowledged | The primary can hold a part of it, and later points equal the primary. Finishing the write could undo another program's repair | Send it again, as on any disk |
| Another machine writes [a standby's device](../bugs/standby-overwrites-unseen-writes.md#checked-by-a-model-reader): zeros over zeros, zeros where a first copy was writing when it crashed, or just before the standby's own write to a device that cannot be reserved | That leaves no trace, and is overwritten | Release a standby's disks before anything else uses them |
| Another program [writes zeros](../bugs/fill-overwrites-what-it-cannot-tell.md#checked-by-a-model-reader) where a stopped fill has yet to write | Only zeros were there, so that leaves no trace, and the fill goes over them | Use a half-filled disk only through its splitter |
| A thief has a node's config, or all the keys that the kit has, and the store [lets a writer choose dates](../bugs/backdated-markers-defeat-as-of.md#checked-by-a-model-reader). For a bucket from before 0.6.0, those are only the store's keys and the encryption key, which operators get | They can forge a past that looks like an honest site's, and `--as-of` gives it | Keep [a mirror](../../docs/mirror.md) under other keys, or use a store that dates versions itself. Give an older bucket [a signing key](../../docs/object-lock.md#the-signing-key) |
| Most nodes' clocks are [wrong together with both the store's and the hosts'](../bugs/clocks-wrong-across-a-restart-mislabel-history.md), or by less than 25 ms or the store's round trip, and [most are not seen to step](../bugs/fast-clocks-pass-once-the-leaders-is-mended.md#a-second-models-check). A store whose date decides nothing counts as wrong with them, and a step [while every machine is off](../bugs/times-just-after-a-step-back-give-earlier-writes.md#checked-by-a-model-reader) is not seen | It looks like the right time, so a time of that spell can give other writes | Restore bookmarks or positions |
| The nodes and the store share a wrong clock. The hosts that object [are only one](../bugs/outvoted-clocks-give-other-writes.md#checked-by-a-model-reader), or not most, or differ by under 500 ms | It looks like wrong hosts, so a time can give other writes | Give the store other time servers, or restore bookmarks or positions |
| Only two nodes answer, and the store gives no date. The leader and its host stall while [the other node's machine is paused](../bugs/one-nodes-jump-moves-the-clusters-time.md#checked-by-a-model-reader) | It looks like a leap of the leader's clock, so those times are refused until a third node returns | Restore bookmarks or positions |
| A host is [paused with every copy of its log](../bugs/paused-machine-mislabels-history.md#checked-by-a-model-reader-the-case-with-a-cut). They wake cut off from all other machines, lose power, and boot with right clocks | It looks like a partition and a power cut, so a time in the pause can give later writes | Restore bookmarks or positions |
| The store's and the hosts' clocks are [wrong alike](../bugs/mended-store-and-a-failover-refuse-right-times.md) by more than the store's round trip | It looks like wrong nodes, so times are refused until one is mended. If both are mended in one outage of every node, those times stay refused. So they do if the error is under 3 s, and the leader changes first | Restore bookmarks or positions |
| The kernel [kills a command for memory](../bugs/no-memory-is-called-damage.md), or finds none for its stack | It dies of a signal. It reports no damage | Give it more memory, or a smaller `--cache` |
| [A primary hangs](../bugs/stop-waits-for-a-hung-primary.md) in a call that the kernel cannot interrupt | The splitter's process and its lock stay until that call returns, even after SIGKILL | Give the device a timeout |
