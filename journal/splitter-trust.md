# When a splitter may roll its primary forward

## The problem

After a crash the log is ahead of the primary, and replaying its tail avoids a rescan. Replaying it onto anything but the
primary that made it, as that primary was left, destroys what may be the only good copy. Skipping it wrongly leaves
history and primary silently different. So every start is a decision, made on local evidence.

## Options

- **Always compare primary and history in full.** Never wrong, but a reboot would read 180 TB. Not built.
- **Trust the state directory.** It cannot tell that the file was replaced, or mounted directly during an outage. Not built.
- **Sync the primary before each acknowledgement**, so that only writes in flight need replaying. It adds a third sync to
  every write, and still cannot see a foreign change. Not built.
- **Evidence, and when in doubt the primary wins.** Built: the file's identity and size, the session, the last write id,
  the modification time, and some sampled pages. An objection costs a gap and a full copy, and never data on the primary.

## What the modification time can say

After a clean stop, any change is foreign. After a crash our own last writes changed it too, and two rules remain. If the
log has no write after the checkpoint, it must be unchanged. And no write is applied on a note older than 30 s, so a time
over a minute past the note is foreign. The note is renewed every 10 s even when idle; renewing it on demand would have put
two syncs in front of a quiet volume's next write.

## What was wrong at first

- Block devices have no modification time, and the first version rolled a crashed device forward unconditionally, with a
  warning in the manual. A host that is down for a day and has its disk mounted directly is a likely story, so a warning
  was no answer. Now about 64 pages around the usual superblocks are checksummed at each checkpoint. A page that differs,
  with no logged write to it, is proof of a foreign change. Before the fix that case had no test; it has one now.
- A resize that was rolled forward was not noted, so the next start took it for a foreign one and opened a gap. A
  simulated power cut every 400 µs of a resize found it.
- Healing a damaged pack marked the ranges dirty. Dirty ranges are durable and mean "history is wrong", so a crash during
  a heal would have opened a gap. Resending now bypasses the map.
- A second splitter fenced the first unconditionally. With a service manager that restarts the loser, the two would take
  turns for ever, each time with a full copy. It now asks the first through the leader, and refuses if that answers.
- After a kill, the note's last write id was up to 10 s old. If both nodes then came back on old disks, the splitter saw
  nothing amiss, and replayed older writes over newer ones. Distrusting every crashed splitter after the nodes restart would
  cost a gap and saved writes at each site-wide power cut. Instead the last acknowledged id goes to a small unsynced file
  within 5 ms. [log-recovery.md](log-recovery.md) has what came next, for a host that loses power too.
