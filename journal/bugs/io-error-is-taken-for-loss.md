# A read error was taken for the loss of saved writes

Found by a model tester in the first check of the promises.

## How it showed

The file systems under both of a group's nodes were shut down, as XFS does when its device drops out, and nothing on them
was harmed. 120 ms later a new leader had thrown the flushed, unshipped writes away and recorded a gap. They stayed lost when the disks were back.

## The cause

The journal marked a record as damaged whether its checksum was wrong or the read had failed, and never read it again.
`read_span` takes "damaged" from every holder for proof of a loss. The simulator did fail reads, but counted that as harm that excuses a gap.

## Options

| Option | Verdict |
| --- | --- |
| Stop marking a record after an error | `holds()` stays true, so nothing would replace a copy with a bad sector |
| Retry for a while, then call it lost | A timer would give up a saved write |
| A third state: not held, repairable, and read again each time | Built |
| Have the operator remove both nodes to accept a loss | Two bad sectors would cost two nodes, and a cluster of three cannot remove two |
| Give the consent to the leader | There may be none: a recovery reads the same records |
| A flag in the placement that gives up whatever is unreadable | It would outlive its occasion, and cover the next passing error |
| `varve group accept-loss GROUP RECORD`, noted in the placement | Built. The node that takes it first checks that the record is unreadable now. The next epoch drops the note |

The same mistake was looked for at a journal's start. An error there fails the start, so the node counts as down, which is right. An
unreadable table of a segment is now rebuilt from the batches, as a damaged one was.

## Tests

`Unreadable.*` in `tests/unit/log`, of which three of four fail without the fix, and `JournalDamage.AReadErrorIsNotHeldAndIsTriedAgain`.
The simulator now fails reads on most nodes at once, and excuses nothing for it. Without the fix 6 of the first 150 seeds fail, and with it none.

## Cost

A group whose every copy of a record is unreadable ships nothing until a disk answers or an operator decides. `Placement` has one more field.
