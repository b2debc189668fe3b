# Rare cases of bypass

The full rules behind [the design page](../../docs/design/splitter.md#bypass), as they stand in release 0.6.0. That page defines the words.

A splitter is known by its host's name and a random id that each process draws, so a copy of its state directory is another splitter. So is a restart, until it has attached every volume. But one that knows that its predecessor had no order says so, which ends the right of all that one's volumes. While one splitter has every volume of a group, its silence stops the whole log,
whose end is then a state that the group once had. So that silence costs no saved write.

A bypass first waits 2 s for the log. So each `checked` record *promises* that none begins until 2 s after it was sent, by the log's time, unless one has been ordered. Moments after the last promise are doubtful, however late
a record arrives. Across a step back of the clocks, only the splitter's last record counts. If another lineage attaches, or the volume is retired, nobody can say any more whether it was a bypass, and those moments stay unproven.
No report of a bypass takes a promised moment back, so a host that returns with an old one costs its successor nothing.

A write that arrives after the last promise may have waited through a bypass. So it is acknowledged only once a promise covers its label, and `latest` has every acknowledged write though it ends with the promises. The leader's answer asks for that promise,
which costs one round trip after a stall. A splitter up to 0.5.0 did not wait, so its last change stays in `latest`. That label is refused as a time, and its position names it.

| What could tear the group | The rule |
| --- | --- |
| One volume goes alone while another logs | All go alone in one step, or none does |
| One volume returns before the others, or without them | The bypass is durable before it begins, and no volume of the group logs until a lapse has reported it and the journals have room. A volume that has written alone reports it even if that file is lost. That holds all of the splitter's volumes, from the time of the bypass |
| Another splitter's volume joins, or takes one over | When its writes begin to make points, the log holds each volume that may bypass |
| The state directory goes back to before the right was given up | The right lives only in the process that was given it. No splitter starts in a bypass |
| A host goes back to before its bypass, and so never reports it | A vouch puts a mark in the kernel's memory, and an order erases it (`bypass_marks.h`). A start after a crash that has no mark and no bypass to report attaches without `last_seen`. Its silence then stays unproven |
| A volume is moved back to a host that had crashed with the right | The log remembers such hosts. After that move the volume may bypass again, and is held if another host has one attached |
| A vouch that was sent before the bypass arrives after a hold | A vouch that keeps the right names the log's time that it had heard of. It ends a hold only if the group has had one splitter, and no report, since then |

The time of a bypass is the log's last time that the host heard, plus what its steady clock has counted since.
A splitter that finds its last acknowledged write in the log says so in its report. That ends the doubt of a recovery, so the gap begins with the bypass.

## The right to bypass

A volume has the right from after a vouch that claims it is saved, until before one that gives it up is sent. It asks at each attachment. A clean stop, a move or a retirement gives the right up.

Once another writer can go on, the log *holds* each volume that has the right: later moments wait for its vouch, as in a `gap` group (`vouched_until`).

`models/bypass.pml` checks the table's rules except the mark, each with a planted bug. [Another page](../bypass.md) has the other designs.
