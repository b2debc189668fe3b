# After a switch to `gap`, a host's snapshot voided points

**Found by** the simulator, in one seed of about 6,000. **State:** fixed.

## How it showed

A host of a `slow` group died, and the group was then set to `--on-overload gap`. Moments of the host's silence restored, rightly: it had no leave to go on alone.
Then it came back from a snapshot, and opened a gap from where it had last been heard. Those moments, and any bookmark among them, were refused from then on.

## Cause

A host whose note is outdated cannot know whether it wrote alone since. `Proof::change_while_away` asked the log, but took the group's present policy for a yes. The rule that withholds moments asks only whether that volume had leave.

## Options

| Option | |
| --- | --- |
| Withhold the moments of every silent host once the policy is `gap` | They lack nothing, and some have been served |
| Teach the judge to accept it | A point that was served would stop being one, for no cause |
| **Ask only for the leave** | A splitter never goes on alone before the log has it, so both rules now agree |

## Test and cost

`Proof.AHostThatHadNoLeaveToGoOnAloneTakesBackNoPointWhateverThePolicyIsNow`, which fails without the fix. Those moments are suspect, as in a `slow` group. It costs nothing.
