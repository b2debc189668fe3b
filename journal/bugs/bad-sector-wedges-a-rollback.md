# One unreadable sector stopped a rollback, a start, a gap or a copy

A model tester that did an administrator's work found it. Each of these read the primary only to save work or to gather evidence, and failed as a whole with that read.

An unreadable page is now unknown. A rollback writes it, which may mend it. A start and a checkpoint draw no conclusion from it. A copy goes on with the rest, and tries that piece again; it cannot end without it, since recording zeros would be a wrong answer.
`status` names the offset as `host-trouble`. Taking it for a change instead would have opened a gap that could never close. It costs nothing.

A comparison used to stop at such a sector, and so never found a difference behind it. It now passes over that read, of up to 1 MiB, and acts on the rest. Calling it complete then would let a passing error shorten a later stretch of suspect points.
So the note keeps one range over all that was unread, which is tried again every 30 s, and `varve verify` fails with the offset.

`Rollback.WritesWhatItCannotRead`, `Comparison.GoesOnPastABadSectorAndEndsOnceThatCanBeRead` and the tests of `BadSector` show it.
