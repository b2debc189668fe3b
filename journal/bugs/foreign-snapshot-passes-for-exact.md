# The first seconds under another program's snapshot pass for exact

**Found by** reading, at `14f2fc3b`. **State:** open.

Backup software puts an overlay on a guest's volume, and the guest's writes go there. The splitter's watch of libvirt looks every 5 s, or with more guests than five once in as many seconds, and then opens a gap. A snapshot that is made and merged between two looks opens none. Until it has, a moment has the disk as it was at the snapshot, beside the later writes of the group's other volumes.

[Before that watch](half-released-guest-has-exact-points.md), every moment under the snapshot was wrong in this way.

## The fix that is left

Date the gap from the last look that found the guest on its volume, as a start does for a changed primary. That withdraws up to one such period of moments that may have been served. libvirt's events would narrow the window, and not close it.
