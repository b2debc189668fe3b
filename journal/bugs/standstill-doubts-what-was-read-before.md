# A standstill cast doubt on moments that had been read before it

**Found by** the simulator. **State:** fixed.

## The problem

Seeds 634 and 5133 of a21e946d refused a moment that had already been restored. In each, a log's leader stood still for a short time while one of its hosts was down.
A standstill may hide a revert, so it [casts a doubt](every-copy-reverted-is-called-exact.md) that only the splitters can end. That doubt began at the leader's last round of readings, up to a second earlier.

But before a moment is read or shipped, the leader asks the other nodes. If one's clock had not gained then, the standstill that it shows later began after that.

## The rule

A node remembers when each witness last showed no gain, and a standstill that this witness shows begins no earlier. A standstill that only a host or the store shows is dated as before, since the nodes may have stood still together.

The cause is by reading the two traces. The seeds had shifted by the time of the fix, and were not run with it. `GoneBack.AStandstillCastsNoDoubtOnAMomentThatWasReadBeforeIt` tests the rule.
