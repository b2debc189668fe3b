# The report misses an outage across two minutes

**Found by** a model tester of [the fix of the report](report-says-met-without-protection.md). **State:** fixed.

95 s without a splitter were `met`, since each of the two minutes had a good sample. The rule was meant to forgive a restart, and forgave up to two minutes, or any time at all with one good sample in each minute.

Now a minute counts once two samples in a row, about 10 s apart, are exposed. `Record.CountsALapseThatFillsNoMinuteButNotASingleSample` shows it. It costs nothing.
