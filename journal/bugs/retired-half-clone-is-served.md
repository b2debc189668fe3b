# A retired, half-filled clone is served

**Found by** a model tester, for any fill. **State:** open for a clone.

A fill is stopped, its volume is retired, and the disk is protected again from an empty state directory. It is served, with zeros where nothing had arrived.

Retiring erases the volume's state, and with it `unfilled_disk`. A fill from the volume's own group is now known by its pin. A clone's pin is in its source, which nothing names any more.
The whole fix is for `GroupState` to keep `unfilled_disk` beside `retired`. That would also replace the question about the pin, which cannot tell one disk from another.

`test_half_a_fill_is_refused_after_its_volume_is_retired[copy]` in `tests/system/test_fill.py` is expected to fail.
