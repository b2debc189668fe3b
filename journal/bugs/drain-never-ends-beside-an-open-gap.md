# Drain never ends beside an open gap

**Found by** a model tester. **State:** fixed.

## How it showed

A volume is being copied again inside a gap, which can take days. One of the group's nodes is restarted meanwhile. From then on that node can be neither drained nor removed until the gap closes: the command says that it "still holds writes that are not shipped", though all are. The placement lists it as a silent copy while any gap is open, even once it has been heard, so it keeps one spent record of that epoch.

## Cause

By reading: a silent copy stays listed while a gap is open (`node/log/leader.cc`; `unheard_copies.cc`), keeps a record (`copies.cc`), and so counts as held (`cli/node_members.cc`).

## Fix

The leader asked whether such a copy has anything to [salvage](node-reverted-with-its-memory-cuts-the-log-short.md#salvage) only once the gap's hosts were lost. It now asks as soon as the copy answers, and strikes it off if it has nothing.
A copy whose writes would make a moment inside the gap is kept as before, and a drain waits for it: those writes are not shipped. Its tail is read every 5 s meanwhile.

## Tests

`Salvage.ACopyWithNothingToGiveIsStruckOffWhileTheGapIsOpen`, and `tests/known_issues/fixed/drain-never-ends-beside-an-open-gap.py`. `Salvage.ASplitterThatStillCopiesIsLeftAloneAndTheWritesAreKept` shows the other side.
