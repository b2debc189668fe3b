# The console shows untrue details

**Found by** a model tester of the console. **State:** fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A running host was "last heard" when it started, while its group had no leader | The report fell back on the host's announcement | It is unknown then. A new leader that has never heard a host goes by its last record |
| "Journals full in 0 ms" at 60% | The forecast ends where hosts are slowed, and its words said "full" | It says when journals slow hosts, or that they do, in `status` too |
| One clean moment for two attacked volumes | The line kept the detail of the alert that was raised first, which need not be the earliest moment | It gives the earliest of the group. For several groups it gives none, and says where to look |
| An attacked volume, and one whose splitter had stopped, were green | The row showed the phase of the volume's copy | The node gives each volume a `condition`, and the row shows that |
| Time that was not shipped looked like no writes | The bars end with the last commit, and nothing said so | The rest is shaded as not known yet |
| A bookmark in a gap was listed like the others | The list never met the gaps | It says "in a gap", "may be damaged", "unproven" or "suspect" |
| The picker refused `g@TIME`, as the alert writes it | It takes only a point | It drops its own group's name |

A volume's `state` stays its phase, since scripts read it.

## Tests

In a browser, `test_no_detail_of_a_group_looks_better_than_it_is` and `test_encryption_pins_its_last_clean_moment_through_an_outage_and_a_failover`.
`Status.AHostIsNeverLastHeardEarlierThanItWas`, `Diagnosis.AForecastEndsWhereHostsAreSlowed` and `Diagnosis.TheLastCleanMomentIsCleanForEveryVolumeThatItIsGivenFor`.

## Cost

The words of the forecast have changed in `status`. Its JSON has not.
