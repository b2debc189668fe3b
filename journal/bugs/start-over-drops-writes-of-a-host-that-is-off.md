# Starting over dropped the saved writes of a host that was off

Found by a model that reviewed the code, and shown by a model tester.

## How it showed

A host lost power, so its last saved writes were only in the journals. The bucket was emptied, and `adopt` started over. The host came back without them.

## Cause

Starting over makes each log forget all that it has. The manual told the operator to start such a host first, and nothing checked it.

## The fix

It asks the splitter of each attached volume for a report. If one is silent for five seconds, it refuses with 1 and names the host. `--accept-loss GROUP` is the way on for a host that is gone. A splitter that stopped cleanly has flushed, and is not asked.

Keeping the journals' tail across the new era would need no refusal. But that tail would lie on top of no history, and every reader of a log would have to learn that state.

A host that loses power between its answer and the end of the command is not caught. Its volumes are in their first copy from then on, as new ones are.

## Test and cost

`StartOver.WaitsForAHostThatMayNeedWhatOnlyTheJournalsHave`. `StartOver.NeverRollsTheEmptyHistoryOverAPrimary` now accepts the loss. One silent host delays the new start of all groups until it is back or given up.
