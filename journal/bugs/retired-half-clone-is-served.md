# A retired, half-filled clone is served

**Found by** a model tester, for any fill. **State:** fixed.

A fill is stopped, its volume is retired, and the disk is protected again from an empty state directory. It is served, with zeros where nothing had arrived.

Retiring erases the volume's state, and with it `unfilled_disk`. The first mend asked for the fill's pin, which missed a clone, an unpinned fill and a copy.

| Where the fact could be kept | It is lost by |
| --- | --- |
| The log, beside `retired` | A copy, another name, or another cluster |
| An extended attribute | A device, and most ways of copying |
| One sector, whose true bytes the state directory holds | Nothing, but writes to it would need a second durable path |
| **Marks in ranges that are still pending** | Built. Nothing reads those ranges, so their content is free |

The application can overwrite any mark, so there are many, and the last goes only once the rest is filled. Their offsets do not depend on the size, since a copy may be on a larger device.
The three older questions were deleted. See [the design](../../docs/design/origins.md#the-marks).

The first layout put one mark among the pages that a splitter samples. Filling it then looked like another program's write, and the tests of the fill failed.

`test_half_a_fill_is_refused_though_nothing_else_remembers_it` in `tests/system/test_fill.py` covers it.
