# A write by native AIO went unseen

The first check by model testers found it. The kernel reports no such write, and the file's time is hidden by a busy splitter's own. Restores differed from the volume until the weekly comparison.

The kernel does report that program's open and close. A close after writing now starts a comparison. A gap would be wrong, since many tools open a disk for writing and write nothing. A comparison that is under way ends first, or a program that keeps coming back would let none end.

A second after an open, the splitter looks at that process's descriptors. While it has the primary open for writing, `status` says so, and a comparison starts every ten minutes. Scanning all of `/proc` at each checkpoint would have cost that for each of a thousand volumes.
The kernel names the process only to root. A mapping whose descriptor was closed is noticed only when it ends.

`test_a_program_whose_writes_are_not_reported_starts_a_comparison` shows it, with a mapping, which is as silent.
