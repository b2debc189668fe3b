# A restore of several groups counted back across a step of the clocks

Found by a model tester of the core. It is a hole in [an earlier fix](a-while-ago-counts-a-clock-correction.md).

The nodes' clocks were corrected by 30 s. `restore --all --at -45s --from-store` then gave a write of 19 s ago, with exit code 0.

Such a restore turns the duration into one time for all groups. Only that step looked for a correction, only for the first group, and only through a cluster.
Each group is now checked once its time is resolved. Resolving the duration for each would have given each another moment. A group that an earlier run has begun at that time is not checked again, or a step between two runs would strand it.

`test_a_restore_of_many_groups_does_not_count_back_across_a_step` shows it. It costs nothing.
