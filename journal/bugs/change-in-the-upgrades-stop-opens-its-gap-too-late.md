# A change during the upgrade's stop got its gap too late

A model tester of the operator's tools found it. No gap reaches behind the time at which the log last heard the splitter. A state of 0.1.0 has no such time, so the first attachment stood in for it, and a change before that was neither refused nor suspect.

The attachment now says when the splitter last saw its primary, and that stands in instead. Only a volume without the time takes it, so a host can choose it once. Lifting the bound for such volumes would have changed what existing records do.

`test_a_stop_that_was_shipped_opens_a_gap_only_for_a_primary_that_was_changed` shows it.
