# A late reply makes a device's restore mark look older

**Found by** a model that read a wait in `test_devices.py`, and asked what it hides. It shows in the simulated world, and has not been shown on the real programs. **State:** fixed.

## How it showed

A device that had been left behind is restored 100 ms after the volume's last write, and protected. If the log's reply takes 150 ms, the splitter refuses it as stale. Nothing is lost, and the refusal names `--supersede`.

## Cause

The mark has the host's time. `on_logs_clock` (`host/splitter/lineage.cc`) converts it by the time in the log's reply, as if that had taken no time. So the mark seems as much older as the reply was late, and can fall before the last write.

## Options

None was built.

| | |
| --- | --- |
| Slack, as a file's time has | A device that was restored just before its successor's last writes would pass for fresh. That is a wrong answer in place of a refusal |
| Convert by the time at which the request was sent | The same error, in the unsafe direction |
| Ask again while the mark is within a round trip of the last write | It narrows the window to the best round trip, and is the one to try |

## The fix

There are no marks any more: see [one rule for every disk](../which-disk.md).

## Tests

`Lineage.ADeviceThatWasRestoredOntoIsTakenOnItsClaimAndMakesNoPointSuspect`, in which replies take 150 ms.
