# Proving that a half-filled disk is as the fill left it

## The problem

A fill is the one thing that writes a primary unasked. It trusted the tests that a start makes of any primary: times, counts and sampled pages. Those were built so that a wrong verdict costs only a copy,
and they have exemptions. Two of these let a fill overwrite an operator's data.

## Options

| Option | |
| --- | --- |
| Remove those two exemptions | After a kill the fill's own writes still hide anyone else's, for a minute in a file and for good on a device |
| Require every pending mark | A write that a crash cut short spoils one too, and a false refusal strands a clone that has no point yet. It also misses a small write |
| Compare data in pending ranges with the origin and with the log's last writes | It needs the store and the log at each start, and a volume that passes through has no log. A write that failed is in neither |
| **The map lists a range as begun before it is written** | Every other pending byte must then be a zero or a mark. That is exact, and needs nothing but the disk and the map |

A file's holes make that test cheap. A device would have to be read whole at each restart, at 17 minutes a TB. So only its marks are read then, and each range just before it is filled.

At first the fill's last step, which replaces the marks, was noted as begun like any other. Seed 111 of `OriginSlips` cut the power there, and gave the device other data. No mark was left to test, and the
fill overwrote five sectors. So that step notes the checksum of what it will write, and each place must hold that or its mark.

Forgetting a fill that never served also changed the refusal of one whose map was lost: it said only that the disk has data. The simulator's seed 1166 found that. The refusal now goes by the marks.

## What it costs

The first write to a pending range waits for two syncs of the map, where it waited for one. A device's fill that has been restarted reads what it writes. Neither was measured.

Zeros that another program writes into a pending range cannot be told from those that were there. A map of 0.4.0 does not say what was begun, so only its marks are tested.
