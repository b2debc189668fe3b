# Commands left out what was known against their moments

Found by the first group of model testers.

## How it showed

`mount` called a damaged volume "no file system", and exited with 0. `bisect` named an unproven moment without a word, and `drill` passed on an old point without the warning that `restore` gives.

## Cause

`mount` took the prober's failure for its answer. `bisect` and `drill` opened moments with code of their own.

## Options

Adding the warnings to each command would leave the copies. Now `open_moment` judges, logs and holds, `bisect` resolves each moment that it tries, and all of them confirm the moment after their trial.
`mount`, `bisect`, `drill` and `rollback` give `unproven` and `warnings` in their JSON. `mount` fails with the error of any read that failed.

## Test and cost

`test_bisect_and_drill_give_the_warnings_of_their_moments` and `test_a_damaged_volume_is_not_taken_for_one_without_a_file_system`. Each run of a search costs three more calls to the cluster.
