# Drain never ends beside an open gap

**Found by** a model tester. **State:** open.

## How it showed

A volume is being copied again inside a gap, which can take days. One of the group's nodes is restarted meanwhile. From then on that node can be neither drained nor removed until the gap closes: the command says that it "still holds writes that are not shipped", though all are. The placement lists it as a silent copy while any gap is open, even once it has been heard, so it keeps one spent record of that epoch.

## Cause

By reading: a silent copy stays listed while a gap is open (`node/log/leader.cc`; `unheard_copies.cc`), keeps a record (`copies.cc`), and so counts as held (`cli/node_members.cc`).

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/drain-never-ends-beside-an-open-gap.py` is expected to fail.
