# After a clock correction, a changed primary marked no moment

A model tester of the record of requests found it. A splitter reckons the log's time as the last that it heard, plus the time since. While the log stands still, that lies beyond every record, so the change seemed to come after them all.

A splitter that hears the log stand still now adds nothing. And a start whose clock has moved against the log's dates no change, and calls the moments since the log last heard it suspect, as
[for any change without a time](restoring-a-host-voids-a-pinned-bookmark.md). Refusing them all would have taken other hosts' points back again.

Only its tester's script has shown it.
