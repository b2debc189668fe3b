# Half a rollback was called protected

A model that reviewed the code found it, and a model tester showed it. A host came back from a rollback without its state directory, and reported its half-changed volume as done. Or the log lost the decision,
and the splitter closed its gap around a mix. Either mix restored with exit code 0.

## The cause

Both were chosen, so that the other volumes could go on. That gave up the one thing that a rollback promises.

## The options

| | Why not, or why |
| --- | --- |
| Finish the rollback without a promise | It may be a new disk that holds the only copy of something |
| A lasting cause "skipped", while the group goes on | The mix would still be a point |
| Let a host declare a lost decision again for all of its volumes | Any host could then keep the others' clients away |
| **Whoever cannot vouch for the whole leaves its part open** | Built. The log already refuses those moments, and another rollback already takes an open one's place |

A splitter declares a lost decision again before it says that history is whole, so the gap and the rollback's stretch overlap. With one volume it then finishes alone. With several it waits for the operator, and
`status` says so. A first version took a token of 0 for a match, and so never noticed the loss; the test with two hosts showed that.

The cost is availability: in these cases no volume of the rollback is served until it is run again.

`Rollback.NeverOverwritesAPrimaryThatDidNotPromiseItNorCallsItDone` and `Rollback.LeavesNoMixInHistoryIfTheLogLosesItHalfWay` show it.
