# One unreadable sector stopped a rollback, a start, a gap or a copy

A model tester that did an administrator's work found it. Each of these read the primary only to save work or to gather evidence, and failed as a whole with that read.

An unreadable page is now unknown. A rollback writes it, which may mend it. A start and a checkpoint draw no conclusion from it. A copy goes on with the rest, and tries that piece again; it cannot end without it, since recording zeros would be a wrong answer.
`status` names the offset as `host-trouble`. Taking it for a change instead would have opened a gap that could never close. It costs nothing. A comparison still stops at such a sector.

`Rollback.WritesWhatItCannotRead` and the tests of `BadSector` show it.
