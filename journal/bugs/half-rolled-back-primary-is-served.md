# A half rolled-back primary was served

The first check by model testers found it. A host died in a rollback, its volume was retired, and it came back. The splitter added the volume anew, saw that its promise was for another id, forgot
the rollback, and protected the mix.

It cannot finish, since a host may read only the history of a volume that it has. So it is now refused before it attaches, with the consent that a stale disk needs: restore a point onto it, and add `--supersede`.
Accepting it once it has changed would need no option, but after a crash nothing tells a restore from the splitter's own writes. The note says "half" only from the first change on, so a primary that was never touched is served.

`Rollback.APrimaryThatCannotFinishItIsRefused` shows it.
