# A handover in a first copy loses its sums

**Found by** [a system test, under load](../ci.md#the-second-whole-run-of-060). **State:** open.

A leader handed its log on while three packs of a first copy, of 22 MB each, were uploaded and not yet committed. The next leader stored those writes as references to them, in packs of under 1 KB.
A second `restore --onto` a disk that already held the point then moved 13 MB of its 97, and not none. The disk was right.

By reading, such small packs have [no sums of blocks](../comparison.md#where-to-keep-checksums-of-parts), so what is partly overwritten in them cannot be compared without its bytes. That was not confirmed.

No fix has been tried, and no test has been written.
