# A host can void old history

**Found by** a model that reviewed the code. **State:** open.

## How it showed

A host's credential can turn months of its group's history into a gap, pins too.

## Suspected cause

The leader believes a host's claim that it is still comparing, at any time and for any length, so a later lapse reaches back as far as that claim (`stored/format/group_state.cc`). A host can also declare a rollback that never ends, or make so many gaps that history between them is given up. The claim should count only during a doubt, and for a bounded time.

## Test

It has no test yet. It was found by reading, and needs a client that speaks the splitter's protocol.
