# Replacing a splitter under its clients

## The problem

Every upgrade, and every added volume, restarted a host's splitter and closed its connections. `varve attach` and QEMU now ride that out, but the
kernel's device sends its lost requests again only when their timer fires, so its writes waited 3 to 6 s. Any other client got an error.

## What is handed over

| Option | For | Against |
| --- | --- | --- |
| Only the listener; clients reconnect | Nothing to describe | It is the restart, less a refused connection |
| The sockets, across a clean stop and an ordinary start (built) | The log, the note and the proof of the primary see nothing new. Any failure is a crash | Requests wait for three saves of each volume's note, and a few round trips |
| The sockets and the live sessions: unsaved records, dirty maps, the sentry's counts | A pause of about a round trip, for any number of volumes | All of a volume's memory becomes a format between releases, which the simulator would have to learn |
| The same process runs the new program, with `exec` | Its process id stays | Nobody is left to serve on if the new program fails |
| The sockets, a few volumes at a time | Each volume waits only for its own few | A failure halfway leaves two splitters with some volumes each, so clients would have to be handed back too |

Only the second was built. The others were ruled out by reasoning, and have no figures. It first took 4.7 s with 1,024 volumes, which seemed to call for the third
or the last. A trace said otherwise.

## Where the pause went

With 1,024 idle volumes on a quiet 8-core machine, requests waited 2.0 s. Seven rounds of saving every note took 1.6 s of it. The syncs were
not the cost: creating and renaming files takes turns at the directory.

| One save of each of 1,024 notes, on 64 threads | ext4 | ext4 with a journal |
| --- | --- | --- |
| A new file, synced and renamed | 0.23 s | 0.16 s |
| A kept draft, overwritten, and exchanged with the note | 0.11 s | 0.12 s |
| Overwritten in place | 0.023 s | 0.024 s |
| A sync with nothing to write | 0.009 s | 0.009 s |

Those are from a small program of their own. One file for all notes, with a shared sync, would be quicker still, but one bad sector would then cost every volume its note.

The usual way to write in place is two slots in turn. That cannot tell a torn write from later damage, so damage would bring back the note before the last, which may not know
that the primary is ahead. Both copies are therefore written at each save, one after the other. A test of random crashes found one more hole: a copy that is torn in
the cache may be whole and older on the disk. So a start that has used the spare mends the other at once.

Four of the seven saves repeated the one before, or took back a permission that the note did not have. With those gone, the pause was 0.77 s, and 1.0 s
once each volume had a client and a recent write. The rest came off in small pieces:

- Each client cost a trip to another thread, one after the other, to find that it had no unsent reply: 70 ms.
- Each volume searched for its leader twice more, just after calling it.
- The successor grew its table of open files, and shook hands for its data connection, while requests waited. It does both before.

What is left is the successor's one loop, which hands about twenty small jobs to other threads for each volume: see [the figures](figures/failures.md#replacing-a-splitter).
So the pause still grows with the number of volumes, and with the time that the state directory's disk takes for six thousand small synced writes.

## Choices inside it

**Primaries are passed open.** Closing and reopening them would leave a moment in which another program could take one, and would run the search
for other users of a device during the pause. It would also hand clients another disk if the path had been replaced. The state directory's lock is
the opposite case: it is released and taken again, since it goes only when the old process's last job has ended, and so decides who may write.

**A client is handed over wherever it stands.** Waiting for each client to reach the end of a message would be simpler, but one that is stopped
halfway through a write, or does not read its replies, would then block every upgrade. So the bytes that were read and not begun go along, and so do those that were
not sent. TLS cannot be passed that way, as OpenSSL does not export a live connection.

**A slow client is drained first.** Pausing all clients until all have settled would make healthy groups wait for a throttled one. After 0.4 s the settled ones go on.

**The door is not a file.** A socket in the state directory limits its path to 107 bytes, and Python's `copytree` fails on one. An abstract name
made from the path alone could be taken first by any user, and one stored in a file alone would lead from a copy of the directory to the original's splitter. So
it has both a stored random token and the directory's inode.

## What went wrong

- The reload finds out that the successor serves by reading its JSON up to the word `exports`. With some hundreds of volumes the rest would have met a closed pipe, and a
  failure to print ended the process, just after it had taken the clients. That was found by reading, and printing is now allowed to fail.
- An emulated guest on a very busy machine fell into emergency mode, because systemd waits only 90 s for a plain disk. That was the test's own trouble, but the manual's
  line for `fstab` had the same limit, and a host that came back from a power cut before its cluster would have stayed without its mount. The line now sets no limit, and has a test.
