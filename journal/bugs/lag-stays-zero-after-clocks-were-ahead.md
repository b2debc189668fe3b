# Lag stayed zero after the clocks had been ahead

Found by a first group of model testers and reviewers of 0.2.0.

All clocks ran two hours ahead for 5 s. For the next two hours a write that was unshipped for 60 s showed 88 ns of lag.

A log's time never goes back, so it stands still until the clock has caught up, and lag was a difference of its times.

A leader now also notes, by its monotonic clock, when news reached its log. If the oldest unshipped change is in or before a stretch of refused times, the lag is the larger of the two ages. It is unknown if
this leader did not see that change arrive, or if a gap hides it. Calling it unknown for the whole stretch would have raised an alarm about lag for two hours, on a group that ships well.

`varve status` also said nothing while every restore by time was refused. It now has the cause `times-refused`, with its end.

`Lag.GrowsThoughTheLogsTimeStandsStillAfterTheClocksWereAhead` shows it. It costs 16 bytes for each second of backlog.
