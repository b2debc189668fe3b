# A finished fill that ran again marked a stale file as restored

Found by a model tester of the hosts.

## How it showed

A file was filled, handed over and written, and the volume later went on with another disk. The old fill's service ran once more, copied nothing, and was stopped. A splitter with an empty state directory then took the file, and `latest` lacked 50 flushed pages.

## Cause

`serve` gave every target [the mark of a restore](touched-stale-disk-becomes-latest.md) at each clean stop, whatever that run had done. The mark exempts an earlier primary from the check of its content.

## Options

| Option | |
| --- | --- |
| Mark only in the run that ends the copy | Opening a target renews its time, so a restart before the handover would end the mark |
| Leave a file's time alone when it is opened | Restores share that code, and an old time gets a file refused |
| Mark what this run has written, and keep a mark that held when it began | The first fix. One write by a client of the second run still marked the stale file |
| **Mark what this run has copied, and keep up a mark that held when it began** | Built |

We had thought that such a second run cannot be told from a fill that was restarted before its handover. That was so only while [a kill could lose the mark](killed-fill-is-rolled-forward-over.md). Now a finished target without it has been written or touched by something else.

## Cost and test

A finished target that was touched between two runs stays unmarked. If it is also an earlier primary of the volume, it may need `--supersede`.

`test_a_fill_marks_only_what_it_has_written_and_does_so_at_once`.
